# A truncation of the outbox under a dump that the primary cannot see (L15)

## Problem

`TRUNCATE` ignores snapshots. A dump whose snapshot precedes a change's capture, and whose lock follows the truncation, has the change in its table
and nowhere else. Its base is lost, so an earlier version of the row came back as a false conflict. The agent [looked for dumps](outbox-recovery.md),
but cannot see a standby that is disconnected or replays an archive, and gave up at 1 GiB.

## Options

All but the last were judged by reading.

| Option | Verdict |
|---|---|
| Only delete and vacuum | Safe, but each outbox row costs more WAL, which the slot decodes, and a long snapshot frees nothing |
| Repair after the restore | The bases are gone, and a row's earlier version from the same origin can be a true loser |
| Rename a guard table at each truncation, so that an older dump fails | Complete, but a harmless dump that starts in the last milliseconds before the commit fails too, every 5 s under load |
| Truncate only once no older snapshot remains | Complete, but a long report lets the outbox grow without bound |
| The last one, and from 32 MiB the one before it | Chosen |

The proof is that of the table exchange: VACUUM finds an updated row all-visible. That VACUUM is in the WAL, so a standby ends its older snapshots before
it replays the truncation, whether or not the primary knew of it. The search for dumps no longer protects data. It only keeps a dump from failing.

**A trap.** The sweep deletes captured rows, and a table without visible rows passes any test of its rows. An old snapshot still sees them. So the proof
must also cover what the last sweep has deleted. This was found by reading.

## Cost

Writers run the same code. An outbox table is truncated one pass of 5 s later, and each such pass updates and vacuums one row. Under a long snapshot the
outbox reaches 32 MiB instead of a few, and then a dump that starts between the last search and the commit fails. Neither was timed.

**Test.** `DisconnectedStandbyDumpIT`. With the proof and the rename removed, both of its dumps succeeded.
