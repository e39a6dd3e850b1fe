-- The triggers with which the fix script replaces a foreign key's actions on a local table. They also fire for applied changes.

-- The capital C sorts the trigger before PostgreSQL's check of the foreign key.
CREATE OR REPLACE FUNCTION rowship.get_cascade_name(k pg_constraint) RETURNS name
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT format('Cascade_%s_%s', left(md5(relname || k.conname), 6), k.conname) FROM pg_class WHERE oid = k.conrelid;
$$;

-- Returns the statements that create the trigger. The actions are those of pg_constraint, and reset_positions
-- has the positions in the foreign key of the columns that a delete sets to null or their default.
CREATE OR REPLACE FUNCTION rowship.format_cascade_objects(k pg_constraint, delete_action text, update_action text, reset_positions int[])
RETURNS text LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT format($script$CREATE FUNCTION %1$s() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
  SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET jit = off AS %2$s;
COMMENT ON FUNCTION %1$s IS 'Performs the actions of the foreign key whose comment has the name of this function.';
ALTER FUNCTION %1$s OWNER TO %3$s;
CREATE CONSTRAINT TRIGGER %4$I AFTER %5$s ON %6$s FROM %7$s FOR EACH ROW EXECUTE FUNCTION %8$s;%9$s
REVOKE ALL ON FUNCTION %1$s FROM PUBLIC;
ALTER TABLE %6$s ENABLE ALWAYS TRIGGER %4$I;
COMMENT ON CONSTRAINT %10$I ON %7$s IS %11$L;$script$,
    function_name, '$' || 'body$' || $cascade$${cascade_function}$cascade$ || '$' || 'body$', relowner::regrole, trigger_name,
    concat_ws(' OR ', CASE WHEN delete_action IN ('c', 'n', 'd') THEN 'DELETE' END, CASE WHEN update_action IN ('c', 'n', 'd') THEN 'UPDATE' END),
    k.confrelid::regclass, k.conrelid::regclass, function_call,
    (SELECT format(E'\nCREATE TRIGGER %I BEFORE UPDATE ON %s FOR EACH ROW EXECUTE FUNCTION %s;', 'Move_' || trigger_name, partrelid::regclass, function_call)
      FROM pg_partitioned_table WHERE partrelid = k.confrelid),
    k.conname, concat_ws(' ', obj_description(k.oid, 'pg_constraint'), constraint_comment))
  FROM pg_class, rowship.get_cascade_name(k) trigger_name, format('%s.%I', relnamespace::regnamespace, trigger_name) function_name,
    -- The comment identifies the foreign key after a rename, and in a restored dump.
    format('rowship: %s', trigger_name) constraint_comment,
    format('%s(%L, %L, %L, %L, %L)', function_name, k.conname, constraint_comment, delete_action, update_action, reset_positions) function_call
  WHERE oid = k.conrelid;
$$;

-- Returns the statements that replace the actions of a foreign key with a trigger.
CREATE OR REPLACE FUNCTION rowship.format_cascade_trigger(k pg_constraint) RETURNS text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
  SELECT format(E'ALTER TABLE %1$s DROP CONSTRAINT %2$I, ADD CONSTRAINT %2$I %3$s;\n%4$s', k.conrelid::regclass, k.conname,
    regexp_replace(pg_get_constraintdef(k.oid), ' ON (UPDATE|DELETE) (CASCADE|SET (NULL|DEFAULT)( \([^)]*\))?)', '', 'g'),
    rowship.format_cascade_objects(k, k.confdeltype::text, k.confupdtype::text,
      ARRAY(SELECT array_position(k.conkey, number) FROM unnest(coalesce(k.confdelsetcols, k.conkey)) number)));
$$;

