# L8: keys repeated after a restore

Found by the testers of the network and of operator tools.

## A counter that is ahead of the clock

Only the clock kept a restored counter above its earlier keys. A 16-digit natural key in another table, or one call under a wrong
clock, put the counter ahead of it. It then counted by 1, and a restore repeated it exactly.

Now the first call of each incarnation in that state jumps by the time since the last jump. A later restore of the same backup
jumps further than an earlier one can have counted. If the recorded time is in the future, the jump is the clock modulo 19 hours,
and two runs of n keys overlap with a probability of n in 2^36. Sequences with an office range jump in the same way.

A stored offset to the clock fails if the backup precedes the first call after the clock's correction. A random jump at each start
would use up the keys in a crash loop.

## A counter that follows a natural key

After a restore, `KeyCounter` raises each counter to the highest stored key of its range, plus a margin. If that key is the application's own and above
the clock, each restore of a backup from before the raise continued from the same value (L390). The keys in between were repeated until
their rows came back, and always if they were in an internal table or a later column, which `KeyCounter` does not probe. The ranged sequences had the same fault.

The margin now has a random part, as large as the jump after a clock has gone back: below 2^36 for `next_key()`, and 2^33 for a sequence. Two runs of n keys overlap with a
probability of about 2n in that bound. A crash loop uses up no keys, because a counter is raised only while it is not above the stored key.

`RestoredKeysIT.countersThatFollowANaturalKeyGiveNewKeysAfterEachRestore` found duplicates in both ranges without the fix.

## `nextval` before the agent has started

Only the agent advanced the sequences with a range. `nextval` cannot be intercepted, so the stamp trigger checks the inserted key.
If the database lacks its replication slot, as a base backup, a dump and a promoted standby do, a key below the clock advances
the sequences and fails with `40001`. Otherwise the check is a constant in the plan.

Refusing after every database start would also cover file copies. It would fail valid inserts after each plain restart, because
applications keep reserved blocks of keys across it.

## Text keys and unique columns

The tester of operator tools found that the check covered only `bigint` columns of the primary key. A default such as
`'INV-' || nextval(...)`, or a unique number, still repeated after the restore of a dump. The check now covers each `bigint` and text
column of a unique index, also in an `UPDATE` that changes it. Of a text, it reads the trailing digits.
`SequenceRangeIT.restoredSequenceGivesNoSavedTextKeyOrUniqueNumber` shows it.

## A file copy

A restored file copy has its slot. But no copy can preserve the status change time of a file, so the agent records that of `PG_VERSION`,
and another time counts like a missing slot. A `chown` or `chmod` imitates it, and costs `40001` errors until the agent has seen it.
`SequenceRangeIT.sequenceInAFileCopyGivesNoSavedKeyBeforeTheAgentStarts` shows the fix, and that a plain restart refuses nothing.

## Still open

- A restored snapshot of the disk equals, bit for bit, the disk after a crash. Its sequences repeat until the agent starts. So do keys
  that were drawn before the agent's start and are inserted after it.
- The tester of fixes showed that `rsync` into the old directory leaves `PG_VERSION` untouched, so that restore is not recognized
  either. No fix was tried. The case `disk_snapshot_repeats_sequence` restores in this way.
- If the clock is set back with the disk, nothing in the office differs from its earlier run.

In both, the rows meet as a logged conflict.

**Tests.** `SequenceRangeIT.restoredSequenceGivesNoSavedKeyBeforeTheAgentStarts` and `countersAheadOfTheClockGiveNewKeysAfterEachRestore`.

**Cost.** One constant condition in the stamp trigger of a table with a unique `bigint` or text column.
