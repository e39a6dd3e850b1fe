-- Returns the image of a requested key, unless no insert could create that key. is_complete means that no column is null.
CREATE OR REPLACE FUNCTION rowship.check_token_key(image bytea, is_complete boolean, relation regclass) RETURNS bytea
LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF NOT is_complete THEN
    RAISE invalid_parameter_value USING MESSAGE = format('a key of %s must have a value for each primary key column: %s',
      relation, array_to_string(rowship.get_key_columns(relation), ', '));
  ELSIF length(image) > 2500 THEN
    RAISE program_limit_exceeded USING MESSAGE = format('a key of %s has more than 2500 bytes', relation);
  END IF;
  RETURN image;
END $$;
REVOKE ALL ON FUNCTION rowship.check_token_key FROM PUBLIC;
