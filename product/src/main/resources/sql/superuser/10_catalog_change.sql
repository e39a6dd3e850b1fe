-- Without it: the agent does not notice new indexes and triggers at once

CREATE OR REPLACE FUNCTION rowship.record_catalog_change() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  is_replicated boolean;
BEGIN
  is_replicated := EXISTS (
    SELECT FROM pg_event_trigger_ddl_commands() c
      LEFT JOIN pg_index i ON i.indexrelid = c.objid
      JOIN rowship.replicated_table t
        ON t.relation IN (c.objid, i.indrelid, pg_partition_root(coalesce(i.indrelid, c.objid)))
    WHERE c.classid = 'pg_class'::regclass);
  -- A dropped trigger leaves only the lock of its table. The agent drops its own triggers in the replica role.
  IF starts_with(TG_TAG, 'DROP') AND current_setting('session_replication_role') <> 'replica' THEN
    is_replicated := EXISTS (
      SELECT FROM pg_locks l JOIN rowship.replicated_table t ON t.relation IN (l.relation, pg_partition_root(l.relation))
      WHERE l.pid = pg_backend_pid() AND l.mode = 'AccessExclusiveLock');
  END IF;
  RAISE SQLSTATE 'RS999';
EXCEPTION WHEN SQLSTATE 'RS999' THEN
  IF is_replicated THEN
    -- This insert is not rolled back, so the table must have nothing that runs code.
    LOCK TABLE rowship.catalog_change IN ROW EXCLUSIVE MODE;
    IF NOT EXISTS (SELECT FROM pg_class c JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum = 1
        WHERE c.oid = to_regclass('rowship.catalog_change') AND relkind = 'r' AND relnatts = 1 AND relchecks = 0
          AND NOT (relhastriggers OR relhasrules OR relhasindex OR relrowsecurity OR relispartition)
          AND atttypid = 'timestamptz'::regtype AND attgenerated = '') THEN
      RAISE object_not_in_prerequisite_state USING MESSAGE = 'the table rowship.catalog_change has been altered; restore its definition';
    END IF;
    INSERT INTO rowship.catalog_change VALUES (now());
  END IF;
END $$;
ALTER FUNCTION rowship.record_catalog_change OWNER TO ${guard};
GRANT SELECT, INSERT ON rowship.catalog_change TO ${guard};
DROP EVENT TRIGGER IF EXISTS rowship_record_catalog_change;
CREATE EVENT TRIGGER rowship_record_catalog_change ON ddl_command_end
  WHEN TAG IN ('ALTER TABLE', 'CREATE INDEX', 'DROP TRIGGER', 'DROP FUNCTION') EXECUTE FUNCTION rowship.record_catalog_change();
ALTER EVENT TRIGGER rowship_record_catalog_change ENABLE ALWAYS;

