# X3: the documents contradicted each other

**Found by** the tester who listed the promises of 0.2.0, in 34 places.

**Cause.** An exception was written on the page of its feature, and not on the pages that state the rule.

**Fix.** Where the behavior is right, the page that misdescribed it was corrected. Where the product falls short, the promise stays and the
README lists a known issue. Items marked *run* were checked on two offices, and the others by reading.

| Item | Subject | Result |
|---|---|---|
| 1 | Commit order after a lost slot | The product falls short. W9's fix joins transactions of unknown order, and its row now has the remaining swaps |
| 2 | Whole transactions | A set-aside and a repair handle single rows by design, as the README now says. Delivery in parts after a restore is in W9 |
| 3 | What can be lost | The product falls short. L20's fix narrowed the loss, and its row has the rest |
| 4 | Delivery to every office | A retired office is no member. Changes that precede the arrival of `table remove` are a shortfall, now in L22 |
| 5 | The 2 minutes | The promise is unchanged, and the limits name the CPU bound. The waits of 5 minutes and a day need an unreachable office. The wait for an operator is the new issue C80 (*run*) |
| 6 | The same conflicts | Only an office that saw a superseded loser logs it, and each logs its successor. Unreported orphans involve local tables or predate replication |
| 7, 8 | False conflicts, deadlock victims | They belong to the correction of the fault tests, X2 |
| 9 | Column types | The guide names `oid` |
| 10 | Constraints at one office | Allowed, and `verify` reports the difference (*run*) |
| 11 | Who may replicate | The security page names the handover of a retired office |
| 12 | Erasure | Both pages were wrong: resolved collisions expire, and only an accepted orphan stays (*run*) |
| 13 | Keeping segments | The changelog names both limits |
| 14 | Internal objects | The runbook finds the slot in `pg_replication_slots` (*run*, without the drop) |
| 15 | Durable state | The architecture names the directory |
| 16 | One transaction for each migration | The schema page names constraints that follow a snapshot |
| 17 | Table locks by apply | The locks page names the exchange of a large transaction |
| 18 | Shipping during a merge | Only apply waits. The locks page was wrong |
| 19 | Who delays a migration | The lock of `verify` does, for at most its scan |
| 20 | Connections | The figures were for different things: replay, loading and locking. Each page says which |
| 21 | Backfill rank | An update outranks one offline edit, but not two (*run*) |
| 22 | SQLSTATE of a resolved conflict | `55000` from `resolve_conflict`, `40001` from `merge_conflict` (*run*) |
| 23 | Second writers | The token limits list memory snapshots, clones and vouching. The first two are in L19 |
| 24 | End of suspension | The README mentions the further offices |
| 25 | Loading beside live tables | The changelog names the condition. Waiting writers are in T4 |
| 26 | Empty tables | The changelog links to the exceptions, which W4's fix has narrowed |
| 27 | `lastval()` | W12's fix returns the key. A superuser whose session drew none gets a meaningless number instead of an error (*run*) |
| 28 | Which copy halts | The one that a neighbor detects, and under 0.1.0 the office |
| 29 | Retired holders | An office refuses writes once it knows of its retirement (L19). L15's fix completed the handover |
| 30 | Unique keys | The product falls short, and the reference links to L8 |
| 31 | A database that is down | It is critical if its agent can report it |
| 32 | Delay by other transactions | The architecture names the commit that waits for a standby |
| 33 | Catch-up of 12 million rows | The README gives the slower runs too |
| 34 | Password on the command line | `uninstall` takes `ROWSHIP_DATABASE` |

**Open: C80.** A saved row that another office's constraint refuses waits for `conflict set-aside`. Setting it aside automatically was not
built: it would take valid rows out of every office's table whenever one office has a wrong constraint or trigger.

**Tests.** Only text changed. C80 has the case `offline_row_violates_migration`.
