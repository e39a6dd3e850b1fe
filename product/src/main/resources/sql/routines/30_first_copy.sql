-- IMMUTABLE makes the planner call it, so a policy raises the error although the table is empty.
CREATE OR REPLACE FUNCTION rowship.refuse_before_first_copy() RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  IF (SELECT has_rows FROM rowship.local_state) IS NOT TRUE THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = 'this office does not have its first copy of the rows',
      HINT = 'Run "rowship status" to see the progress of the copy. If it is complete, start a new transaction.';
  END IF;
  RETURN true;
END $$;

-- For the DDL guard. Row security is on while a table awaits its first copy, and returns to its earlier state afterwards.
-- So the catalog cannot show that a statement has enabled it, and only the statement's text does. An SQL function's text is not available.
CREATE OR REPLACE FUNCTION rowship.check_first_copy_guard(relations regclass[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
DECLARE
  guarded regclass := (SELECT relation FROM rowship.guarded_table WHERE relation = ANY (relations) LIMIT 1);
  call_stack text;
BEGIN
  GET DIAGNOSTICS call_stack = PG_CONTEXT;
  IF guarded IS NOT NULL AND (current_query() || ' ' || call_stack) COLLATE "C" ~* $r$\mlevel\M.*\msecurity\M|\mSQL function$r$ THEN
    RAISE object_not_in_prerequisite_state USING
      MESSAGE = format('the row security of %s cannot change until this office has its first copy of the rows', guarded),
      HINT = 'Repeat the statement after "rowship wait", or change the table before "rowship join". Policies can be created now.';
  END IF;
END $$;
