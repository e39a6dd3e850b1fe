# W52: a migration's `INCREMENT BY 50` took effect one call late

**Found by** the tester of clients. A pooled optimizer, such as Hibernate's, would then use 49 earlier keys again.

**Cause.** `RangedSequences` restarted the sequence at its next value, which it computed with the old increment.

**Fix.** It restores `last_value` and `is_called`.

**Test.** `MigrationReplayIT.appliesANewIncrementToTheNextKey`. There is no cost.
