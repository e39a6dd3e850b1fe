# X230: integration tests acted before their preconditions held

**Found by** a developer who read the tests from A to L that are new since 0.2.0, and ran them on a private build that sleeps for up to 1.2 s before
random SQL statements. The first three races and [W231](bug-W231-verify-cached-topology.md) failed there. The others were found by reading.

| Test | Race | Fix |
|---|---|---|
| `ConsoleIT.resolvesConcurrentEdits` | An older transaction was open at the conflicts' detection, so the bulk resolution left all 50 rows for review, as it may | It waits until the xmin has passed the winners |
| `ExchangeIsolationIT.waitsForLongReportUntilEditsStop` | It expected under 40,000 merged rows, which include the losers of earlier tests. A run without sleeps had 39,799 | The range starts at the exact row count, and follows the number of losers |
| `InternalWriteIT.evictionKeepsLocalRowsAndTriggerWithInsertsSeesBothSteps` | The head office deleted all rows before the evicted one had returned there | It waits for convergence first |
| `AddedRowTokensIT.firstTokenWaitsForTheTransactionThatAppliesTheRow` | After 1 s, the blocked apply transaction holds its locks only during short attempts | The blocking constraint turns off the lock timeout |
| `InternalWriteIT`, `DamagedChunkIT` | A test's last changes were in transit when the next one began | They wait for convergence first |
| `InternalWriteIT.replicaTriggerCannotTruncateAReplicatedTable` | That of [X161](bug-X161-first-logged-cause.md) | It reads `status` |
| Tests that dump a schema or kill an agent just after a first copy | Its policies, planner checks and shadow tables are dropped later | `TestCluster.start` and `SchemaDump` wait for that |
| `ConsolePreviewIT.saysThatAKeyHasNoRow` | A list above the button could load during the click | It waits for that list |
| The cases of `known_issues` | `status --json` has no `problems` while the agent is unavailable, which raised a `KeyError` | It is a failed assertion |

**Cost.** The product is unchanged.
