-- The settings under which the agent's role runs the users' code.
-- An object in the search path can overload or hide another. So a shared schema, in which an untrusted role can create objects,
-- is in the path only while no such object has the name of a trusted one, and an event trigger keeps it so.

-- Returns the values of a setting that the tables' owners get at login, in the order of their precedence.
CREATE OR REPLACE FUNCTION rowship.list_default_settings(setting_name text) RETURNS TABLE (value text, rank bigint)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  agent oid := (SELECT relowner FROM pg_class WHERE oid = 'rowship.local_state'::regclass);
BEGIN
  RETURN QUERY SELECT substr(entry, strpos(entry, '=') + 1), row_number() OVER (ORDER BY setrole = agent, setrole = 0, setdatabase = 0, setrole)
  FROM pg_db_role_setting, unnest(setconfig) entry
  WHERE lower(split_part(entry, '=', 1)) = setting_name AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
    AND (setrole IN (0, agent) OR setrole IN (SELECT c.relowner FROM rowship.replicated_table t JOIN pg_class c ON c.oid = t.relation));
  RETURN QUERY SELECT rowship.get_active_setting(setting_name), 1000::bigint;
END $$;

CREATE OR REPLACE FUNCTION rowship.is_shared_schema(n pg_namespace, trusted_roles oid[]) RETURNS boolean LANGUAGE sql STABLE
RETURN EXISTS (SELECT FROM aclexplode(coalesce(n.nspacl, '{}') || acldefault('n', n.nspowner)) a
  WHERE a.privilege_type = 'CREATE' AND a.grantee <> ALL (trusted_roles));

-- Returns the schemas of the owners' search paths and of the tables.
CREATE OR REPLACE FUNCTION rowship.list_path_schemas(added_tables regclass[] DEFAULT '{}')
RETURNS TABLE (schema_id oid, schema_rank bigint, is_shared boolean)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  trusted_roles oid[] := rowship.list_trusted_roles(added_tables);
BEGIN
  RETURN QUERY WITH user_table AS MATERIALIZED (
    SELECT relnamespace, relowner FROM pg_class WHERE oid = ANY ((rowship.list_user_tables() || added_tables)::oid[])
  ), candidate (name, rank) AS (
    SELECT coalesce(replace(part[1], '""', '"'), lower(part[2])), s.rank * 1000 + position
    FROM rowship.list_default_settings('search_path') s, regexp_matches(s.value, '"((?:[^"]|"")*)"|([^", ]+)', 'g') WITH ORDINALITY m (part, position)
    UNION ALL SELECT nspname, 2000000 FROM pg_namespace WHERE oid IN (SELECT relnamespace FROM user_table))
  SELECT n.oid, min(c.rank), bool_or(rowship.is_shared_schema(n, trusted_roles))
  FROM candidate c JOIN pg_namespace n ON n.nspname = c.name OR c.name = '$user' AND n.nspname IN (SELECT pg_get_userbyid(relowner) FROM user_table)
  WHERE n.nspname !~ '^pg_' GROUP BY n.oid;
END $$;

-- Returns whether the shared schemas are in the path, unless they have a collision.
CREATE OR REPLACE FUNCTION rowship.uses_shared_schemas() RETURNS boolean LANGUAGE sql STABLE
RETURN EXISTS (SELECT FROM rowship.list_table_functions(rowship.list_user_tables(), true))
  OR EXISTS (SELECT FROM rowship.replicated_table WHERE token_condition ~ '[.]')
  OR EXISTS (SELECT FROM pg_proc WHERE proname = 'rowship_merge' AND proowner = ANY (rowship.list_trusted_roles()));

-- Returns the untrusted objects in the shared schemas of the path that a trusted object's name could resolve to.
-- is_new means that one of the two, or the schema, was written by this transaction.
CREATE OR REPLACE FUNCTION rowship.list_name_collisions(added_tables regclass[] DEFAULT '{}')
RETURNS TABLE (schema_id oid, description text, is_new boolean)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  trusted_roles oid[] := rowship.list_trusted_roles(added_tables);
  path_schemas oid[];
  shared_schemas oid[];
