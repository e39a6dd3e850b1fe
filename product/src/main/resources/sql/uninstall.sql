-- Removes the schema rowship, once no table is replicated. The application loses no object of its own.
DO $$
DECLARE
  key record;
  sequence text;
  last_key numeric;
  dependents text;
BEGIN
  FOR key IN SELECT adrelid::regclass AS relation, attname, relowner::regrole AS owner, relnamespace::regnamespace AS namespace, relname,
      pg_get_expr(adbin, adrelid) AS expression, atttypid
    FROM pg_depend JOIN pg_attrdef d ON classid = d.tableoid AND d.oid = objid JOIN pg_class c ON c.oid = adrelid
      JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
    WHERE refclassid = 'pg_proc'::regclass AND refobjid = 'rowship.next_key'::regproc AND attinhcount = 0
      AND relnamespace::regnamespace::text NOT IN ('rowship', 'rowship_shadow')
  LOOP
    sequence := format('%s.%I', key.namespace, left(key.relname, 24) || '_' || left(md5(key.relname || '.' || key.attname), 6) || '_seq');
    last_key := NULL;
    IF key.atttypid = 'int8'::regtype THEN
      EXECUTE format('SELECT max(%I) FROM %s', key.attname, key.relation) INTO last_key;
    END IF;
    EXECUTE format('CREATE SEQUENCE %1$s START %2$s; ALTER SEQUENCE %1$s OWNER TO %3$s; ALTER SEQUENCE %1$s OWNED BY %4$s.%5$I;'
      'GRANT USAGE ON SEQUENCE %1$s TO PUBLIC; ALTER TABLE %4$s ALTER %5$I SET DEFAULT %6$s',
      sequence, CASE WHEN last_key BETWEEN 0 AND 9e18 THEN last_key + 1 ELSE rowship.next_key() END, key.owner, key.relation, key.attname,
      replace(key.expression, 'rowship.next_key()', format('nextval(%L)', sequence)));
  END LOOP;

  -- LIKE has copied these defaults to local tables.
  FOR key IN SELECT adrelid::regclass AS relation, attname, replace(pg_get_expr(adbin, adrelid), 'rowship.draw_key(', 'nextval(') AS expression
    FROM pg_depend JOIN pg_attrdef d ON classid = d.tableoid AND d.oid = objid JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
    WHERE refclassid = 'pg_proc'::regclass AND refobjid = to_regproc('rowship.draw_key')
  LOOP
    EXECUTE format('ALTER TABLE ONLY %s ALTER %I SET DEFAULT %s', key.relation, key.attname, key.expression);
  END LOOP;

  FOR sequence IN SELECT seqrelid::regclass FROM pg_sequence s WHERE rowship.has_office_range(s) LOOP
    EXECUTE format('ALTER SEQUENCE %s NO MINVALUE NO MAXVALUE START 1', sequence);
  END LOOP;

  -- The address of a trigger, rule, default or policy starts with the schema of its table. LIKE can copy a planner check.
  SELECT string_agg(DISTINCT pg_describe_object(classid, objid, objsubid), ', ') INTO dependents FROM pg_depend
  WHERE deptype = 'n' AND refobjid >= 16384 AND (pg_identify_object(refclassid, refobjid, 0)).schema = 'rowship'
    AND (pg_identify_object_as_address(classid, objid, 0)).object_names[1] !~ '^rowship(_shadow)?($|\.)'
    AND NOT (classid = 'pg_statistic_ext'::regclass AND starts_with(refobjid::regproc::text, 'rowship.refuse_'));
  IF dependents IS NOT NULL THEN
    RAISE dependent_objects_still_exist USING MESSAGE = 'these objects use the schema rowship; drop or change them first: ' || dependents;
  END IF;
END $$;

DROP PUBLICATION IF EXISTS rowship_outbox;
-- A restore that refreshes no view leaves rowship_restore. Its triggers would refuse all writes without the DDL guard.
DROP SCHEMA IF EXISTS rowship, rowship_shadow, rowship_restore CASCADE;

-- DROP OWNED would also revoke the privileges on other databases, tablespaces and parameters, which the office that a copy
-- came from still needs. So they are granted again if the role is in use elsewhere.
DO $$
DECLARE
  this_database oid := (SELECT oid FROM pg_database WHERE datname = current_database());
  role regrole;
  shared_grants text;
BEGIN
  FOR role IN SELECT oid FROM pg_roles WHERE rolname = ANY (current_setting('rowship.office_roles')::name[]) LOOP
    SELECT string_agg(statement, ';') INTO shared_grants FROM (
      SELECT format('GRANT %s ON DATABASE %I TO %s', privilege_type, datname, role) FROM pg_database, aclexplode(nullif(datacl, '{}'))
      WHERE grantee = role AND oid <> this_database
      UNION ALL
      SELECT format('GRANT %s ON TABLESPACE %I TO %s', privilege_type, spcname, role) FROM pg_tablespace, aclexplode(nullif(spcacl, '{}'))
      WHERE grantee = role
      UNION ALL
      SELECT format('GRANT %s ON PARAMETER %I TO %s', privilege_type, parname, role) FROM pg_parameter_acl, aclexplode(paracl) WHERE grantee = role
    ) g (statement);
    EXECUTE format('REASSIGN OWNED BY %1$s TO CURRENT_USER; DROP OWNED BY %1$s', role);
    EXECUTE CASE WHEN EXISTS (SELECT FROM pg_shdepend WHERE refclassid = 'pg_authid'::regclass AND refobjid = role)
      THEN coalesce(shared_grants, '') ELSE 'DROP ROLE ' || role END;
  END LOOP;
END $$;
