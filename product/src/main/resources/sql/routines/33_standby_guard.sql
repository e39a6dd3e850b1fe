-- The planner check of StandbyGuard. Only an MVCC snapshot that spans a table exchange sees a row in exchanged_snapshot.
CREATE OR REPLACE FUNCTION rowship.refuse_snapshot_before_exchange() RETURNS boolean
LANGUAGE plpgsql IMMUTABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF pg_is_in_recovery() AND current_setting('transaction_isolation') = 'repeatable read' THEN
    IF EXISTS (TABLE rowship.exchanged_snapshot) THEN
      RAISE serialization_failure USING MESSAGE = 'a table exchange has replaced the rows since this transaction began',
        HINT = 'Repeat the transaction.';
    END IF;
  END IF;
  RETURN true;
END $$;
