-- Format 2 gave no range to the sequence of an identity key or of a composite key, or to one that a migration attached.
SELECT format('SELECT rowship.assign_sequence_range(%L)', sequence)
FROM rowship.find_missing_bound_ranges(ARRAY(SELECT relation FROM rowship.replicated_table WHERE definition IS NOT NULL)) sequence
