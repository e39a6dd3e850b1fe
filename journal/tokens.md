# Edit tokens

## Problem

A protected row must have at most one writer and must never get stuck, although any office can crash, be cut off or
start from an old disk without knowing it.

## Decisions

Options marked "rejected" were reasoned through, not built.

**Safety is in the row, liveness in messages.** Only a replicated change moves a token, and it is conditional on the
holder and the epoch. Requests and recalls are leases that their senders repeat, so the manager stores nothing. A grant
is a recall from the head office's own holder that names another office, so one code path does both.

**The guard is in the AFTER trigger.** BEFORE INSERT also fires for an upsert that ends as an update, does not see
generated columns and can miss a committing delete. The BEFORE trigger predicts the token, and the AFTER trigger
decides and restamps. A table without tokens gets only two more comparisons.

**Fresh tokens are recognised by a watermark.** A restored office receives its old grants again, so the arrival of a
grant proves nothing (`TRUSTS_EVERY_GRANT` in the simulation gives two writers). Rejected: a confirmation for each
row, which needs a write for each handoff and a memory of grants at the manager. Instead a suspended office asks each
partner for its change counter. A change above it was made after this incarnation started. That is one row for each
partner, and the same rule serves grants and releases.

**The agent answers local calls.** Rejected: letting the procedure return as soon as the row shows this office. That
races with a release in progress, and lets local callers starve a recall. The procedure reads the row itself only
when no agent runs or answers.

**A turn ends with a write, not after a fixed time.** A fixed turn of 200 ms would limit a hot row to 5 handoffs/s and
still be too short for a slow client. Each granted call reserves one version of the row, for at most 1 s.

**Calls for several rows pin a prefix in a global order.** Requesting one key at a time costs a round trip for each.
Pinning without a limit lets an offline holder block other rows, and a fixed limit livelocks on links that are slower
than it. So the limit starts at 1 s and doubles after each stall.

**Locked rows have a second thread.** `SKIP LOCKED` alone need never get a row that overlapping transactions keep
locked. Skipped rows wait in the lock queue, one at a time.

## Wrong at first

- A revocation raised the epoch by one. A release that a cut hub had accepted before the retirement has the same epoch
  and a higher version, so it outranked the head office's later writes. The step is now 1,000,000. For the same reason
  a retired office stays the first holder of its unused keys until the manager revokes them.
- A transfer of a row that a unique collision had evicted was a delete.
- The applier's fast insert locks no tombstone entry, so it could race with the creation of a first token. Tables with
  a `token_condition` and adopted rows now insert on the slow path. Found by reading; no test reproduces it.
- The request table shared the connection with the 10 ms lock timeout, so a vacuum could have failed the session.
- A holder kept an obeyed recall for its whole lease. `pg_stat_statements` showed the head office reading 485 rows a
  step for 112 clients. It also showed 0.9 ms a key for validation, whose SQL function planned its query in each call.
  Both are changed. The machine was too noisy to measure what either gains.

## Measurements

All are single runs on 32 cores that other test clusters shared. No increment was repeated, lost or refused.

| Offices | Clients each | Keys a call | Skew | Load average | Handoffs/s | Uncontended p50 / p99 |
|---|---|---|---|---|---|---|
| 7, before the last item above | 8 | 1 | 3 | about 40 | 208 | 49 / 82 ms |
| 7, the same, with statement tracking | 16 | 1 | 3 | 93 | 258 | 90 / 137 ms |
| 40 | 10 | 1 | 2 | 149 | 163 | 135 / 222 ms |
| 40 | 4 | 5 | 2 | 197 | 635 | 113 / 214 ms |
| 40 | 2 | 40 | 2 | 217 | 551 | 175 / 255 ms |

The goal of 2,000 handoffs/s was missed, and these runs cannot separate the product's limit from the machine's.
Each handoff is three changes that all 40 offices apply, and a waiting call polled 13 to 21 times. Next: measure on an
idle machine, replace the polling with a lock wait, and read only the keys that changed in each step.

The simulation passed 20,000 random schedules, and it fails for each of six defects. It models the SQL guard, which
only the real-process tests run.
