-- A WITH clause that describes what the triggers of the table "relation" write.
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
-- Each target is a schema, which can be empty, a dot and a name. There is a row for all writes, and one for each verb_pattern.
written AS (
  SELECT tgfoid, tgargs, routine_ids, verb_pattern, body || call_text AS full_text, CASE WHEN verb_pattern <> 'delete|truncate' THEN named_tables END || ARRAY(
    SELECT concat(btrim(target[2], '"'), '.') || nullif(name, '')
    FROM regexp_matches(body, $r$\m(delete\s+from|(?:insert|merge)\s+into|truncate(?:\s+table)?|update(?=[^;]*\mset\M)|perform|call)$r$
        || $r$\s+(?:only\s+)?(?:("[^"]+"|[^\s."'(),;]+)\s*\.)?(?:"([^"]+)"|([^\s."'(),;]+)|')$r$, 'g') target, concat(target[3], target[4]) name
    WHERE target[1] ~ verb_pattern AND CASE WHEN target[1] IN ('perform', 'call') THEN name IN (SELECT lower(proname) FROM pg_proc JOIN pg_language l ON l.oid = prolang
        WHERE lanname = 'c' AND pronamespace <> 'pg_catalog'::regnamespace)
      WHEN name ~ '^(%[0-9$]*[is])?$' THEN is_dynamic AND named_tables = '{}'
      ELSE is_dynamic AND name ~ '[%$]' OR name IN (SELECT lower(relname) FROM pg_class) END) AS targets
  FROM (SELECT tgfoid, tgargs, lower(substring(min(definition) FROM ' EXECUTE FUNCTION (.*)$') COLLATE "C") FROM member GROUP BY 1, 2) m (tgfoid, tgargs, call_text),
    LATERAL (SELECT string_agg(body, ';'), array_agg(routine_id) FILTER (WHERE routine_id <> 0) FROM source WHERE root_id = tgfoid) s (body, routine_ids),
    regexp_like(body, '\mexecute\M') is_dynamic, unnest(ARRAY['', 'insert|merge', 'delete|truncate', 'update']) verb_pattern,
    LATERAL (SELECT ARRAY(SELECT concat(literal[1], '.', literal[2])
      FROM regexp_matches(body || call_text, $r$(?:'"?([^'".\s%]+)"?\.|['.])"?([^'".]+)"?(?=')$r$, 'g') literal
      WHERE is_dynamic AND literal[2] IN (SELECT lower(relname) FROM pg_class WHERE relkind IN ('r', 'p', 'v', 'f')))) n (named_tables)),
-- A target keeps its schema if several of the application's tables have its name. Without one, it gets the first that has
-- such a table among the trigger's literals, the search paths of its routines and of the database, and public.
verb_effect AS (
  SELECT tgfoid, tgargs, routine_ids, verb_pattern, full_text, ARRAY(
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
effect AS (SELECT * FROM verb_effect WHERE verb_pattern = ''),
-- The bits of tgtype are 4 for INSERT, 8 for DELETE and 16 for UPDATE.
inserter AS (SELECT effect.* FROM member JOIN effect USING (tgfoid, tgargs) WHERE is_replica AND tgtype & 4 <> 0),
-- The insert triggers undo a trigger's work if they have its function, or write all that it writes.
paired AS (
  SELECT e.*, (e.tgfoid IN (SELECT tgfoid FROM inserter) OR CASE WHEN e.targets = '{}' THEN e.routine_ids && ARRAY(SELECT unnest(routine_ids) FROM inserter)
    ELSE e.targets <@ ARRAY(SELECT unnest(targets) FROM inserter) END) IS TRUE AS sees_inserts
  FROM effect e),
-- Each statement that writes. A dynamic one has the first table that its literals name, or else the target "?".
write_statement AS (
  SELECT root_id, left(part[1], 6) AS verb, statement_text, NOT is_static AS is_dynamic, CASE WHEN is_static THEN name ELSE coalesce((
      SELECT literal[1] FROM regexp_matches(statement_text, $r$['.]"?([^'".]+)"?(?=')$r$, 'g') literal
      WHERE literal[1] IN (SELECT lower(relname) FROM pg_class WHERE relkind IN ('r', 'p', 'v', 'f')) LIMIT 1), '?') END AS target,
    assignments, condition, ARRAY(SELECT c[1] FROM regexp_matches(assignments, $r$(?:^|,)\s*"?([^\s"=,()]+)"?\s*=$r$, 'g') c) AS column_names
  FROM source, regexp_split_to_table(body, $r$;|(?=\m(?:delete\s+from|(?:insert|merge)\s+into|truncate|update)\s)$r$) statement_text,
    regexp_match(statement_text, $r$^(delete\s+from|(?:insert|merge)\s+into|truncate(?:\s+table)?|update(?=.*\mset\M))$r$
      || $r$\s+(?:only\s+)?(?:(?:"[^"]+"|[^\s."'(),;]+)\s*\.)?(?:"([^"]+)"|([^\s."'(),;]+)|')$r$) part,
    concat(part[2], part[3]) name, LATERAL (SELECT name IN (SELECT lower(relname) FROM pg_class)) s (is_static),
    regexp_replace(substring(statement_text FROM $r$\mset\M(.*)$r$), $r$\mwhere\M.*$r$, '') assignments,
    concat(substring(statement_text FROM $r$\mwhere\M(.*)$r$)) condition
  WHERE part IS NOT NULL AND (is_static OR name ~ '^$|[%$]' AND body ~ '\mexecute\M')),
-- The writes of a paired trigger that the return of the row does not undo. One that names is_internal_write decides that itself.
irreversible_write (tgfoid, tgargs, action, target, is_destructive) AS (
  SELECT tgfoid, tgargs, 'delete', ltrim(target, '.'), true FROM paired p JOIN verb_effect w USING (tgfoid, tgargs), unnest(w.targets) target
  WHERE sees_inserts AND strpos(p.full_text, 'is_internal_write') = 0 AND w.verb_pattern = 'delete|truncate' AND target IS NOT NULL AND NOT EXISTS (
    SELECT FROM inserter JOIN verb_effect i USING (tgfoid, tgargs) WHERE i.verb_pattern = 'insert|merge' AND target = ANY (i.targets))
  UNION
  SELECT tgfoid, tgargs, CASE verb WHEN 'update' THEN verb ELSE 'delete' END, CASE target WHEN '?' THEN 'a table with a computed name' ELSE target END,
    verb <> 'update' OR is_unlinking
  FROM paired p JOIN write_statement w ON root_id = tgfoid,
    LATERAL (SELECT bool_or(i.verb ~ 'insert|merge') IS TRUE, bool_or(can_undo) IS TRUE,
        bool_or(can_undo AND EXISTS (SELECT FROM unnest(w.column_names) name WHERE strpos(i.assignments, name) > 0)) IS TRUE
      -- The update of a changed key finds its rows by OLD, so it does not run for an insert.
      FROM write_statement i, LATERAL (SELECT i.verb = 'update' AND (i.root_id, i.statement_text) <> (w.root_id, w.statement_text)
        AND (i.condition !~ '\mold[._]' OR i.condition ~ '\mnew[._]')) x (can_undo)
      WHERE i.root_id IN (SELECT tgfoid FROM inserter)
        AND (i.target = w.target OR w.target = '?' AND strpos(p.full_text, quote_literal(i.target)) > 0)) c (is_inserted, is_updated, is_reassigned),
    -- Once it has overwritten the column by which it finds the rows, no trigger finds them again.
    LATERAL (SELECT w.assignments !~ '\mselect\M' AND EXISTS (SELECT FROM regexp_matches(w.condition, $r$([^\s"=,().]+)"?\s*(?:=|\min\M)(?!\s*(?:true\M|false\M|['0-9]))$r$, 'g') compared
      WHERE compared[1] = ANY (w.column_names))) u (is_unlinking)
  WHERE sees_inserts AND strpos(p.full_text, 'is_internal_write') = 0 AND CASE
    WHEN verb <> 'update' THEN verb !~ 'insert|merge' AND is_dynamic AND NOT is_inserted
    WHEN statement_text ~ '\mnew[._]' OR is_reassigned THEN false
    WHEN is_unlinking THEN NOT (is_inserted AND p.full_text ~ '\mdo\s+update\M')
    WHEN is_inserted OR is_updated THEN false
    -- A helper or a variable can hide OLD. A constant is then the sign of a cascade, unless NEW can reach the statement too.
    ELSE statement_text ~ '\mold[._]' OR condition <> '' AND p.full_text !~ '(?<!return\s+)\mnew(\M|_)' AND p.full_text ~ '\mold[._]'
      AND assignments ~ $r$^(?:[^=]*=\s*(?:null|default|true|false|'+[^']*'+|-?[0-9]+)\s*(?:,|$))+\Z$r$ END)
