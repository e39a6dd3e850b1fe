-- Refuses statements that would make this office's copy differ from the others.

-- Has rows only inside a migration's transaction: each column, with the default that it was created with.
CREATE TABLE rowship.migration_column (
  relation oid, column_number smallint, first_default text, PRIMARY KEY (relation, column_number));

CREATE FUNCTION rowship.refuse_statement() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RAISE feature_not_supported USING
    MESSAGE = format('%s on the replicated table %s is refused: %s', TG_OP, TG_RELID::regclass, TG_ARGV[0]);
END $$;

-- Returns what must be equal at all offices. It has no OIDs, expressions or locale order, which a restored dump changes.
CREATE FUNCTION rowship.describe_table(relation regclass) RETURNS jsonb
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $$
DECLARE
  tree oid[];
  types oid[];
  row_functions oid[];
BEGIN
  IF NOT EXISTS (SELECT FROM pg_class WHERE oid = relation) THEN
    RETURN '{}';
  END IF;
  tree := ARRAY(SELECT rowship.get_table_tree(relation));
  types := ARRAY(SELECT rowship.get_used_types(relation));
  -- These are specific to the table, so a trigger that uses one elsewhere is part of its definition.
  row_functions := ARRAY(SELECT tgfoid FROM pg_trigger WHERE tgrelid = relation AND tgname IN ('~rowship_stamp', '!rowship_capture'));
  RETURN jsonb_build_object(
    'name', relation::text,
    'columns', ARRAY(SELECT concat_ws(' ', attname, format_type(atttypid, atttypmod), attgenerated, attidentity)
      FROM pg_attribute WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped ORDER BY 1),
    'partitions', ARRAY(SELECT member::regclass::text COLLATE "C" FROM unnest(tree) member ORDER BY 1),
    'replication triggers', ARRAY(
      SELECT concat_ws(' ', tgrelid::regclass, tgname, tgfoid::regproc, tgenabled, tgtype, tgqual IS NULL,
        -- A restored dump can have other column numbers.
        ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = tgrelid AND attnum = ANY (tgattr) ORDER BY 1))
      FROM pg_trigger g JOIN pg_proc p ON p.oid = g.tgfoid
      WHERE (tgrelid = ANY (tree) OR tgfoid = ANY (row_functions)) AND p.pronamespace = 'rowship'::regnamespace ORDER BY 1),
    'unique or exclusion constraints', ARRAY(
      -- Different expressions are counted, so an index can be replaced only by way of an exact duplicate.
      SELECT summary || ' ' || count(DISTINCT concat_ws(' ', pg_get_expr(indexprs, indrelid), pg_get_expr(indpred, indrelid), indclass, indcollation))
      FROM pg_index, concat_ws(' ', indrelid::regclass, indisprimary, indisunique, indnullsnotdistinct, indpred IS NULL,
        ARRAY(SELECT (SELECT attname FROM pg_attribute WHERE attrelid = indrelid AND attnum = indkey[n])
          FROM generate_series(0, indnkeyatts - 1) n ORDER BY n)) summary
      WHERE indrelid = ANY (tree) AND (indisunique OR indisexclusion) GROUP BY summary ORDER BY 1),
    'column types', ARRAY(
      SELECT concat_ws(' ', type_oid::regtype,
        ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = type_oid ORDER BY enumsortorder),
        ARRAY(SELECT attname || ' ' || format_type(atttypid, atttypmod) FROM pg_attribute JOIN pg_type t ON t.typrelid = attrelid
          WHERE t.oid = type_oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum))
      FROM unnest(types) type_oid ORDER BY 1),
    'check or not-null constraints', ARRAY(
      SELECT 'constraint ' || conname FROM pg_constraint WHERE contype IN ('c', 'x') AND (conrelid = relation OR contypid = ANY (types))
      UNION SELECT 'not null ' || attname FROM pg_attribute WHERE attrelid = relation AND attnum > 0 AND attnotnull
      UNION SELECT 'not null ' || oid::regtype FROM pg_type WHERE oid = ANY (types) AND typnotnull),
    'cascades into local tables', ARRAY(SELECT rowship.get_local_cascades(relation)));
END $$;

CREATE FUNCTION rowship.record_migration_columns() RETURNS void
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  INSERT INTO rowship.migration_column
  SELECT a.attrelid, a.attnum, coalesce(pg_get_expr(d.adbin, d.adrelid), pg_get_expr(y.typdefaultbin, 0))
  FROM rowship.replicated_table t
    JOIN pg_attribute a ON a.attrelid = t.relation AND a.attnum > 0 JOIN pg_type y ON y.oid = a.atttypid
    LEFT JOIN pg_attrdef d ON d.adrelid = a.attrelid AND d.adnum = a.attnum
  ON CONFLICT DO NOTHING;
