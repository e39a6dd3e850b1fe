# Q5: `setval` survived a dry run, or acted only at the head office

**Found by** the design reviewer and the tester of applications.

**Cause.** PostgreSQL rolls back neither `setval` nor its lock. Only ranged sequences were protected, and a block's write was recognized only by a new lock.

**Fix.** `LocalSequences` restarts the other sequences at their current values, which gives them new files that a rollback discards. It does so at each
office if the script or a function that it names has `setval`, and in each dry run that has more than DDL. A block's access to a sequence is counted by
`pg_stat_get_xact_blocks_fetched`.

Counting the ranged sequences too replaced their specific refusal by a general one in two tests, so they are exempt.

The fix of Q4 made a script run twice more often, and a tester of the fixes found seed rows with other IDs at the head office. Any repeated attempt, at any office,
had that effect. So the sequences that a query names, also by their local table, are always restarted.

That tester also found that a sequence whose owner lacks `UPDATE` failed each such script, so those are skipped.

**Test.** `ScriptEffectsIT.keepsALocalSequenceInADryRun`, `setsALocalSequenceAtEachOffice`, `givesSeedRowsTheSameKeysAfterARepeatedAttempt` and `refusesScript`.

**Cost.** Such a migration blocks `nextval` on all local sequences while it runs.

**Open.** The protection still depends on the text, so it misses a `setval` or `nextval` in a
local table's existing trigger, or one whose name is computed, except in a dry run. A block that restarts a sequence passes a dry run, and is then refused. So is
one that reads `pg_sequences` after an insert has used that sequence.
