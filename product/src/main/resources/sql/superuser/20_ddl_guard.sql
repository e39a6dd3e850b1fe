-- Without it: the DDL guard accepts a direct change of a function or expression that computes stored values or unique keys

-- The exception RS999 rolls back any effect of the agent's functions and tables. See 00_guard_role.sql.
CREATE OR REPLACE FUNCTION rowship.guard_ddl() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  replicated record;
  problem text;
  relations regclass[];
  is_migration boolean;
BEGIN
  IF TG_EVENT = 'sql_drop' THEN
    IF (SELECT bool_and(is_temporary) FROM pg_event_trigger_dropped_objects() WHERE original) THEN
      RETURN;
    END IF;
  ELSIF TG_TAG IN ('COMMENT', 'GRANT', 'REVOKE', 'CREATE TABLE AS', 'REFRESH MATERIALIZED VIEW', 'REINDEX')
      OR NOT EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE schema_name IS DISTINCT FROM 'pg_temp') THEN
    RETURN;
  END IF;
  is_migration := EXISTS (TABLE rowship.migration_column);
  IF is_migration THEN
    RAISE SQLSTATE 'RS999';
  END IF;
  IF TG_TAG = 'CREATE FUNCTION' THEN
    PERFORM rowship.check_function_definition(objid) FROM pg_event_trigger_ddl_commands() WHERE schema_name <> 'rowship' AND NOT in_extension;
    RAISE SQLSTATE 'RS999';
  ELSIF TG_EVENT = 'sql_drop' THEN
    -- The dropped objects have left the catalog, but their tables are locked.
    relations := ARRAY(SELECT unnest(ARRAY[l.relation::regclass, pg_partition_root(l.relation)]) FROM pg_locks l
      WHERE l.pid = pg_backend_pid() AND l.mode = 'AccessExclusiveLock');
  ELSE
    SELECT rowship.find_dependent_tables(array_agg(classid), array_agg(objid)) INTO relations FROM pg_event_trigger_ddl_commands();
  END IF;
  IF TG_TAG = 'ALTER TABLE' AND TG_EVENT <> 'sql_drop' THEN
    PERFORM rowship.check_first_copy_guard(relations);
  END IF;
  FOR replicated IN
    SELECT t.relation, t.definition FROM rowship.replicated_table t WHERE t.relation = ANY (relations) AND t.definition IS NOT NULL
  LOOP
    -- A constraint may be added: a change that violates it waits, and the status shows the cause.
    SELECT CASE WHEN actual = '{}' THEN format('%s would drop the replicated table %s', TG_TAG, replicated.definition ->> 'name')
      ELSE format('%s would change the %s of the replicated table %s', TG_TAG, part.key, replicated.definition ->> 'name') END
    INTO problem FROM rowship.describe_table(replicated.relation) actual, jsonb_each(replicated.definition) part
    WHERE (CASE WHEN part.key = 'check or not-null constraints' THEN actual -> part.key @> part.value
      ELSE actual -> part.key = part.value END) IS NOT TRUE LIMIT 1;
    IF FOUND THEN
      PERFORM rowship.refuse_ddl(problem);
    END IF;
    SELECT * INTO problem FROM rowship.list_table_problems(replicated.relation);
    IF problem IS NOT NULL THEN
      RAISE feature_not_supported USING MESSAGE = format('%s is refused: after it, the replicated %s', TG_TAG, problem);
    END IF;
  END LOOP;
  IF TG_EVENT = 'sql_drop' THEN
    -- One statement can drop a column, constraint or generation expression and add another with the same description.
    SELECT format(CASE d.object_type WHEN 'default value' THEN '%s would replace the generation expression %s' ELSE '%s would drop %s' END,
      TG_TAG, d.object_identity) INTO problem
    FROM pg_event_trigger_dropped_objects() d, rowship.replicated_table t
    WHERE t.relation = ANY (relations) AND CASE d.object_type WHEN 'table column' THEN d.objid = t.relation
      WHEN 'default value' THEN EXISTS (SELECT FROM rowship.get_table_tree(t.relation) member JOIN pg_attribute ON attrelid = member
        WHERE member::text = format('%I.%I', d.address_names[1], d.address_names[2]) AND attname = d.address_names[3] AND attgenerated <> '')
      WHEN 'table constraint' THEN t.definition ->> 'name' = format('%I.%I', d.address_names[1], d.address_names[2])
        AND t.definition -> 'check or not-null constraints' ? ('constraint ' || d.address_names[3]) END;
    IF FOUND THEN
      PERFORM rowship.refuse_ddl(problem);
    END IF;
  END IF;
  RAISE SQLSTATE 'RS999';
EXCEPTION WHEN SQLSTATE 'RS999' THEN
  -- The agent's role can commit a row of that table, but only a migration's own session holds its lock.
  IF is_migration THEN
    PERFORM rowship.record_migration_columns() WHERE EXISTS (SELECT FROM pg_locks l
      WHERE l.pid = pg_backend_pid() AND l.mode = 'AccessExclusiveLock' AND l.relation = 'rowship.migration_column'::regclass);
  END IF;
END $$;

-- A rewrite changes values without firing triggers. Bit 2 of the reason is a default, and bit 4 a conversion.
CREATE OR REPLACE FUNCTION rowship.guard_rewrite() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  rewritten regclass := pg_event_trigger_table_rewrite_oid();
BEGIN
  IF pg_event_trigger_table_rewrite_reason() & 6 <> 0 AND NOT EXISTS (TABLE rowship.migration_column) AND EXISTS (
      SELECT FROM rowship.replicated_table WHERE relation IN (rewritten, pg_partition_root(rewritten))) THEN
    PERFORM rowship.refuse_ddl(format('%s would rewrite the rows of the replicated table %s', TG_TAG, rewritten));
  END IF;
  RAISE SQLSTATE 'RS999';
EXCEPTION WHEN SQLSTATE 'RS999' THEN
END $$;

ALTER FUNCTION rowship.guard_ddl OWNER TO ${guard};
ALTER FUNCTION rowship.guard_rewrite OWNER TO ${guard};
GRANT SELECT, INSERT ON rowship.migration_column TO ${guard};
DROP EVENT TRIGGER IF EXISTS rowship_guard_ddl;
CREATE EVENT TRIGGER rowship_guard_ddl ON ddl_command_end EXECUTE FUNCTION rowship.guard_ddl();
DROP EVENT TRIGGER IF EXISTS rowship_guard_drop;
CREATE EVENT TRIGGER rowship_guard_drop ON sql_drop EXECUTE FUNCTION rowship.guard_ddl();
DROP EVENT TRIGGER IF EXISTS rowship_guard_rewrite;
CREATE EVENT TRIGGER rowship_guard_rewrite ON table_rewrite EXECUTE FUNCTION rowship.guard_rewrite();

