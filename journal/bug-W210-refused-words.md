# W210: three checks refused harmless migrations that 0.2.0 accepts

**Found by** the tester of clients.

| Refused | Cause | Fix |
|---|---|---|
| A function or comment with `REFRESH MATERIALIZED VIEW CONCURRENTLY` | The check searched every literal | It searches statements and `DO` blocks. A refresh inside a called function shows by its lock |
| `CREATE TABLE AS ... WITH NO DATA` | It counted as a read of rows | That form is exempt |
| A constant time beside `CHECK (due IN ('today'))`, or a JSON default with `"today"` and a time | Each literal counted as a possible date | `CHECK` expressions and constants of string or JSON types are skipped |

**Tests.** `MigrationReplayIT.acceptsRefusedWordsWhereTheyHaveNoEffect`, and two more rows of `refusesScript`.

**Cost.** The head office accepts a concurrent refresh in a function's branch that it does not take. An office that takes that branch
retries the migration until its view is populated.

The first version took the `EXCLUSIVE` lock on a view for proof of a concurrent refresh, and so refused every refresh, which
`FirstCopyMigrationIT` showed. A refusal now needs both that lock and the words in the script or a function that it names.

**Open.** The tester of that change showed that the text search misses a trigger's refresh, and also counts comments and uncalled functions beside a plain refresh.
