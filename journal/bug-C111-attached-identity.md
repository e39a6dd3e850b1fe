# C111: an attached partition with an identity blocked newer servers

**Found by** the tester of clients. `LIKE ... INCLUDING ALL` and `ATTACH PARTITION` at a head office with PostgreSQL 15 failed for good at an
office with version 17 or 18.

**Cause.** From version 17, a partition shares its parent's identity and may not bring its own.

**Fix.** After that error, the office drops the identities of the attached table and repeats the statement.

**Not built.** A refusal at the head office would also hit networks without a newer server, and free no office that is already blocked.

**In a `DO` block.** The table does not exist before the block, so `BlockCorrections` inserts the correction before each statement of the block
that can attach it. The block runs once more for each partition, up to 200. The test is `MigrationReplayIT.correctsObjectsThatABlockCreates`.

**Open.** The correction cannot reach inside a function. An event trigger could, but every DDL statement would then run code that executes
generated SQL. The case is `function_attaches_identity`.

**Test.** `MigrationReplayIT.attachesAPartitionThatHasCopiedAnIdentity`, with the second PostgreSQL version.

**Cost.** Such a script runs twice there.
