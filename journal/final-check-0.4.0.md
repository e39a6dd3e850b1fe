# Final check of 0.4.0

The reviewer wrote none of the product. The machine had 32 cores and mostly a load average of 120 to 330, so the rates were low, and most token
requests timed out. These runs say nothing about speed.

## New features, from the manual

Ten scenarios used `partition expire`, lists of writers, concurrent indexes, a first copy as a file and bulk invitations. They had offline offices, restores,
rebuilds, snapshots, a partial depot, a promotion, a retirement, later migrations and bad input.

One found a bug. An index on a subpartition was still queued when that partition's parent expired. The build then failed for good, and `wait` never
succeeded. Commit 89271486 fixed it, and the scenario then passed.

Networks of formats 1, 2 and 3 opened whole, with conflicts, tokens, and edits in the log and the outbox. Beside an office with 0.3.0, an expiry and a
list of writers were refused, and a concurrent index reached it.

## Histories

Each run had an expiring table, a one-way table, concurrent indexes and a partial depot.

| Seed | Commit | Offices | Also | Commits | Fault events | Result |
|---|---|---|---|---|---|---|
| 91003 | 8d2202e6 | 5 | Thin links, PostgreSQL 15 and 18 | 5,016 | 30 | No violation |
| 91004 | 185e0192 | 7 | An upgrade from 0.3.0, failovers, a promotion, a retirement | 36,201 | 44 | `merged` was violated for 16 edits; see below |
| 91006 | 3fa12766 | 5 | Thin links, a promotion behind an unshipped migration, a retirement | 5,316 | 18 | No violation |
| 91007 | 826d5ffa | 5 | An upgrade from 0.3.0, failovers, a promotion | | 30 | Stalled, and stopped unchecked |

- **Seed 91007 (C401, open).** The head office was destroyed, one hub restored and the other wiped, so changes that preceded an expiry survived at no full office.
  `MigrationService.awaitEarlierChanges` restarts its timeout while the uplink is down, so the first hub kept waiting, and the promotion waited for that hub. It was observed for
  6 minutes. Counting all neighbors as sources while an office is its own root would probably fix it.
- **Seed 91004.** The 16 edits were open losers of the retired depot, which the [manual](../docs/merging.md#what-stays-open) excludes from merging. So the
  checker is stricter than the manual there, and nothing was lost. The run's checks of late edits and of the three features did not run: `kept_edits.py`
  updates a column `extra`, which the expiring table lacks. The later runs used a copy that skips that update for the features' tables.
- **Three more runs were stopped before their first fault.** Their set-up's `wait` did not return on the saturated machine, in two of them beside an expiry every 5 s.
  From the middle of seed 91004 on, the features' migrations were paused during each `wait`.
- **Plants.** Nineteen kinds of violations were planted in copies of the records of 91003 and 91006. The checker reported all 37; one kind had no target in the second.

## Blind spots of the checker

- The features' clients ignore unexpected errors, and their results are not in the record, so `torture check` cannot repeat those checks. Nothing was planted there.
- A refused write of the one-way table is compared with the list in its own error message.
- Of an expired range, only late inserts are followed. The expiring table's concurrent edits are not checked for a logged loser.
- No fault uses a first copy as a file.

The changed tests and checks lost no strictness, except that no test runs a concurrent index through Flyway any more.

## Installation and regression cases

At 826d5ffa, the demo passed in a fresh clone, and the README's example passed from the unpacked tarball and Debian package. The package was not installed.

Of the external regression cases, 33 ran and passed, on commits from b5516b58 to 185e0192. About 230 others, their controls and the availability cases did not run,
because the CI needed the machine. Most [known issues](../docs/known-issues.md) have no automated reproduction, and none was run.
