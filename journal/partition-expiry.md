# Expiring a partition

## Problem

No partition of a replicated table could be dropped, and `DELETE` left a tombstone that was larger than a narrow row: 140 bytes against 82 in a
trial with 10,508 rows. The hint for `DROP TABLE` named a command that refused it too.

## Decision

An expiry is a migration that gives the table a new schema version. Its step has the table's expired keys (`ExpiredKeys`). That set only grows,
and no office stores anything for a key in it. So it replaces all tombstones of the range, and a change and an expiry commute: an office that
has run the migration omits the change, and one that has not drops its result later. Restores, rebuilds, promotions and the order against later
changes need no new rule, because they already hold for migrations.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who decides whether a key has expired? | Java, from the key image, in `Catalog.upgradeChanges`. Apply, snapshots, dry runs and adoption all pass there | The partition constraint in SQL: a round trip for each batch, and several callers have no connection. The price is that a range of enums, or of text in a locale's order, cannot expire |
| How is the range refused? | An empty partition with `CHECK (false)`. It costs other rows nothing, PostgreSQL refuses an overlapping partition, and a dump has it | A check in the stamp trigger: it runs for each row, and never for a row without a partition |
| A placeholder for each expiry? | Adjacent ones are joined | Daily partitions would add 365 empty tables a year, and as many comparisons for each applied change |
| When are late edits found? | In a second transaction, in the detached table | Under the table's lock: no index finds a row by its change ID, so writers would wait for a scan. Under the partition's lock only: an `UPDATE` that prunes no partition then deadlocks with the detach |
| Who saves a late edit? | Its origin and that office's ancestors from their rows, and the parent and the head office on arrival, as for a removed table | Only the receivers: a snapshot of the origin has no such rows any more |
| A late row that refers to the range | It is taken out for the detach, and returns as an orphan | PostgreSQL's refusal would block that office's migrations |
| Open conflicts in the range | Their losers go to `discarded_value` | Refusing, as `table remove` does: an offline office can have more anyway |
| A drain, as for `table remove` | No | One offline depot would keep every office from freeing its disk |

Between the two transactions, an office's version vector claims late edits that are in no replicated table. A snapshot would pass that claim on,
so none is built then. Comparisons are refused too, because the range's tombstones are still there.

**Wrong guess.** Filtering only the changes of earlier schema versions looked sufficient, since the placeholder refuses all later ones. But a token
transfer of an absent key writes only a tombstone. The filter therefore covers all versions, and the token store skips expired keys.

## Measurements

`experiments/partition_expiry.py DIRECTORY PORT 10000 10000 10000 10000000` ran three offices on 4 cores, which they shared with other work (load
average about 170 on 32 cores). So the times are upper bounds. The small size ran three times, and the large one once. The head office's time is the
whole command's. Another office's time starts when it has the migration. The head office and the office with late edits had a writer.

| Office | 10,000 rows | 10 million rows | Slowest insert, small | Slowest insert, large | Database before and after, large |
|---|---|---|---|---|---|
| Head office | 2.63, 2.65, 2.77 s | 2.41 s | 0.90 to 0.97 s | 0.73 s | 774 MB, 17 MB |
| Without late edits | 1.66, 1.46, 0.96 s | 1.25 s | | | 1,263 MB, 17 MB |
| With late edits | 1.55, 1.38, 1.49 s | 3.50 s | 0.48 to 0.61 s | 0.61 s | 1,264 MB, 18 MB |

A small partition freed 0.5 to 0.6 MB at the head office and 1.0 to 1.1 MB elsewhere; the first run also freed about 1.5 MB of something else.

**The goal of a time that does not depend on the size is missed at an office with late edits.** Its scan took about 0.2 s for each million rows.
That delays no writer. Reading the late keys from the log would avoid it, but the log can lack them, so the scan would have to stay as well.

## Tests

`PartitionExpiryIT` compares `ExpiredKeys` with PostgreSQL's own routing, for each value order and for bounds of several columns. The
deterministic simulation has no migrations, so it does not cover an expiry.

`python3 -m torture local --expiring-table` expires a day every 5 s while all offices write the days around it. The head office keeps each
partition, which tells the checker which inserts were late. Each run had 5 offices on 4 shared cores, one of them partial, and forced thin links.

| Seed | Other features | Expiries | Late inserts | Refused inserts | Result |
|---|---|---|---|---|---|
| 11 | Default faults, PostgreSQL 15 and 18 | | | | A dump did not restore; see below |
| 11 | The same | 10 | 1,757 | 645 | Only the new table's concurrent edits were reported, because the checker did not list that table yet |
| 88 | An upgrade from 0.3.0, failovers and a promotion | 27 | 1,472 | 1,915 | No violation |
| 23 | A one-way table and a retirement | Over 35 | | | Stopped unchecked after 14 minutes. At a load average of over 300, the retirement's `wait` did not end beside two migrations every 5 s |

The first run found a bug that has no connection with expiry, and that the table's 61 partitions made likely. A rebuilt office dropped the planner
checks of its first copy while `pg_dump` ran. `DROP STATISTICS` does not wait for a dump's locks, so the dump had `ALTER STATISTICS` for 62 objects
that it did not create. `GuardRemoval` now keeps them while a dump runs.

The last run showed L390: a restored head office drew keys that `rowship.discarded_entry` already had, 14 times in 7 s.
[L8](bug-L8-keys-after-restore.md#a-counter-that-follows-a-natural-key) has the cause and the fix.

A migration restarts the merge of a snapshot. With an expiry every 5 s, a large merge ended only after the last one.

## Not done

- A retention rule that expires partitions by itself. A scheduled script can call the command.
- A token call for an expired key times out, instead of failing at once.
- A partition below a hash or default partition. That needs PostgreSQL's hash functions, or bounds that later migrations change.
- The rows of a kept partition are not fetched for an office that has missed them, because no other office has them any more.
