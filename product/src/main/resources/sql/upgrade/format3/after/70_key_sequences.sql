-- Format 2 gave no range to the sequence of an identity key or of a composite key, or to one that a migration attached.
SELECT rowship.assign_bound_ranges(ARRAY(SELECT relation FROM rowship.replicated_table WHERE definition IS NOT NULL));
