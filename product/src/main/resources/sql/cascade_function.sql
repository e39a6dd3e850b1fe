
-- Performs the actions of the foreign keys from the table in the trigger's FROM clause, which the replica role suppresses.
DECLARE
  -- A setting keeps the names of the columns whose update has an action, until the transaction ends. It can only skip an action.
  cache_name text := 'rowship.cascade_' || md5(TG_RELID || ' ' || TG_NAME);
  column_names text[] := nullif(current_setting(cache_name, true), '');
  column_name text;
  child regclass;
  generated record;
  is_changed boolean := TG_OP = 'DELETE' OR column_names IS NULL;
  was_updating text := coalesce(current_setting('rowship.cascades_update', true), '');
BEGIN
  -- A row that Rowship removes can return. A delete that an update action causes is a move between partitions.
  IF current_setting('rowship.internal_write', true) <> '' OR TG_OP = 'DELETE' AND was_updating = 'on' THEN
    RETURN NULL;
  END IF;
  FOREACH column_name IN ARRAY coalesce(column_names, '{}') LOOP
    EXIT WHEN is_changed;
    EXECUTE format('SELECT NOT record_image_eq(ROW(($1).%1$I), ROW(($2).%1$I))', column_name) INTO is_changed USING OLD, NEW;
  END LOOP;
  IF NOT is_changed THEN
    RETURN NULL;
  END IF;
  column_names := '{}';
  -- The origin replicates its cascade into a replicated table.
  SELECT tgconstrrelid INTO child FROM pg_trigger own WHERE tgrelid = TG_RELID AND tgname = TG_NAME
    AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = own.tgconstrrelid AND tgname = '~rowship_stamp');
  FOR generated IN
    SELECT array_agg(p.attname::text) AS column_names, format('pg_catalog, %s, pg_temp', connamespace::regnamespace) AS search_path,
      TG_OP = 'DELETE' AND action = 'c' AS is_delete,
      format('SELECT NOT record_image_eq(ROW(%s), ROW(%s))',
        string_agg(format('($1).%I', p.attname), ', '), string_agg(format('($2).%I', p.attname), ', ')) AS comparison,
      string_agg(format('%I = %s', c.attname, CASE action WHEN 'c' THEN format('($2).%I', p.attname) WHEN 'n' THEN 'NULL' ELSE 'DEFAULT' END), ', ')
        FILTER (WHERE TG_OP = 'UPDATE' OR child_number = ANY (coalesce(confdelsetcols, conkey))) AS assignments,
      string_agg(format('($1).%I OPERATOR(%s.%s) t.%I%s', p.attname, oprnamespace::regnamespace, oprname, c.attname,
        (SELECT '::' || format_type(oid, -1) FROM pg_type WHERE oprright <> c.atttypid AND oid = oprright AND typtype <> 'p')), ' AND ') AS condition,
      (SELECT CASE relkind WHEN 'r' THEN 'ONLY ' ELSE '' END || child FROM pg_class WHERE oid = child) AS target
    FROM pg_constraint k, concat(CASE TG_OP WHEN 'DELETE' THEN confdeltype ELSE confupdtype END) action,
      unnest(conkey, confkey, conpfeqop) n (child_number, parent_number, operator), pg_operator o, pg_attribute c, pg_attribute p
    WHERE contype = 'f' AND conrelid = child AND conparentid = 0 AND action IN ('c', 'n', 'd')
      AND confrelid IN (SELECT TG_RELID UNION SELECT relid::oid FROM pg_partition_ancestors(TG_RELID))
      AND EXISTS (SELECT FROM pg_trigger WHERE tgconstraint = k.oid)
      AND o.oid = operator AND (c.attrelid, c.attnum, p.attrelid, p.attnum) = (conrelid, child_number, confrelid, parent_number)
    GROUP BY k.oid, connamespace, action ORDER BY k.oid
  LOOP
    column_names := column_names || generated.column_names;
    IF TG_OP = 'UPDATE' THEN
      EXECUTE generated.comparison INTO is_changed USING OLD, NEW;
    END IF;
    CONTINUE WHEN NOT is_changed;
    PERFORM set_config('rowship.cascades_update', CASE WHEN generated.is_delete THEN '' ELSE 'on' END, true),
      set_config('search_path', generated.search_path, true);
    EXECUTE CASE WHEN generated.is_delete THEN format('DELETE FROM %s t WHERE %s', generated.target, generated.condition)
      ELSE format('UPDATE %s t SET %s WHERE %s', generated.target, generated.assignments, generated.condition) END USING OLD, NEW;
    SET LOCAL search_path = pg_catalog, pg_temp;
    PERFORM set_config('rowship.cascades_update', was_updating, true);
  END LOOP;
  IF TG_OP = 'UPDATE' THEN
    PERFORM set_config(cache_name, column_names::text, true);
  END IF;
  RETURN NULL;
END
