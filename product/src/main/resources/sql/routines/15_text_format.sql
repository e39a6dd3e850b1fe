CREATE OR REPLACE FUNCTION rowship.format_in_utc(value anyelement) RETURNS text
LANGUAGE sql STABLE PARALLEL SAFE SET TimeZone = 'UTC' AS 'SELECT pg_catalog.concat(value)';
GRANT EXECUTE ON FUNCTION rowship.format_in_utc TO PUBLIC;

CREATE OR REPLACE FUNCTION rowship.convert_to_jsonb_in_utc(value anyelement) RETURNS jsonb
LANGUAGE plpgsql STABLE SET TimeZone = 'UTC' AS $$
BEGIN
  RETURN pg_catalog.to_jsonb(value);
END $$;
