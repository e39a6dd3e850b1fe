-- The code that a write of a table runs, and the roles that may supply it.

-- Returns the tables and their partitions. Unlike rowship.get_table_tree, it locks none.
CREATE OR REPLACE FUNCTION rowship.add_partitions(relations regclass[]) RETURNS regclass[] LANGUAGE sql STABLE
RETURN ARRAY(WITH RECURSIVE member (id) AS (
    SELECT unnest(relations)::oid UNION SELECT inhrelid FROM member JOIN pg_inherits ON inhparent = id)
  SELECT id::regclass FROM member);

CREATE OR REPLACE FUNCTION rowship.list_user_tables() RETURNS regclass[] LANGUAGE sql STABLE
RETURN rowship.add_partitions(rowship.list_root_tables());

-- The tables' owners already run code as the agent's role, and the administrators can become them.
CREATE OR REPLACE FUNCTION rowship.list_trusted_roles(added_tables regclass[] DEFAULT '{}') RETURNS oid[]
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  owners oid[] := ARRAY(SELECT c.relowner FROM rowship.replicated_table t JOIN pg_class c ON c.oid = t.relation
    UNION SELECT relowner FROM pg_class WHERE oid = ANY (added_tables::oid[])
    UNION SELECT datdba FROM pg_database WHERE datname = current_database());
BEGIN
  RETURN ARRAY(SELECT r.oid FROM pg_roles r WHERE r.rolsuper OR r.rolname = 'pg_database_owner'
    OR EXISTS (SELECT FROM unnest(owners) owner WHERE pg_has_role(r.oid, owner, 'MEMBER')));
END $$;

-- Returns the CHECK constraints of the tables and of their columns' domains.
CREATE OR REPLACE FUNCTION rowship.list_check_constraints(relations regclass[]) RETURNS SETOF oid LANGUAGE sql STABLE ROWS 5 AS $$
  SELECT oid FROM pg_constraint WHERE contype = 'c' AND conrelid = ANY (relations::oid[])
  UNION SELECT oid FROM pg_constraint
  WHERE contype = 'c' AND contypid = ANY (ARRAY(SELECT rowship.get_used_types(relation) FROM unnest(relations) relation));
$$;

-- Returns the users' functions that a write in the replica role calls directly, and with includes_origin_code those that
-- only an ordinary write calls. C functions resolve no names, and are omitted.
CREATE OR REPLACE FUNCTION rowship.list_table_functions(relations regclass[], includes_origin_code boolean) RETURNS SETOF pg_proc
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  table_ids oid[] := relations;
BEGIN
  RETURN QUERY WITH expression (classid, objid) AS (
    SELECT 'pg_constraint'::regclass, rowship.list_check_constraints(relations)
    UNION SELECT 'pg_class', indexrelid FROM pg_index WHERE indrelid = ANY (table_ids)
    UNION SELECT 'pg_class', unnest(table_ids)
    UNION SELECT 'pg_attrdef', d.oid FROM pg_attrdef d JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
      WHERE adrelid = ANY (table_ids) AND (attgenerated <> '' OR includes_origin_code)
    UNION SELECT 'pg_trigger', oid FROM pg_trigger WHERE tgrelid = ANY (table_ids) AND (tgenabled IN ('A', 'R') OR includes_origin_code)
    UNION SELECT 'pg_policy', oid FROM pg_policy WHERE polrelid = ANY (table_ids) AND includes_origin_code)
  SELECT p.* FROM pg_proc p JOIN pg_language l ON l.oid = p.prolang
  WHERE l.lanname NOT IN ('c', 'internal') AND p.pronamespace::regnamespace::text NOT IN ('rowship', 'rowship_shadow') AND p.oid = ANY (ARRAY(
    SELECT CASE d.refclassid WHEN 'pg_proc'::regclass THEN d.refobjid
      WHEN 'pg_operator'::regclass THEN (SELECT oprcode::oid FROM pg_operator o WHERE o.oid = d.refobjid) END
    FROM expression e, LATERAL (SELECT * FROM pg_depend WHERE (classid, objid) = (e.classid, e.objid) OFFSET 0) d));
END $$;

CREATE OR REPLACE FUNCTION rowship.query_table_functions(relations regclass[]) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN EXISTS (SELECT FROM rowship.list_table_functions(relations, false));
END $$;

-- A trigger's plan evaluates it once, like rowship.has_replica_triggers. The plan outlasts a transaction's snapshot,
-- which can precede a function, so only READ COMMITTED can give false.
CREATE OR REPLACE FUNCTION rowship.has_table_functions(VARIADIC relations regclass[]) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN current_setting('transaction_isolation') <> 'read committed' OR rowship.query_table_functions(relations);

