-- Without it: a refused DETACH PARTITION, CREATE UNIQUE INDEX or DROP INDEX with CONCURRENTLY takes effect in part

-- These commands commit in steps, so they must be refused before they start. PostgreSQL does not yet tell an
-- event trigger their objects then. But each is a top-level statement, so its text is current_query().

-- Returns the start of a statement, with one space for each comment. No string literal precedes the names in it.
CREATE OR REPLACE FUNCTION rowship.strip_comments(rest text) RETURNS text
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  result text := '';
  depth int := 0;
  token text;
BEGIN
  WHILE rest <> '' AND length(result) < 2000 LOOP
    token := substring(rest FROM CASE WHEN depth = 0 THEN $r$^(?:"[^"]*"|--[^\n\r]*|/\*|[ \t\n\r\f]+|\w+|.)$r$ ELSE $r$^(?:/\*|\*/|[^/*]+|.)$r$ END);
    rest := substr(rest, length(token) + 1);
    result := CASE WHEN depth > 0 OR token ~ $r$^(/\*|--|[ \t\n\r\f;])$r$ THEN rtrim(result) || ' ' ELSE result || token END;
    depth := depth + (token = '/*')::int - (token = '*/')::int;
  END LOOP;
  RETURN ltrim(result);
END $$;

CREATE OR REPLACE FUNCTION rowship.check_concurrent_ddl(query text, schemas name[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
DECLARE
  command text := rowship.strip_comments(query);
  identifier constant text := $r$(?:(?:U&)?(?:"[^"]*")+(?: ?UESCAPE ?'.')?|[^ ".()*]+)$r$;
  name_pattern constant text := format($r$(%1$s(?: ?\. ?%1$s)*)$r$, identifier);
  target_name text := coalesce(
    substring(command FROM $r$(?i)^ALTER TABLE(?:"[^"]*"|[^"'])*\mDETACH PARTITION ?$r$ || name_pattern || ' ?CONCURRENTLY'),
    substring(command FROM '(?i)^CREATE UNIQUE INDEX CONCURRENTLY(?: IF NOT EXISTS)? ?' || identifier || $r$? ?\mON\M(?: ONLY\M)? ?\(? ?$r$ || name_pattern),
    substring(command FROM $r$(?i)^DROP INDEX CONCURRENTLY(?: IF EXISTS\M)? ?$r$ || name_pattern));
  parts name[];
  target regclass;
BEGIN
  IF target_name ~* '(^|[ .])U&"' THEN
    RAISE feature_not_supported USING MESSAGE = format('the DDL guard cannot check the name %s; write it without U&', target_name);
  END IF;
  parts := parse_ident(target_name);
  SELECT CASE WHEN i.indisunique AND i.indisvalid THEN i.indrelid ELSE c.oid END INTO target
  FROM unnest(CASE WHEN cardinality(parts) > 1 THEN ARRAY[parts[cardinality(parts) - 1]] ELSE schemas END) WITH ORDINALITY s (name, position)
    JOIN pg_namespace n ON n.nspname = s.name
    JOIN pg_class c ON c.relnamespace = n.oid AND c.relname = parts[cardinality(parts)]
    LEFT JOIN pg_index i ON i.indexrelid = c.oid
  ORDER BY s.position LIMIT 1;
  SELECT t.relation INTO target FROM rowship.replicated_table t WHERE t.relation IN (target, pg_partition_root(target));
  IF FOUND THEN
    PERFORM rowship.refuse_ddl(format('the statement would change the %s of the replicated table %s',
      CASE WHEN command ~* '^ALTER' THEN 'partitions' ELSE 'unique or exclusion constraints' END, target));
  END IF;
  RAISE SQLSTATE 'RS999';
EXCEPTION WHEN SQLSTATE 'RS999' THEN
END $$;

-- It has no search_path of its own, because the statement's names depend on the caller's.
CREATE OR REPLACE FUNCTION rowship.guard_concurrent_ddl() RETURNS event_trigger LANGUAGE plpgsql AS $$
BEGIN
  IF pg_catalog.texticregexeq(pg_catalog.current_query() COLLATE pg_catalog."C", 'concurrently') THEN
    PERFORM rowship.check_concurrent_ddl(pg_catalog.current_query() COLLATE pg_catalog."C", pg_catalog.current_schemas(true));
  END IF;
END $$;

ALTER FUNCTION rowship.strip_comments OWNER TO ${guard};
ALTER FUNCTION rowship.check_concurrent_ddl OWNER TO ${guard};
ALTER FUNCTION rowship.guard_concurrent_ddl OWNER TO ${guard};
GRANT EXECUTE ON FUNCTION rowship.check_concurrent_ddl TO PUBLIC;
DROP EVENT TRIGGER IF EXISTS rowship_guard_concurrent_ddl;
CREATE EVENT TRIGGER rowship_guard_concurrent_ddl ON ddl_command_start
  WHEN TAG IN ('ALTER TABLE', 'CREATE INDEX', 'DROP INDEX') EXECUTE FUNCTION rowship.guard_concurrent_ddl();
