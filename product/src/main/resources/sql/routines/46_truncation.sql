-- For values that the console shows, which must fit the agent's memory.
CREATE OR REPLACE FUNCTION rowship.truncate_text(value text, max_length int) RETURNS text
LANGUAGE sql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT CASE WHEN length(value) > max_length THEN left(value, max_length) || '... (' || length(value)::text || ' characters)' ELSE value END
$$;
