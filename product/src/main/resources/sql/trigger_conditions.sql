-- A PL/pgSQL block that adds rowship.skips_trigger to the WHEN clauses of the replica triggers of the table "relation",
-- or removes it unless "is_replicated". PostgreSQL has no other way to suppress an ENABLE ALWAYS trigger without a lock.
DECLARE
  replaced record;
  own_path text := current_setting('search_path');
BEGIN
  -- The statements below fire the event trigger that runs this block.
  PERFORM set_config('rowship.is_replacing_triggers', 'on', true);
  FOR replaced IN
    WITH member AS (
      SELECT g.*, pg_get_triggerdef(g.oid) AS definition, g.tgenabled IN ('A', 'R') AS is_replica, lower(prosrc) AS body
      FROM (SELECT relation UNION SELECT relid FROM pg_partition_tree(relation)) tree (relid)
        JOIN pg_trigger g ON tgrelid = relid AND NOT tgisinternal JOIN pg_proc p ON p.oid = tgfoid
      WHERE pronamespace::regnamespace::text NOT IN ('rowship', 'rowship_shadow'))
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
      -- The bits of tgtype are 4 for INSERT, 8 for DELETE and 16 for UPDATE.
      LATERAL (SELECT bool_or(i.tgfoid = g.tgfoid), regexp_split_to_array(string_agg(i.body, ' '), '\W+')
        FROM member i WHERE i.is_replica AND i.tgtype & 4 <> 0) inserters (has_same_function, names),
      -- Another function undoes this one's work if it names each table that this one writes and each routine that it calls.
      LATERAL (SELECT (has_same_function OR bool_and(target[1] = ANY (names))) IS TRUE
        FROM regexp_matches(g.body, '\m(?:delete\s+from|update|into|perform|call)\s+(?:only\s+)?(?:[\w"]+\.)?"?(\w+)', 'g') target
        WHERE target[1] IN (SELECT lower(relname) FROM pg_class
          UNION ALL SELECT lower(proname) FROM pg_proc WHERE pronamespace <> 'pg_catalog'::regnamespace)) i (sees_inserts),
      LATERAL (SELECT CASE WHEN is_replicated AND has_replica AND strpos(own_suffix, 'rowship.is_internal_write()') = 0
        AND (tgtype & 16 <> 0 OR tgtype & 8 <> 0 AND NOT sees_inserts) THEN sees_inserts::text END) n (new_argument)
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
