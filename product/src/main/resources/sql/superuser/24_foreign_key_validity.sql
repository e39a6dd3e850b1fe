-- Without it: a dump that has an orphan restores without that foreign key

-- Another office's change can leave an orphan at any time, so a foreign key from or to a replicated table is marked NOT VALID.
-- It checks the same writes, but the restore of a dump does not validate it. No DDL statement does that to an existing key.
-- Before PostgreSQL 18, a partitioned table cannot be restored with such a key.
CREATE OR REPLACE FUNCTION rowship.mark_foreign_keys_not_valid(constraint_ids oid[]) RETURNS void
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  WITH RECURSIVE marked (constraint_id, is_partitioned) AS (
    SELECT k.oid, relkind = 'p' FROM pg_constraint k JOIN pg_class c ON c.oid = conrelid
    WHERE k.oid = ANY (constraint_ids) AND contype = 'f' AND conparentid = 0
      AND (relkind = 'r' OR current_setting('server_version_num')::int >= 180000)
      AND EXISTS (SELECT FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
        WHERE tgrelid IN (conrelid, confrelid) AND tgname = '~rowship_stamp' AND pronamespace = 'rowship'::regnamespace)
    -- VALIDATE CONSTRAINT would skip a partition whose key is valid.
    UNION ALL SELECT k.oid, true FROM marked JOIN pg_constraint k ON conparentid = constraint_id WHERE is_partitioned)
  UPDATE pg_constraint SET convalidated = false WHERE oid IN (SELECT constraint_id FROM marked) AND convalidated;
$$;

CREATE OR REPLACE FUNCTION rowship.mark_new_foreign_keys() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  relations oid[] := ARRAY(
    SELECT objid FROM pg_event_trigger_ddl_commands() WHERE classid = 'pg_class'::regclass AND schema_name <> 'pg_temp'
    UNION SELECT tgrelid FROM pg_event_trigger_ddl_commands() JOIN pg_trigger g ON (classid, objid) = (g.tableoid, g.oid)
    WHERE tgname = '~rowship_stamp');
BEGIN
  IF relations <> '{}' THEN
    relations := relations || ARRAY(SELECT relid::oid FROM unnest(relations) relation, pg_partition_tree(relation));
    PERFORM rowship.mark_foreign_keys_not_valid(ARRAY(
      SELECT oid FROM pg_constraint WHERE conrelid = ANY (relations)
      UNION SELECT tgconstraint FROM pg_trigger WHERE tgrelid = ANY (relations)));
  END IF;
END $$;

REVOKE ALL ON FUNCTION rowship.mark_foreign_keys_not_valid, rowship.mark_new_foreign_keys FROM PUBLIC;
DROP EVENT TRIGGER IF EXISTS rowship_mark_new_foreign_keys;
CREATE EVENT TRIGGER rowship_mark_new_foreign_keys ON ddl_command_end
  WHEN TAG IN ('CREATE TABLE', 'ALTER TABLE', 'CREATE TRIGGER', 'CREATE SCHEMA') EXECUTE FUNCTION rowship.mark_new_foreign_keys();
ALTER EVENT TRIGGER rowship_mark_new_foreign_keys ENABLE ALWAYS;
SELECT rowship.mark_foreign_keys_not_valid(ARRAY(SELECT oid FROM pg_constraint WHERE contype = 'f'));
