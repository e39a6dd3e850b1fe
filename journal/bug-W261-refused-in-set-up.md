# W261: three valid inputs failed, unlike in 0.2.0

Found by the tester of clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An identity's sequence got a range despite `rowship: local` | Its replacement lacked the comment | It keeps the comment | `SequenceRangeIT` |
| The fix script could not add a key under `FORCE ROW LEVEL SECURITY` | The policies hid rows from the query that computes the keys | The script turns it off meanwhile | `FixScriptIT` |
| All DDL failed for a role that may not read `pg_roles` | An event trigger read it as the caller | Only the guard's role reads it | `FixScriptIT` |

**Cost.** None is expected; it was not measured.
