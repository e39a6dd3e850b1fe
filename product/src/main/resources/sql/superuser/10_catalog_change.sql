-- Without it: the agent does not notice new indexes and triggers at once

CREATE OR REPLACE FUNCTION rowship.record_catalog_change() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  INSERT INTO rowship.catalog_change SELECT WHERE EXISTS (
    SELECT FROM pg_event_trigger_ddl_commands() c
      LEFT JOIN pg_index i ON i.indexrelid = c.objid
      JOIN rowship.replicated_table t
        ON t.relation IN (c.objid, i.indrelid, pg_partition_root(coalesce(i.indrelid, c.objid)))
    WHERE c.classid = 'pg_class'::regclass);
END $$;
ALTER FUNCTION rowship.record_catalog_change OWNER TO ${guard};
GRANT SELECT, INSERT ON rowship.catalog_change TO ${guard};
DROP EVENT TRIGGER IF EXISTS rowship_record_catalog_change;
CREATE EVENT TRIGGER rowship_record_catalog_change ON ddl_command_end
  WHEN TAG IN ('ALTER TABLE', 'CREATE INDEX') EXECUTE FUNCTION rowship.record_catalog_change();
ALTER EVENT TRIGGER rowship_record_catalog_change ENABLE ALWAYS;

