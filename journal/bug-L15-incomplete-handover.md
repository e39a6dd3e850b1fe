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

**Dumps on a standby.** The primary cannot see a standby's snapshots, and truncated the outbox under them unless the standby sent
`hot_standby_feedback`. The dump then lacked outbox entries, which made false conflicts. Now any standby that reports a replay position prevents
the truncation, up to 1 GiB of outbox. `StandbyDumpIT.doesNotTruncateOutboxBesideStandbyWithoutFeedback` shows it. The cost is that such a
primary empties its outbox by deletes and vacuums; its effect on throughput was not measured.

**Open.** The primary does not know of a standby that is disconnected or replays an archive. The case `dump_from_standby` shows it: one neighbor
lacks the changes, and a later one replays them. Never truncating would put the cost on every office.

Release 0.4.0 [makes such a dump fail](outbox-truncation.md).
