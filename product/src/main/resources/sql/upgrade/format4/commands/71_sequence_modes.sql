-- Moves the ranges of earlier formats, and gives a mode to the sequences that they missed.
SELECT format('SELECT rowship.set_sequence_mode(%L, %L)', sequence, mode) FROM rowship.find_pending_modes(rowship.list_root_tables())
