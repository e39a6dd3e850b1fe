-- Foreign keys from and to replicated tables.

-- Returns the references of a table that PostgreSQL compares by the writer's time zone, which a change does not carry.
CREATE OR REPLACE FUNCTION rowship.find_unstable_references(relation regclass) RETURNS TABLE (column_name name, message text)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET jit = off AS $$
BEGIN
  RETURN QUERY SELECT c.attname, format('the foreign key %I on %s compares %I of type %s with %s.%I of type %s, so its result depends on '
      'the time zone of each session; give both columns one type, or omit the foreign key',
    conname, conrelid::regclass, c.attname, c.atttypid::regtype, confrelid::regclass, p.attname, p.atttypid::regtype)
  FROM rowship.get_table_tree(relation) member JOIN pg_constraint ON conrelid = member AND contype = 'f' AND conparentid = 0,
    unnest(conkey, confkey, conpfeqop) n (child_number, parent_number, operator_id), pg_operator o, pg_attribute c, pg_attribute p
  WHERE o.oid = operator_id AND (c.attrelid, c.attnum, p.attrelid, p.attnum) = (conrelid, child_number, confrelid, parent_number)
    AND c.atttypid <> p.atttypid AND EXISTS (SELECT FROM pg_proc f WHERE provolatile <> 'i' AND f.oid IN (oprcode,
      (SELECT castfunc FROM pg_cast WHERE (castsource, casttarget) = ((rowship.get_base_type(c.atttypid, -1)).base_oid, oprright))));
END $$;

-- Makes the agent search a table for the orphans that it had before it was replicated. An office that receives such a row checks it anyway.
-- The name is that of ConstraintReader, and the frontier is the empty dependency vector.
CREATE OR REPLACE FUNCTION rowship.queue_orphan_scans(relation regclass, table_id int) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  INSERT INTO rowship.pending_check (table_id, foreign_key, frontier, item_count)
  SELECT $2, conrelid::regclass || '.' || conname, decode('00', 'hex'), 0 FROM rowship.get_table_tree(relation) member
    JOIN pg_constraint ON conrelid = member AND contype = 'f' AND conparentid = 0 AND NOT convalidated;
END $$;
REVOKE ALL ON FUNCTION rowship.queue_orphan_scans FROM PUBLIC;

-- Undoes superuser/24_foreign_key_validity.sql for a table that is no longer replicated. A key that has an orphan stays NOT VALID.
CREATE OR REPLACE FUNCTION rowship.validate_foreign_keys(relation regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  tree oid[] := ARRAY(SELECT rowship.get_table_tree(relation));
  statement text;
BEGIN
  FOR statement IN SELECT format('ALTER TABLE %s VALIDATE CONSTRAINT %I', conrelid::regclass, conname) FROM pg_constraint k
    WHERE contype = 'f' AND conparentid = 0 AND NOT convalidated AND NOT to_jsonb(k) @> '{"conenforced": false}'
      AND (conrelid = ANY (tree) OR confrelid = ANY (tree))
      AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid IN (conrelid, confrelid) AND tgname = '~rowship_stamp')
  LOOP
    BEGIN
      EXECUTE statement;
    EXCEPTION WHEN foreign_key_violation OR insufficient_privilege THEN
      RAISE WARNING '% fails: %', statement, SQLERRM;
    END;
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION rowship.can_read_table(relation oid) RETURNS boolean LANGUAGE sql STABLE
RETURN has_table_privilege(relation, 'SELECT') AND has_schema_privilege((SELECT relnamespace FROM pg_class WHERE oid = relation), 'USAGE');

GRANT SELECT ON rowship.local_foreign_key TO PUBLIC;
