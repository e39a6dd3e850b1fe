-- The triggers that the fix script adds for a foreign key's actions on a local table. PostgreSQL performs those actions for
-- the office's own changes, and the trigger for applied ones.

CREATE OR REPLACE FUNCTION rowship.has_cascade_trigger(k pg_constraint) RETURNS boolean LANGUAGE sql STABLE
RETURN EXISTS (SELECT FROM pg_trigger WHERE tgrelid = k.confrelid AND tgconstrrelid = k.conrelid AND starts_with(tgname, 'Cascade_')
  AND tgenabled = 'A' AND tgnargs = 0);

-- Returns the statements that create the trigger for all foreign keys between the two tables of k.
CREATE OR REPLACE FUNCTION rowship.format_cascade_trigger(k pg_constraint) RETURNS text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT format($script$CREATE OR REPLACE FUNCTION %1$s() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
  SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET jit = off AS %2$s;
ALTER FUNCTION %1$s OWNER TO %3$s;
DROP TRIGGER IF EXISTS %4$I ON %5$s;
CREATE CONSTRAINT TRIGGER %4$I AFTER DELETE OR UPDATE ON %5$s FROM %6$s FOR EACH ROW
  WHEN (pg_catalog.current_setting('session_replication_role') = 'replica') EXECUTE FUNCTION %1$s();
REVOKE ALL ON FUNCTION %1$s FROM PUBLIC;
ALTER TABLE %5$s ENABLE ALWAYS TRIGGER %4$I;$script$,
    format('%s.%I', relnamespace::regnamespace, trigger_name), '$' || 'body$' || $cascade$${cascade_function}$cascade$ || '$' || 'body$',
    relowner::regrole, trigger_name, k.confrelid::regclass, k.conrelid::regclass)
  FROM pg_class, CAST(format('Cascade_%s_%s', left(md5(k.conrelid::regclass || ' ' || k.confrelid::regclass), 6), relname) AS name) trigger_name
  WHERE oid = k.conrelid;
$$;

-- Returns the statements that give k the actions which an earlier release has moved to a trigger. Those that k has itself stay.
-- The actions are those of pg_constraint, and reset_positions has the positions in k of the columns that a delete resets.
CREATE OR REPLACE FUNCTION rowship.format_restored_actions(k pg_constraint, delete_action text, update_action text, reset_positions int[])
RETURNS text LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
  SELECT format('ALTER TABLE %1$s DROP CONSTRAINT %2$I, ADD CONSTRAINT %2$I %3$s; COMMENT ON CONSTRAINT %2$I ON %1$s IS %4$L;',
    k.conrelid::regclass, k.conname,
    concat(left(definition, length(definition) - length(suffix)),
      CASE WHEN k.confupdtype = 'a' THEN ' ON UPDATE ' || (keywords ->> update_action) END,
      CASE WHEN k.confdeltype = 'a' THEN ' ON DELETE ' || (keywords ->> delete_action) || coalesce((
        SELECT ' (' || string_agg(quote_ident(attname), ', ') || ')' FROM unnest(reset_positions) key_position
          JOIN pg_attribute ON (attrelid, attnum) = (k.conrelid, k.conkey[key_position])
        HAVING delete_action <> 'c' AND count(*) < cardinality(k.conkey)), '') END,
      suffix, (SELECT ' NOT VALID' FROM pg_class WHERE oid = k.conrelid AND relkind = 'r' AND k.convalidated
        AND coalesce(pg_partition_root(k.confrelid), k.confrelid) IN (SELECT relation FROM rowship.replicated_table))),
    nullif(regexp_replace(obj_description(k.oid, 'pg_constraint'), ' ?rowship: Cascade_.*$', ''), ''))
  FROM pg_get_constraintdef(k.oid) definition, substring(definition FROM '(?: DEFERRABLE)?(?: INITIALLY DEFERRED)?(?: NOT VALID)?$') suffix,
    CAST('{"c": "CASCADE", "n": "SET NULL", "d": "SET DEFAULT"}' AS jsonb) keywords;
$$;