$$;

CREATE FUNCTION rowship.refuse_ddl(cause text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  RAISE feature_not_supported USING MESSAGE = cause || '; change replicated tables with "rowship schema apply"',
    HINT = 'Run "rowship schema apply FILE" or "rowship table remove TABLE" at the head office.';
END $$;

CREATE FUNCTION rowship.guard_ddl() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  replicated record;
  problem text;
BEGIN
  -- The comparison takes milliseconds for each table, which work on temporary tables must not pay.
  IF TG_EVENT = 'sql_drop' THEN
    IF (SELECT bool_and(is_temporary) FROM pg_event_trigger_dropped_objects() WHERE original) THEN
      RETURN;
    END IF;
  ELSIF TG_TAG IN ('COMMENT', 'GRANT', 'REVOKE', 'CREATE FUNCTION', 'CREATE TABLE AS', 'REFRESH MATERIALIZED VIEW', 'REINDEX')
      OR NOT EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE schema_name IS DISTINCT FROM 'pg_temp') THEN
    RETURN;
  END IF;
  IF EXISTS (TABLE rowship.migration_column) THEN
    PERFORM rowship.record_migration_columns();
    RETURN;
  END IF;
  FOR replicated IN SELECT t.relation, t.definition FROM rowship.replicated_table t WHERE t.definition IS NOT NULL LOOP
    -- A constraint may be added: a change that violates it waits, and the status shows the cause.
    SELECT CASE WHEN actual = '{}' THEN format('%s would drop the replicated table %s', TG_TAG, replicated.definition ->> 'name')
      ELSE format('%s would change the %s of the replicated table %s', TG_TAG, part.key, replicated.definition ->> 'name') END
    INTO problem FROM rowship.describe_table(replicated.relation) actual, jsonb_each(replicated.definition) part
    WHERE (CASE WHEN part.key = 'check or not-null constraints' THEN actual -> part.key @> part.value
      ELSE actual -> part.key = part.value END) IS NOT TRUE LIMIT 1;
    IF FOUND THEN
      PERFORM rowship.refuse_ddl(problem);
    END IF;
    problem := rowship.find_table_problem(replicated.relation);
    IF problem IS NOT NULL THEN
      RAISE feature_not_supported USING MESSAGE = format('%s is refused: after it, the replicated %s', TG_TAG, problem);
    END IF;
  END LOOP;
  IF TG_EVENT = 'sql_drop' THEN
    -- One statement can drop a column or constraint and add another with the same description.
    SELECT format('%s would drop %s', TG_TAG, d.object_identity) INTO problem
    FROM pg_event_trigger_dropped_objects() d, rowship.replicated_table t
    WHERE CASE d.object_type WHEN 'table column' THEN d.objid = t.relation
      WHEN 'table constraint' THEN t.definition ->> 'name' = format('%I.%I', d.address_names[1], d.address_names[2])
        AND t.definition -> 'check or not-null constraints' ? ('constraint ' || d.address_names[3]) END;
    IF FOUND THEN
      PERFORM rowship.refuse_ddl(problem);
    END IF;
  END IF;
END $$;

-- A rewrite changes values without firing triggers. Bit 2 of the reason is a default, and bit 4 a conversion.
CREATE FUNCTION rowship.guard_rewrite() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  rewritten regclass := pg_event_trigger_table_rewrite_oid();
BEGIN
  IF pg_event_trigger_table_rewrite_reason() & 6 <> 0 AND NOT EXISTS (TABLE rowship.migration_column) AND EXISTS (
      SELECT FROM rowship.replicated_table WHERE relation IN (rewritten, pg_partition_root(rewritten))) THEN
    PERFORM rowship.refuse_ddl(format('%s would rewrite the rows of the replicated table %s', TG_TAG, rewritten));
  END IF;
END $$;

CREATE EVENT TRIGGER rowship_guard_ddl ON ddl_command_end EXECUTE FUNCTION rowship.guard_ddl();
CREATE EVENT TRIGGER rowship_guard_drop ON sql_drop EXECUTE FUNCTION rowship.guard_ddl();
CREATE EVENT TRIGGER rowship_guard_rewrite ON table_rewrite EXECUTE FUNCTION rowship.guard_rewrite();
