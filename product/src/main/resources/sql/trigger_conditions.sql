-- A PL/pgSQL block that adds rowship.skips_trigger to the WHEN clauses of the replica triggers of the table "relation",
-- or removes it unless "is_replicated". PostgreSQL has no other way to suppress an ENABLE ALWAYS trigger without a lock.
DECLARE
  replaced record;
  own_path text := current_setting('search_path');
BEGIN
  -- The statements below fire the event trigger that runs this block.
  PERFORM set_config('rowship.is_replacing_triggers', 'on', true);
  FOR replaced IN
    WITH RECURSIVE member AS (
      SELECT g.*, pg_get_triggerdef(g.oid) AS definition, g.tgenabled IN ('A', 'R') AS is_replica
      FROM (SELECT relation UNION SELECT relid FROM pg_partition_tree(relation)) tree (relid)
        JOIN pg_trigger g ON tgrelid = relid AND NOT tgisinternal JOIN pg_proc p ON p.oid = tgfoid
      WHERE pronamespace::regnamespace::text NOT IN ('rowship', 'rowship_shadow')),
    -- The text without comments of each trigger function, and of the routines that it may call.
    source (root_id, routine_id, body) AS (
      SELECT DISTINCT tgfoid, 0::oid, '' COLLATE "C" FROM member WHERE EXISTS (SELECT FROM member WHERE is_replica)
      UNION
      SELECT root_id, p.oid, regexp_replace(lower(coalesce(pg_get_function_sqlbody(p.oid), prosrc) COLLATE "C"),
        $r$('[^']*'|"[^"]*")|--[^\n]*|/\*(?:[^*]|\*+[^*/])*\*+/$r$, '\1 ', 'g')
      FROM source, LATERAL (
        SELECT root_id WHERE routine_id = 0
        UNION SELECT c.oid FROM regexp_matches(body, $r$(?:"([^"]+)"|([^\s."'(),;:=+*/<>|-]+))\s*\($r$, 'g') name
          JOIN pg_proc c ON lower(c.proname) = coalesce(name[1], name[2]) AND c.pronamespace::regnamespace::text NOT IN ('pg_catalog', 'rowship')) callee (id)
        JOIN pg_proc p ON p.oid = callee.id),
    -- What each trigger may write. Dynamic SQL writes each table that a literal or an argument names, and the targets
    -- that its format strings have. Null is an unknown target. A routine without SQL counts as a target too.
    -- Each target is a schema, which can be empty, a dot and a name.
    written AS (
      SELECT tgfoid, tgargs, routine_ids, body || call_text AS full_text, named_tables || ARRAY(
        SELECT concat(btrim(target[2], '"'), '.') || nullif(name, '')
        FROM regexp_matches(body, $r$\m(?:delete\s+from|(?:insert|merge)\s+into|truncate(?:\s+table)?|update(?=[^;]*\mset\M)|(perform|call))$r$
            || $r$\s+(?:only\s+)?(?:("[^"]+"|[^\s."'(),;]+)\s*\.)?(?:"([^"]+)"|([^\s."'(),;]+)|')$r$, 'g') target, concat(target[3], target[4]) name
        WHERE CASE WHEN target[1] IS NOT NULL THEN name IN (SELECT lower(proname) FROM pg_proc JOIN pg_language l ON l.oid = prolang
            WHERE lanname = 'c' AND pronamespace <> 'pg_catalog'::regnamespace)
          WHEN name ~ '^(%[0-9$]*[is])?$' THEN is_dynamic AND named_tables = '{}'
          ELSE is_dynamic AND name ~ '[%$]' OR name IN (SELECT lower(relname) FROM pg_class) END) AS targets
      FROM (SELECT tgfoid, tgargs, lower(substring(min(definition) FROM ' EXECUTE FUNCTION (.*)$') COLLATE "C") FROM member GROUP BY 1, 2) m (tgfoid, tgargs, call_text),
        LATERAL (SELECT string_agg(body, ';'), array_agg(routine_id) FILTER (WHERE routine_id <> 0) FROM source WHERE root_id = tgfoid) s (body, routine_ids),
        regexp_like(body, '\mexecute\M') is_dynamic,
        LATERAL (SELECT ARRAY(SELECT concat(literal[1], '.', literal[2])
          FROM regexp_matches(body || call_text, $r$(?:'"?([^'".\s%]+)"?\.|['.])"?([^'".]+)"?(?=')$r$, 'g') literal
          WHERE is_dynamic AND literal[2] IN (SELECT lower(relname) FROM pg_class WHERE relkind IN ('r', 'p', 'v', 'f')))) n (named_tables)),
    -- A target keeps its schema if several of the application's tables have its name. Without one, it gets the first that has
    -- such a table among the trigger's literals, the search paths of its routines and of the database, and public.
    effect AS (
      SELECT tgfoid, tgargs, routine_ids, ARRAY(
        SELECT CASE WHEN cardinality(schemas) <= 1 THEN name WHEN NOT starts_with(target, '.') THEN target
          ELSE concat((SELECT s FROM unnest(schemas) s, array_position(path, s) path_index, strpos(full_text, quote_literal(s)) literal_index
            WHERE literal_index > 0 OR path_index > 0 ORDER BY literal_index = 0, path_index, s LIMIT 1), target) END
        FROM unnest(targets) target, substr(target, strpos(target, '.') + 1) name, LATERAL (SELECT ARRAY(
          SELECT lower(nspname) FROM pg_class c JOIN pg_namespace s ON s.oid = relnamespace
          WHERE lower(relname) = name AND relkind IN ('r', 'p', 'v', 'f') AND nspname !~ '^(rowship(_shadow)?$|pg_|information_schema$)')) c (schemas)) AS targets
      FROM written, regexp_split_to_array(lower(concat_ws(',',
        (SELECT string_agg(setting, ',' ORDER BY p.oid <> tgfoid) FROM pg_proc p, unnest(proconfig) setting
          WHERE p.oid = ANY (routine_ids) AND starts_with(setting, 'search_path=')),
        (SELECT min(setting) FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase, unnest(setconfig) setting
          WHERE datname = current_database() AND setrole = 0 AND starts_with(setting, 'search_path=')), 'public')), '[=,] *"?|"(, *"?)?') path),
    -- The bits of tgtype are 4 for INSERT, 8 for DELETE and 16 for UPDATE.
    inserter AS (SELECT effect.* FROM member JOIN effect USING (tgfoid, tgargs) WHERE is_replica AND tgtype & 4 <> 0),
    -- The insert triggers undo a trigger's work if they have its function, or write all that it writes.
    paired AS (
      SELECT e.*, (e.tgfoid IN (SELECT tgfoid FROM inserter) OR CASE WHEN e.targets = '{}' THEN e.routine_ids && ARRAY(SELECT unnest(routine_ids) FROM inserter)
        ELSE e.targets <@ ARRAY(SELECT unnest(targets) FROM inserter) END) IS TRUE AS sees_inserts
      FROM effect e)
    SELECT g.tgname, g.tgrelid::regclass,
      ARRAY(SELECT refobjid FROM pg_depend WHERE (classid, objid) = ('pg_trigger'::regclass, g.oid)) AS dependencies,
      -- IS DISTINCT FROM, NULLIF and CASE cannot qualify their operator.
      (SELECT string_agg(DISTINCT oprnamespace::regnamespace::text, ', ') FROM pg_depend JOIN pg_operator o ON o.oid = refobjid
        WHERE (classid, objid, refclassid) = ('pg_trigger'::regclass, g.oid, 'pg_operator'::regclass)) AS operator_schemas, concat(
      CASE WHEN tgconstraint = 0 THEN 'CREATE OR REPLACE' ELSE format('DROP TRIGGER %I ON %s; CREATE', tgname, tgrelid::regclass) END, part[1],
      CASE WHEN new_argument IS NULL THEN own_suffix
        WHEN starts_with(own_suffix, 'WHEN') THEN format('WHEN (NOT rowship.skips_trigger(%s) AND %s', new_argument, substr(own_suffix, 7))
        ELSE format('WHEN (NOT rowship.skips_trigger(%s)) %s', new_argument, own_suffix) END,
      format('; COMMENT ON TRIGGER %I ON %s IS %L;', tgname, tgrelid::regclass, obj_description(g.oid, 'pg_trigger')), restore_modes) AS script
    FROM member g,
      -- A quoted name can contain the keywords.
      regexp_match(definition, '^CREATE((?:[^"]|"[^"]*")*? FOR EACH (?:ROW|STATEMENT) )((?:WHEN \(|EXECUTE ).*)$') part,
      substring(part[2] FROM '^WHEN \(+NOT rowship\.skips_trigger\((\w+)\)') old_argument,
      regexp_replace(regexp_replace(part[2], '^WHEN \(\(NOT rowship\.skips_trigger\(\w+\)\)\) ', ''),
        '^WHEN \(\(\(NOT rowship\.skips_trigger\(\w+\)\) AND ', 'WHEN ((') own_suffix,
      -- Each partition has a clone of a row trigger, with a mode of its own.
      LATERAL (SELECT bool_or(c.is_replica), string_agg(format('ALTER TABLE ONLY %s %s TRIGGER %I;', c.tgrelid::regclass,
          CASE c.tgenabled WHEN 'A' THEN 'ENABLE ALWAYS' WHEN 'R' THEN 'ENABLE REPLICA' WHEN 'O' THEN 'ENABLE' ELSE 'DISABLE' END, c.tgname), '' ORDER BY c.oid)
        FROM member c WHERE c.oid = g.oid OR c.tgname = g.tgname AND c.tgparentid <> 0
          AND g.tgrelid IN (SELECT relid FROM pg_partition_ancestors(c.tgrelid))) family (has_replica, restore_modes),
      -- An insert trigger's rows outlive a removal if only triggers that do not see it would delete them.
      LATERAL (SELECT e.sees_inserts, g.tgtype & 12 = 4 AND e.targets <> '{}' AND e.targets <@ ARRAY(
          SELECT target FROM member d JOIN paired p USING (tgfoid, tgargs), unnest(p.targets) target
          WHERE d.is_replica AND d.tgtype & 8 <> 0 GROUP BY target HAVING NOT bool_or(p.sees_inserts))
        FROM paired e WHERE (e.tgfoid, e.tgargs) = (g.tgfoid, g.tgargs)) i (sees_inserts, outlives_removal),
      LATERAL (SELECT CASE WHEN is_replicated AND has_replica AND strpos(own_suffix, 'rowship.is_internal_write()') = 0 THEN
        CASE WHEN outlives_removal THEN 'false' WHEN tgtype & 16 <> 0 OR tgtype & 8 <> 0 AND NOT sees_inserts THEN sees_inserts::text END END) n (new_argument)
    WHERE tgparentid = 0 AND old_argument IS DISTINCT FROM new_argument
  LOOP
    BEGIN
      PERFORM set_config('search_path', concat_ws(', ', 'pg_catalog', replaced.operator_schemas, 'pg_temp'), true);
      EXECUTE replaced.script;
      PERFORM pg_catalog.set_config('search_path', own_path, true);
      IF EXISTS (SELECT FROM pg_trigger g JOIN pg_depend ON (classid, objid) = ('pg_trigger'::regclass, g.oid)
        WHERE (g.tgrelid, g.tgname) = (replaced.tgrelid, replaced.tgname) AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass)
          AND refobjid <> ALL (replaced.dependencies || 'rowship.skips_trigger'::regproc::oid)) THEN
        RAISE ambiguous_function USING MESSAGE = 'its text names another function or operator now';
      END IF;
    EXCEPTION WHEN insufficient_privilege THEN
      RAISE WARNING 'cannot change the WHEN clause of the trigger % on %: %', replaced.tgname, replaced.tgrelid, SQLERRM
        USING HINT = 'Repeat its ALTER TABLE ... ENABLE statement as a superuser.';
    WHEN ambiguous_function OR undefined_function THEN
      RAISE WARNING 'cannot change the WHEN clause of the trigger % on %: %', replaced.tgname, replaced.tgrelid, SQLERRM
        USING HINT = 'Add NOT rowship.is_internal_write() to that clause.';
    END;
  END LOOP;
  PERFORM set_config('rowship.is_replacing_triggers', '', true);
END;
