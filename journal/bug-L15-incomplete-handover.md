# L15: a retired office handed over too little, or too much

**Found by** the testers of operator tools and of known bugs. The last two rows are parts of W7.

| How it showed | Cause | Fix |
|---|---|---|
| A retired hub had the only copy of a restored depot's edits, and they never arrived | `LateEditSession` dropped each segment of an active office | It probes the network, and demotes what the office that made it and all reachable offices lack. While that office is unreachable, the next link asks again |
| A depot handed over nothing once a segment had expired, or after a dump without outbox entries | Its channel paused for a snapshot transfer, which the session ignored | The session requests the snapshot, and demotes its unknown rows, deletes and losers |
| `--refuse-late-edits` could not be undone | The retired office stored the refusal, and closed its own link | Only the parent decides |
| Edits were also the losers of themselves | The depot handed them over while its hub, which had them, was cut off | `DuplicateLosers` withdraws a demoted copy once the head office has applied its original |
| An edit lost to its own successor after `pg_dump --snapshot` | The outbox was truncated under the exported snapshot | An exported snapshot delays the truncation like a dump, up to 1 GiB of outbox |

**Rejected.** Waiting for the former hub would avoid the duplicates, but would leave late edits on a retired disk for as long as
that hub is down. Deleting a duplicate at each office would look like damage to anti-entropy; a replicated resolution does not, and
earlier releases understand it.

**Tests.** `HandoverIT`, and `RestoredEditsIT.keepsOutboxRowsForExportedSnapshot`.

**Cost.** A duplicate is an open conflict until its original arrives. A snapshot hands over only the net effect.

**Open.** A dump on a standby can still lack outbox entries, because the primary cannot see its snapshot. That can make a false
conflict, and no longer loses a retired office's rows. The case `dump_from_standby` shows it: one neighbor lacks the changes, and a
later one replays them.
