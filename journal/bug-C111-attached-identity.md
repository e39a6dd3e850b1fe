# C111: an attached partition with an identity blocked newer servers

**Found by** the tester of clients. `LIKE ... INCLUDING ALL` and `ATTACH PARTITION` at a head office with PostgreSQL 15 failed for good at an
office with version 17 or 18.

**Cause.** From version 17, a partition shares its parent's identity and may not bring its own.

**Fix.** After that error, the office drops the identities of the attached table and repeats the statement.

**Not built.** A refusal at the head office would also hit networks without a newer server, and free no office that is already blocked.

**Open.** The correction cannot reach inside a `DO` block or function. The case is `block_attaches_identity`.

**Test.** `MigrationReplayIT.attachesAPartitionThatHasCopiedAnIdentity`, with the second PostgreSQL version.

**Cost.** Such a script runs twice there.
