-- IMMUTABLE makes the planner call it, so a policy raises the error although the table is empty.
CREATE OR REPLACE FUNCTION rowship.refuse_before_first_copy() RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  IF (SELECT has_rows FROM rowship.local_state) IS NOT TRUE THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = 'this office does not have its first copy of the rows',
      HINT = 'Run "rowship status" to see the progress of the copy. If it is complete, start a new transaction.';
  END IF;
  RETURN true;
END $$;
