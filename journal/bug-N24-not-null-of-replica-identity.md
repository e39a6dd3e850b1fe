# N24: `conflict set-aside` failed for a null in a replica identity

**Found by** the tester of clients. The row blocked both directions, and the advised command exited with `column "code" is in index used as replica identity`.

**Cause.** `find_check_relaxation` returned `DROP NOT NULL`, which PostgreSQL refuses for an identity column and for a column of the replica identity or the primary key.

**Fix.** It returns no statement for those, so the row counts as rejected, and `conflict set-aside` ends the wait.

**Open.** The row still waits for the operator, as in J7. Storing it would need another replica identity meanwhile, which changes what the table's subscribers get. That was not tried.

**Test.** `MigrationEvictionIT.setsAsideANullOfAColumnThatBecomesTheReplicaIdentity`.