-- Returns the triggers that the fix script of release 0.2.0 made, whose functions name tables and columns, with their
-- replacements. The actions exist only in that text. A function that someone has rewritten is left alone.
CREATE OR REPLACE FUNCTION rowship.find_outdated_cascades() RETURNS TABLE (message text, fix text)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
  SELECT format('the cascade trigger %I on %s fails after a rename, and can delete local rows whose parent returns; replace it', tgname, tgrelid::regclass),
    format(E'DROP TRIGGER %I ON %s; DROP FUNCTION %s;\n%s', tgname, tgrelid::regclass, tgfoid::regprocedure, rowship.format_cascade_objects(k,
      CASE WHEN on_delete ~ '^DELETE' THEN 'c' WHEN on_delete ~ '= NULL$' THEN 'n' WHEN on_delete ~ '= DEFAULT$' THEN 'd' ELSE 'a' END,
      CASE WHEN on_update ~ '= NULL$' THEN 'n' WHEN on_update ~ '= DEFAULT$' THEN 'd' WHEN on_update IS NOT NULL THEN 'c' ELSE 'a' END,
      ARRAY(SELECT key_position::int FROM unnest((k).conkey) WITH ORDINALITY n (number, key_position) JOIN pg_attribute ON (attrelid, attnum) = ((k).conrelid, number)
        WHERE strpos(on_delete, format(' %I = ', attname)) > 0 OR regexp_count(on_delete, ' = (NULL|DEFAULT)') = cardinality((k).conkey))))
  FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid AND proname = tgname,
    LATERAL (SELECT k FROM pg_constraint k WHERE contype = 'f' AND confrelid = tgrelid AND conparentid = 0
      AND (rowship.get_cascade_name(k) = tgname OR (left(tgname, 15) || conname)::name = tgname AND to_regclass(
        substring(prosrc FROM ' THEN (?:DELETE FROM|UPDATE) ((?:[^" ]|"[^"]*")+) t ')) IS NULL)
      ORDER BY rowship.get_cascade_name(k) = tgname DESC LIMIT 1) f,
    substring(prosrc FROM '^BEGIN .*?IF TG_OP = ''DELETE'' AND \(.*?\) THEN (.*?) WHERE OLD\.') on_delete,
    substring(prosrc FROM '^BEGIN .*?IF TG_OP = ''UPDATE'' AND \(.*?\) THEN (.*?) WHERE OLD\.') on_update
  WHERE starts_with(tgname, 'Cascade_') AND tgparentid = 0 AND tgenabled = 'A'
    AND prosrc ~ '^BEGIN (IF TG_OP = ''\w+'' AND [^;]*; END IF; )+RETURN NULL; END$';
$$;

-- Returns a command that replaces each such trigger. "rowship doctor" reports those whose owner the caller's role lacks.
CREATE OR REPLACE FUNCTION rowship.list_cascade_replacements() RETURNS SETOF text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT format('DO %L', format('BEGIN EXECUTE %L; EXCEPTION WHEN insufficient_privilege THEN END', fix)) FROM rowship.find_outdated_cascades();
$$;

-- Refuses to update a key of a table with such a trigger. Other offices would get a delete, and cascade it.
CREATE OR REPLACE FUNCTION rowship.check_key_update(relation regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  child regclass := (SELECT tgconstrrelid FROM pg_trigger WHERE tgrelid = relation AND starts_with(tgname, 'Cascade_') AND tgconstrrelid <> 0
    AND tgenabled = 'A' AND tgconstrrelid NOT IN (SELECT t.relation FROM rowship.replicated_table t) LIMIT 1);
BEGIN
  IF child IS NOT NULL THEN
    RAISE feature_not_supported USING MESSAGE = format(
      'cannot update the primary key of %s: other offices would get a delete, which does not keep their rows of the local table %s', relation, child),
      HINT = format('Replicate %s too, or insert a row with the new key and delete the old row once no office references it.', child);
  END IF;
END $$;

REVOKE ALL ON FUNCTION rowship.check_key_update FROM PUBLIC;