-- Returns whether reading a key from JSON can evaluate a domain's constraint.
CREATE OR REPLACE FUNCTION rowship.has_domain_key(relation regclass) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_constraint k JOIN pg_attribute a ON a.attrelid = k.conrelid AND a.attnum = ANY (k.conkey)
    JOIN pg_type t ON t.oid = a.atttypid WHERE k.conrelid = relation AND k.contype = 'p' AND t.typtype = 'd');
END $$;

-- Returns whether the table's token_condition can call a user's function. Set-up accepts only qualified names in it.
CREATE OR REPLACE FUNCTION rowship.query_condition_code(table_name regclass) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  -- This fails under a snapshot that precedes the table's replication, and so its condition.
  PERFORM rowship.query_stamp_final(ARRAY[table_name]);
  RETURN EXISTS (SELECT FROM rowship.replicated_table t, regexp_replace(t.token_condition, '["[:space:]]', '', 'g') condition
    WHERE t.relation = table_name AND (
      EXISTS (SELECT FROM pg_namespace WHERE nspname NOT IN ('pg_catalog', 'rowship')
        AND strpos(lower(condition), lower(regexp_replace(nspname, '["[:space:]]', '', 'g')) || '.') > 0)
      OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = table_name AND attgenerated <> '' AND strpos(lower(condition), lower(attname)) > 0)
        AND rowship.query_table_functions(ARRAY[table_name])));
END $$;

CREATE OR REPLACE FUNCTION rowship.has_condition_code(table_name regclass) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN rowship.query_condition_code(table_name);

-- Describes an object through which the session's role could run its own code inside another role's function, or returns null.
-- PL/pgSQL keeps a variable's type from the session's first call, whose search path that role chooses, and a type
-- runs code through a domain's constraint or a cast. A function's own search path usually starts with pg_temp.
CREATE OR REPLACE FUNCTION rowship.find_session_object() RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off
SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  description text;
BEGIN
  SELECT 'the type ' || t.oid::regtype INTO description FROM pg_type t
  WHERE t.oid = ANY (ARRAY(SELECT contypid FROM pg_constraint WHERE contypid >= 16384 AND contype = 'c'
      UNION ALL SELECT unnest(ARRAY[castsource, casttarget]) FROM pg_cast WHERE oid >= 16384))
    AND pg_has_role(session_user, t.typowner, 'MEMBER') AND NOT pg_is_other_temp_schema(t.typnamespace) LIMIT 1;
  IF description IS NULL AND pg_my_temp_schema() <> 0 THEN
    SELECT 'the temporary relation ' || quote_ident(c.relname) INTO description
    FROM pg_depend d JOIN pg_class c ON c.oid = d.objid
    WHERE (d.refclassid, d.refobjid, d.classid) = ('pg_namespace'::regclass, pg_my_temp_schema(), c.tableoid)
      AND EXISTS (SELECT FROM pg_class o JOIN pg_namespace n ON n.oid = o.relnamespace WHERE o.relname = c.relname AND o.relpersistence <> 't'
        -- These schemas are searched only by a function that names them in its own path.
        AND CASE WHEN nspname NOT IN ('information_schema', 'rowship') THEN true
          ELSE EXISTS (SELECT FROM pg_proc, unnest(proconfig) setting WHERE pg_proc.oid >= 16384 AND setting ~* ('^search_path=.*' || nspname)) END) LIMIT 1;
  END IF;
  RETURN description;
END $$;

-- Precedes each statement with which the agent's role runs a table's functions in an application's session.
-- A null relation stands for other code of a table's owner.
CREATE OR REPLACE FUNCTION rowship.check_session_objects(relation regclass) RETURNS void
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  session_object text;
BEGIN
  IF pg_has_role(session_user, (SELECT datdba FROM pg_database WHERE datname = current_database()), 'MEMBER') THEN
    RETURN;
  END IF;
  session_object := rowship.find_session_object();
  IF session_object IS NULL THEN
    RETURN;
  END IF;
  IF (SELECT oid FROM pg_roles WHERE rolname = session_user) <> ALL (rowship.list_trusted_roles()) AND (relation IS NULL
      OR EXISTS (SELECT FROM rowship.list_table_functions(rowship.add_partitions(ARRAY[relation]), false))) THEN
    RAISE insufficient_privilege USING
      MESSAGE = format('this statement would run the functions of %s as the agent''s role, and the role %I could take them over through %s',
        coalesce(relation::text, 'a token_condition'), session_user, session_object),
      HINT = 'Drop that object, rename a temporary relation, or give a type to the owner of the replicated table.';
  END IF;
END $$;

REVOKE ALL ON FUNCTION rowship.has_table_functions, rowship.has_domain_key, rowship.has_condition_code,
  rowship.query_table_functions, rowship.query_condition_code, rowship.find_session_object, rowship.check_session_objects FROM PUBLIC;
