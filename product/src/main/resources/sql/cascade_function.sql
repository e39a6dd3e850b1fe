
-- Performs the actions of the foreign key from the table in the trigger's FROM clause, under its current names.
DECLARE
  constraint_name name := TG_ARGV[0];
  constraint_comment text := TG_ARGV[1];
  action text := CASE TG_OP WHEN 'DELETE' THEN TG_ARGV[2] ELSE TG_ARGV[3] END;
  reset_positions int[] := TG_ARGV[4];
  -- A setting keeps the OIDs of the foreign key and its parent, and the referenced column numbers, until the transaction ends.
  -- Any role can set it, so it can only skip an action, whose absence PostgreSQL's check of the foreign key then reports.
  cache_name text := 'rowship.cascade_' || md5(TG_RELID || ' ' || TG_NAME);
  cached_ids oid[] := nullif(current_setting(cache_name, true), '');
  column_number oid;
  column_name text;
  child regclass;
  function_id oid;
  generated record;
  is_changed boolean := true;
BEGIN
  IF TG_OP = 'UPDATE' AND TG_WHEN = 'AFTER' AND pg_describe_object('pg_constraint'::regclass, cached_ids[1], 0) IS NOT NULL THEN
    FOREACH column_number IN ARRAY cached_ids[3:] LOOP
      column_name := (pg_identify_object_as_address('pg_class'::regclass, cached_ids[2], column_number::int)).object_names[3];
      EXECUTE format('SELECT NOT record_image_eq(ROW(($1).%1$I), ROW(($2).%1$I))', column_name) INTO is_changed USING OLD, NEW;
      EXIT WHEN is_changed;
    END LOOP;
    IF NOT is_changed THEN
      RETURN NEW;
    END IF;
  END IF;
  SELECT max(g.tgconstrrelid), max(tgfoid) INTO child, function_id FROM pg_trigger own JOIN pg_trigger g USING (tgrelid, tgfoid)
  WHERE tgrelid = TG_RELID AND own.tgname = TG_NAME;
  -- The origin replicates its cascade into a replicated table, and a row that Rowship removes can return.
  IF child = 0 OR current_setting('session_replication_role') = 'replica' AND (current_setting('rowship.internal_write', true) <> ''
      OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = child AND tgname = '~rowship_stamp')) THEN
    RETURN NEW;
  END IF;
  -- A foreign key that has the name but no comment was created again, and has only its own actions. The exception is a dump
  -- without comments, after which the function has none either.
  SELECT format('SELECT NOT record_image_eq(ROW(%s), ROW(%s))',
      string_agg(format('($1).%I', p.attname), ', '), string_agg(format('($2).%I', p.attname), ', ')) AS comparison,
    CASE WHEN TG_OP = 'DELETE' AND action = 'c' THEN format('DELETE FROM %s t', child) ELSE format('UPDATE %s t SET %s', child,
      string_agg(format('%I = %s', c.attname, CASE action WHEN 'c' THEN format('($2).%I', p.attname) WHEN 'n' THEN 'NULL' ELSE 'DEFAULT' END), ', ')
        FILTER (WHERE TG_OP = 'UPDATE' OR key_position = ANY (reset_positions))) END
      || ' WHERE ' || string_agg(format('($1).%I OPERATOR(%s.%s) t.%I%s', p.attname, oprnamespace::regnamespace, oprname, c.attname,
        (SELECT '::' || format_type(oid, -1) FROM pg_type WHERE oprright <> c.atttypid AND oid = oprright AND typtype <> 'p')), ' AND ') AS statement,
    format('pg_catalog, %s, pg_temp', max(connamespace)::regnamespace) AS search_path,
    ARRAY[max(k.oid), max(confrelid)] || array_agg(parent_number::oid) AS ids
  INTO generated
  FROM (SELECT f.* FROM pg_constraint f LEFT JOIN pg_description d ON (objoid, classoid) = (f.oid, 'pg_constraint'::regclass),
      LATERAL (SELECT CASE TG_OP WHEN 'DELETE' THEN confdeltype ELSE confupdtype END::text AS own_action,
        coalesce(strpos(description, constraint_comment) > 0, false) AS is_marked) properties
    WHERE contype = 'f' AND conrelid = child AND conparentid = 0
      AND (is_marked OR conname = constraint_name AND (TG_WHEN = 'BEFORE' OR own_action = action OR own_action = 'a' AND (description IS NOT NULL
        OR NOT EXISTS (SELECT FROM pg_description WHERE objoid = function_id AND classoid = 'pg_proc'::regclass))))
      AND confrelid IN (SELECT TG_RELID UNION SELECT relid::oid FROM pg_partition_ancestors(TG_RELID)) ORDER BY is_marked DESC LIMIT 1) k,
    unnest(conkey, confkey, conpfeqop) WITH ORDINALITY n (child_number, parent_number, operator, key_position), pg_operator o, pg_attribute c, pg_attribute p
  WHERE o.oid = operator AND (c.attrelid, c.attnum, p.attrelid, p.attnum) = (conrelid, child_number, confrelid, parent_number);
  IF generated.statement IS NULL THEN
    -- The foreign key was dropped, and its actions with it.
    RETURN NEW;
  END IF;
  IF TG_OP = 'UPDATE' THEN
    PERFORM set_config(cache_name, generated.ids::text, true);
    EXECUTE generated.comparison INTO is_changed USING OLD, NEW;
  END IF;
  IF is_changed AND TG_WHEN = 'BEFORE' THEN
    RAISE feature_not_supported USING MESSAGE = format(
      'cannot update a key of %s that %s references, because a move between partitions would cascade as a delete', TG_RELID::regclass, child),
      HINT = 'Insert a row with the new key, update the referencing rows, and delete the old row.';
  ELSIF is_changed THEN
    PERFORM set_config('search_path', generated.search_path, true);
    EXECUTE generated.statement USING OLD, NEW;
  END IF;
  RETURN NEW;
END