-- Returns the triggers of releases 0.2.0 and 0.3.0, which replace a foreign key's actions, with the statements that convert them.
CREATE OR REPLACE FUNCTION rowship.find_outdated_cascades() RETURNS TABLE (message text, fix text)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
  WITH cascade_trigger AS (
    SELECT g.*, prosrc FROM pg_trigger g JOIN pg_proc p ON p.oid = tgfoid AND proname = tgname
    WHERE starts_with(tgname, 'Cascade_') AND tgparentid = 0 AND tgenabled = 'A'),
  outdated (tgname, tgrelid, tgfoid, k, delete_action, update_action, reset_positions) AS (
    -- The function of 0.2.0 has the actions in its text. One that someone has rewritten is left alone.
    SELECT tgname, tgrelid, tgfoid, k,
      CASE WHEN on_delete ~ '^DELETE' THEN 'c' WHEN on_delete ~ '= NULL$' THEN 'n' WHEN on_delete ~ '= DEFAULT$' THEN 'd' END,
      CASE WHEN on_update ~ '= NULL$' THEN 'n' WHEN on_update ~ '= DEFAULT$' THEN 'd' WHEN on_update IS NOT NULL THEN 'c' END,
      ARRAY(SELECT key_position::int FROM unnest((k).conkey) WITH ORDINALITY n (number, key_position) JOIN pg_attribute ON (attrelid, attnum) = ((k).conrelid, number)
        WHERE strpos(on_delete, format(' %I = ', attname)) > 0 OR regexp_count(on_delete, ' = (NULL|DEFAULT)') = cardinality((k).conkey))
    FROM cascade_trigger,
      LATERAL (SELECT k FROM pg_constraint k JOIN pg_class c ON c.oid = conrelid,
          LATERAL (SELECT format('Cascade_%s_%s', left(md5(relname || conname), 6), conname)::name = tgname) n (has_name)
        WHERE contype = 'f' AND confrelid = tgrelid AND conparentid = 0 AND (has_name OR (left(tgname, 15) || conname)::name = tgname
          AND to_regclass(substring(prosrc FROM ' THEN (?:DELETE FROM|UPDATE) ((?:[^" ]|"[^"]*")+) t ')) IS NULL)
        ORDER BY has_name DESC LIMIT 1) f,
      substring(prosrc FROM '^BEGIN .*?IF TG_OP = ''DELETE'' AND \(.*?\) THEN (.*?) WHERE OLD\.') on_delete,
      substring(prosrc FROM '^BEGIN .*?IF TG_OP = ''UPDATE'' AND \(.*?\) THEN (.*?) WHERE OLD\.') on_update
    WHERE prosrc ~ '^BEGIN (IF TG_OP = ''\w+'' AND [^;]*; END IF; )+RETURN NULL; END$'
    UNION ALL
    -- The trigger of 0.3.0 has them in its last arguments, and its foreign key has a comment. Any other keeps its own actions.
    SELECT tgname, tgrelid, tgfoid, k, CASE WHEN is_marked THEN argument[1] END, CASE WHEN is_marked THEN argument[2] END, argument[3]::int[]
    FROM cascade_trigger LEFT JOIN LATERAL (
        SELECT k, strpos(obj_description(oid, 'pg_constraint'), 'rowship: ' || tgname) > 0 FROM pg_constraint k
        WHERE (contype, conrelid, confrelid, conparentid) = ('f', tgconstrrelid, tgrelid, 0) ORDER BY 2 DESC NULLS LAST LIMIT 1) f (k, is_marked) ON true,
      regexp_match(encode(tgargs, 'escape'), '\\000(.)\\000(.)\\000(\{[0-9,]*\})\\000$') argument
    WHERE tgnargs = 5 AND tgconstrrelid <> 0)
  SELECT format('the cascade trigger %I on %s is from an earlier release, and can delete local rows that no foreign key action covers; replace it',
      tgname, tgrelid::regclass),
    concat_ws(E'\n', format('DROP FUNCTION %s CASCADE;', tgfoid::regprocedure),
      CASE WHEN coalesce(delete_action, update_action) IS NOT NULL THEN rowship.format_restored_actions(k, delete_action, update_action, reset_positions) END,
      rowship.format_cascade_trigger(k))
  FROM outdated;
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
