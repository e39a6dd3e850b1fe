-- A PL/pgSQL block that adds rowship.skips_trigger to the WHEN clauses of the replica triggers of the table "relation",
-- or removes it unless "is_replicated". PostgreSQL has no other way to suppress an ENABLE ALWAYS trigger without a lock.
DECLARE
  replaced record;
  own_path text := current_setting('search_path');
BEGIN
  -- The statements below fire the event trigger that runs this block.
  PERFORM set_config('rowship.is_replacing_triggers', 'on', true);
  FOR replaced IN
    ${trigger_effects}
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
      -- A trigger with an irreversible write is refused unless it is from an earlier release. It must not remove local rows.
      LATERAL (SELECT e.sees_inserts AND NOT (g.tgtype & 8 <> 0 AND (g.tgfoid, g.tgargs) IN (SELECT tgfoid, tgargs FROM irreversible_write WHERE is_destructive)), g.tgtype & 12 = 4 AND e.targets <> '{}' AND e.targets <@ ARRAY(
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