BEGIN
  -- This runs after each DDL statement, and most databases have no shared schema at all.
  IF NOT EXISTS (SELECT FROM pg_namespace n WHERE rowship.is_shared_schema(n, trusted_roles)) THEN
    RETURN;
  END IF;
  SELECT array_agg(s.schema_id) || 'pg_catalog'::regnamespace::oid, array_agg(s.schema_id) FILTER (WHERE s.is_shared)
  INTO path_schemas, shared_schemas FROM rowship.list_path_schemas(added_tables) s;
  IF shared_schemas IS NULL THEN
    RETURN;
  END IF;
  -- A call can resolve to a function or to a cast, and a type's name to a type or a relation.
  RETURN QUERY WITH object (class_id, object_id, name, namespace, owner, row_xmin, kinds) AS MATERIALIZED (
    SELECT tableoid, oid, proname, pronamespace, proowner, xmin, '{call}'::text[] FROM pg_proc WHERE pronamespace = ANY (path_schemas)
    UNION ALL SELECT tableoid, oid, oprname, oprnamespace, oprowner, xmin, '{operator}' FROM pg_operator WHERE oprnamespace = ANY (path_schemas)
    UNION ALL SELECT tableoid, oid, typname, typnamespace, typowner, xmin, '{call,type}' FROM pg_type WHERE typnamespace = ANY (path_schemas) AND typrelid = 0
      AND NOT EXISTS (SELECT FROM pg_type e WHERE e.oid = pg_type.typelem AND e.typrelid <> 0)
    UNION ALL SELECT tableoid, oid, relname, relnamespace, relowner, xmin, '{type}' FROM pg_class
    WHERE relnamespace = ANY (path_schemas) AND relnamespace <> 'pg_catalog'::regnamespace AND relkind NOT IN ('i', 'I'))
  SELECT u.namespace, format('%s of the role %s has the name of %s', pg_describe_object(u.class_id, u.object_id, 0), u.owner::regrole,
    min(pg_describe_object(t.class_id, t.object_id, 0))), bool_or(rowship.is_own_xmin(u.row_xmin) OR t.object_id >= 16384 AND rowship.is_own_xmin(t.row_xmin)
      OR (SELECT rowship.is_own_xmin(xmin) FROM pg_namespace WHERE oid = u.namespace))
  FROM object u JOIN object t ON t.name = u.name AND t.kinds && u.kinds AND t.owner = ANY (trusted_roles)
    -- pg_catalog is first in the path, so a relation cannot hide its types.
    AND (u.kinds <> '{type}' OR t.namespace <> 'pg_catalog'::regnamespace)
  WHERE u.namespace = ANY (shared_schemas) AND u.owner <> ALL (trusted_roles) GROUP BY u.class_id, u.object_id, u.namespace, u.owner;
END $$;

-- Describes the collisions that would keep the functions of tables that are not yet replicated from finding their names.
CREATE OR REPLACE FUNCTION rowship.find_path_obstacles(tables regclass[]) RETURNS TABLE (message text, fix text)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT format('the function %s would run without the schema %s in its search path, because %s; rename or drop that object, or give it to the table''s owner',
    f.name, c.schema_id::regnamespace, c.description), NULL
  FROM (SELECT min(oid::regprocedure::text) FROM rowship.list_table_functions(rowship.add_partitions(
      ARRAY(SELECT unnest(tables) EXCEPT SELECT relation FROM rowship.replicated_table)), false)
    WHERE coalesce(proconfig::text, '') !~ 'search_path=') f (name), rowship.list_name_collisions(tables) c
  WHERE f.name IS NOT NULL;
$$;

CREATE OR REPLACE FUNCTION rowship.refuse_name_collisions() RETURNS void
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  collision text := (SELECT description FROM rowship.list_name_collisions() WHERE is_new LIMIT 1);
BEGIN
  IF collision IS NULL THEN
    RETURN;
  ELSIF rowship.uses_shared_schemas() THEN
    RAISE duplicate_object USING
      MESSAGE = format('the statement is refused: %s, and could replace it in the functions of replicated tables', collision),
      HINT = 'Use another name, a schema outside the default search path, or the owner of the replicated tables.';
  END IF;
END $$;

CREATE OR REPLACE FUNCTION rowship.get_application_path() RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN concat_ws(', ', 'pg_catalog', (
    SELECT string_agg(s.schema_id::regnamespace::text, ', ' ORDER BY s.schema_rank, s.schema_id::regnamespace::text) FROM rowship.list_path_schemas() s
    WHERE CASE WHEN NOT s.is_shared THEN true
      WHEN EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'rowship_guard_names' AND evtenabled IN ('O', 'A'))
      THEN (SELECT rowship.uses_shared_schemas()) AND s.schema_id NOT IN (SELECT c.schema_id FROM rowship.list_name_collisions() c) END), 'pg_temp');
END $$;

CREATE OR REPLACE FUNCTION rowship.query_application_path() RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN rowship.get_application_path();
END $$;

-- A trigger's plan evaluates it once, like rowship.has_replica_triggers.
CREATE OR REPLACE FUNCTION rowship.get_planned_path() RETURNS text LANGUAGE sql IMMUTABLE
RETURN rowship.query_application_path();

REVOKE ALL ON FUNCTION rowship.query_application_path, rowship.get_planned_path FROM PUBLIC;
