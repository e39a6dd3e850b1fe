# C32: the upgrade never ended beside overlapping transactions

**Found by** the testers of the core and of operator tools, before the release. The office replicated nothing meanwhile.

| Applications | Cause | Fix |
|---|---|---|
| Call `wait_until_reached` | The call locks `confirmed_receipt` and `office` until the agent confirms it, and the upgrade needed both exclusively | New receipts have their own table. Triggers of internal tables are replaced under `SHARE ROW EXCLUSIVE` |
| The same | The lock timeout grew only if no old transaction had any lock | Such calls do not count |
| Overlap for 2 s, and call `nextval`, write a table with a unique index or read `rowship.conflict` | Transactions with several locks wait at most 800 ms, so that no application is a deadlock victim | Each sequence, side table and trigger has its own transaction, with up to 5 s. The shared transaction first waits for the view alone |
| Overlap for 2 s, at release 0.1.0 | The same limit, for the outbox and for `rowship.tombstone` | Those locks come first, with up to 5 s |

Each step began again at 400 ms, which took 10 s for each table. The steps now share their timeout.

**Test.** `BusyUpgradeIT`. Its first run with the testers' suggested fixes still failed, and showed the other causes.

**Cost.** Writers can wait for up to 5 s at more steps.
