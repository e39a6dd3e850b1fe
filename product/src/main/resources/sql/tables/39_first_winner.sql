-- The change ID of the row's winner when this office logged the loser. Null in an entry from format 3 or earlier.
-- is_first_winner_local is true if the running incarnation had saved that winner, which it did without knowing the loser.
ALTER TABLE rowship.conflict_entry ADD first_winner_origin bigint, ADD first_winner_counter bigint, ADD is_first_winner_local boolean,
  DROP detection_xmin, DROP detection_server_start;
