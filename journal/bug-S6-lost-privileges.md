# S6: a first copy, `join` or the fix script lost row security or a privilege

Found by the testers of access control and of snapshots.

| How it showed | Cause | Fix |
|---|---|---|
| Row security that was enabled between `join` and the first copy was off afterwards | `FirstCopyGuard` restores the flags that it recorded at `join` | The DDL guard refuses the statement, and names the remedy |
| A reader saw other tenants' rows at a joined office | `PgDump` omitted a restrictive policy with the unreadable table that it used, and any policy named `rowship_...` | A policy of that name that admits no row takes its place, and `join` says so. Only Rowship's two policies are omitted by name |
| A membership `WITH INHERIT FALSE, SET FALSE` gave all privileges | The options were not copied | They are copied. PostgreSQL 15 omits such a membership, with a notice |
| A materialized view had rows that its owner may not read | The fix script populated and indexed it as the superuser | It is created empty, gets its owner, and is then indexed and refreshed. Column privileges now follow the `REVOKE` that removed them |

Recording the statement would have been better than refusing it. But the guard has both flags on, so `ENABLE` and `FORCE` change
nothing in the catalog, and an event trigger does not get the subcommands. Only the text shows them, and a wrong guess from
text is safe only if it refuses. The check reads the call stack too, so it covers `DO` and `EXECUTE`.

`JoinPrivilegesIT` has a test for each row. The cost is the refusal; replication is not affected.
