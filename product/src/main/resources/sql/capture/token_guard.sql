-- Refuses a write without its token. For many rows, what holds for all is checked once.
DECLARE
  are_all_usable boolean;
  may_create_all boolean;
  refused_key jsonb;
  refused_holder int;
BEGIN
  IF is_bulk THEN
    are_all_usable := NOT rowship.is_retired() AND rowship.are_tokens_usable() AND NOT rowship.is_fencing();
    ${check_first_tokens}
  END IF;
  SELECT n.key_json, ${holder} INTO refused_key, refused_holder FROM ${source} WHERE ${is_refused} LIMIT 1;
  IF FOUND THEN
    PERFORM rowship.raise_token_error(${relation}, refused_key, refused_holder);
  END IF;
END;
