-- Without it: a new subscription to a replicated table is not refused

-- A subscription writes in the replica role, which capture ignores.
CREATE OR REPLACE FUNCTION rowship.guard_subscription() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  added record;
BEGIN
  SELECT c.object_identity AS subscription, t.relation INTO added
  FROM pg_event_trigger_ddl_commands() c JOIN pg_subscription_rel s ON s.srsubid = c.objid AND rowship.is_own_xmin(s.xmin)
    JOIN rowship.replicated_table t ON t.relation = coalesce(pg_partition_root(s.srrelid), s.srrelid);
  IF FOUND THEN
    RAISE feature_not_supported USING
      MESSAGE = format('%s is refused: its writes to the replicated table %s would not reach other offices', TG_TAG, added.relation),
      HINT = 'Subscribe to a local table, and copy its rows with ordinary SQL.' || CASE WHEN TG_TAG = 'CREATE SUBSCRIPTION'
        THEN format(' If the statement has created the replication slot %s at the publisher, drop it there.', added.subscription) ELSE '' END;
  END IF;
  RAISE SQLSTATE 'RS999';
EXCEPTION WHEN SQLSTATE 'RS999' THEN
END $$;

ALTER FUNCTION rowship.guard_subscription OWNER TO ${guard};
DROP EVENT TRIGGER IF EXISTS rowship_guard_subscription;
CREATE EVENT TRIGGER rowship_guard_subscription ON ddl_command_end
  WHEN TAG IN ('CREATE SUBSCRIPTION', 'ALTER SUBSCRIPTION') EXECUTE FUNCTION rowship.guard_subscription();
