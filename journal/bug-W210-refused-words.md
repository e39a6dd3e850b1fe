# W210: three checks refused harmless migrations that 0.2.0 accepts

**Found by** the tester of clients.

| Refused | Cause | Fix |
|---|---|---|
| A function or comment with `REFRESH MATERIALIZED VIEW CONCURRENTLY` | The check searched every literal | It reads the locks, as described below |
| `CREATE TABLE AS ... WITH NO DATA` | It counted as a read of rows | That form is exempt |
| A constant time beside `CHECK (due IN ('today'))`, or a JSON default with `"today"` and a time | Each literal counted as a possible date | `CHECK` expressions and constants of string or JSON types are skipped |

**Tests.** `MigrationReplayIT.acceptsRefusedWordsWhereTheyHaveNoEffect`, and two more rows of `refusesScript`.

## Concurrent refreshes

Two earlier versions failed. The first took the `EXCLUSIVE` lock on a view for proof of a concurrent refresh, and so refused every refresh.
The second also needed the words in the script. Its tester showed that it missed a trigger's refresh, and counted comments and uncalled functions.

**Fix.** Only a concurrent refresh changes a view by DML, so the head office refuses a script that leaves a `ROW EXCLUSIVE` lock on one, and
searches no text. An office that reaches such a refresh of an unpopulated view, in a branch that the head office did not take or in a
migration of 0.2.0, populates the view and repeats the script.

**Tests.** `MigrationReplayIT.acceptsAPlainRefreshBesideAnUncalledConcurrentOne`, `populatesAViewThatATriggerRefreshesConcurrently`, and a row of `refusesScript`.

**Cost.** One more savepoint for each script. The error does not name the view, so that office populates each unpopulated view with a unique
index whose name occurs in the script or its functions.

**Open.** The tester of this fix showed that the view's unpopulated sources are not populated, so that office stays blocked until they are refreshed.
The recursion of `FILLED_VIEWS` could find them. The case is `refresh_of_nested_view`.
