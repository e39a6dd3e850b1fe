# T4: a deadlock through the order of apply's batches

**Found by** the tester of histories: an application's `UPDATE` waited for 15 s instead of 50 ms.

**Cause.** A batch wrote a row and then waited, inside the agent, for a batch that waited for the application. The lock monitor sees only
the database's waits, so it found no cycle.

**Fix.** A batch without a lock timeout waits for the batches that share its keys before it locks any row.

**Limit.** By reading, the wait for the memory of a row above 1 MiB is invisible too. It ends after 30 s.

**Test.** `BatchOrderTest`.

**Cost.** Not measured. Only a batch that has already met a lock loses parallelism.
