-- Gives a range to each declared sequence of a local table, which earlier formats ignored.
SELECT format('SELECT rowship.set_sequence_mode(%L, %L)', sequence, mode) FROM rowship.find_pending_modes(rowship.list_root_tables())
WHERE rowship.is_declared_ranged(sequence)
