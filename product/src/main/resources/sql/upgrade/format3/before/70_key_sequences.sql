-- Their signatures change.
DROP FUNCTION IF EXISTS rowship.get_key_sequences(regclass[]), rowship.find_sequence_obstacles(regclass[]);
