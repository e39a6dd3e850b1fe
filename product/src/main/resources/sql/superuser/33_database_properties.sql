-- Without it: a restored dump lacks the database's owner, privileges and settings, so migrations can fail
-- pg_dump omits these without --create, so this table carries them. The agent's role must not be able to write it.
DROP FUNCTION IF EXISTS rowship.synchronize_database_properties();
DO $$
BEGIN
  IF EXISTS (SELECT FROM pg_catalog.pg_class c JOIN pg_catalog.pg_roles r ON r.oid = c.relowner
      WHERE c.oid = pg_catalog.to_regclass('rowship.database_property') AND NOT r.rolsuper) THEN
    DROP TABLE rowship.database_property;
  END IF;
END $$;
CREATE TABLE IF NOT EXISTS rowship.database_property (
  database_id text NOT NULL,
  kind text NOT NULL CHECK (kind IN ('owner', 'privilege', 'setting')),
  -- Null for all roles.
  role_name name,
  name text,
  value text
);

-- Records the properties. In another database than the recorded one, it first adds those that are missing.
CREATE FUNCTION rowship.synchronize_database_properties() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $rowship$
DECLARE
  this_oid oid := (SELECT oid FROM pg_database WHERE datname = current_database());
  this_id text := concat((pg_control_system()).system_identifier, '/', this_oid);
  properties rowship.database_property[];
  command text;
BEGIN
  FOREACH command IN ARRAY ARRAY(
    SELECT CASE kind
      WHEN 'owner' THEN format('ALTER DATABASE %I OWNER TO %I', datname, role_name)
      WHEN 'privilege' THEN format('GRANT CREATE ON DATABASE %I TO %s', datname, coalesce(quote_ident(role_name), 'PUBLIC'))
      -- A literal in SET would make a search path one schema's name.
      ELSE format('SELECT pg_catalog.set_config(%1$L, %2$L, true); ALTER %3$s DATABASE %4$I SET %1$I FROM CURRENT; SET LOCAL search_path = pg_catalog, pg_temp',
        name, value, 'ROLE ' || quote_ident(role_name) || ' IN', datname) END
    FROM rowship.database_property p LEFT JOIN pg_roles r ON r.rolname = role_name, pg_database d JOIN pg_roles o ON o.oid = datdba
    WHERE d.oid = this_oid AND database_id <> this_id AND (role_name IS NULL OR r.oid IS NOT NULL) AND (kind <> 'owner' OR o.rolsuper)
      AND NOT EXISTS (SELECT FROM pg_db_role_setting, unnest(setconfig) entry
        WHERE setdatabase = this_oid AND setrole = coalesce(r.oid, 0) AND split_part(entry, '=', 1) = p.name)
    ORDER BY kind
  ) LOOP
    EXECUTE command;
  END LOOP;
  properties := ARRAY(
    SELECT (this_id, kind, rolname, name, value)::rowship.database_property FROM (
      SELECT 'owner', datdba, NULL, NULL FROM pg_database WHERE oid = this_oid
      UNION
      SELECT 'privilege', grantee, NULL, NULL FROM pg_database, aclexplode(nullif(datacl, '{}'))
      WHERE oid = this_oid AND privilege_type = 'CREATE' AND grantee <> datdba
      UNION
      SELECT 'setting', setrole, part[1], part[2] FROM pg_db_role_setting, unnest(setconfig) entry, regexp_match(entry, '^([^=]*)=(.*)') part
      WHERE setdatabase = this_oid AND lower(part[1]) IN ('search_path', 'timezone', 'datestyle')
    ) p (kind, role_oid, name, value) LEFT JOIN pg_roles r ON r.oid = role_oid ORDER BY 1);
  IF properties <> ARRAY(SELECT p FROM rowship.database_property p ORDER BY 1) THEN
    DELETE FROM rowship.database_property;
    INSERT INTO rowship.database_property SELECT * FROM unnest(properties);
  END IF;
END $rowship$;
REVOKE ALL ON FUNCTION rowship.synchronize_database_properties() FROM PUBLIC;
GRANT EXECUTE ON FUNCTION rowship.synchronize_database_properties() TO ${agent};
-- A publication FOR ALL TABLES refuses the DELETE without a replica identity.
ALTER TABLE rowship.database_property REPLICA IDENTITY FULL;
SELECT rowship.synchronize_database_properties();
