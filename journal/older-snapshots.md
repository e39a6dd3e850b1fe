# Readers whose MVCC snapshot precedes new files (W310, W4, W141)

A rewrite, a first copy and an exchange all give a reader rows that its snapshot cannot see. Planner checks refused most such readers,
but `COPY table TO` has no plan, and a `STABLE` function at `READ COMMITTED` was exempt.

## Options

| Option | Result |
|---|---|
| Await or cancel older snapshots under the lock, as a standby does | Not built. It cannot be complete: a statement takes its snapshot *before* it queues for the lock, so each waiting `COPY TO` is an older reader, and new ones arrive until the commit. An idle transaction cannot be canceled, only terminated |
| Reload with `COPY FREEZE` | Not built. It needs `TRUNCATE`, which a referencing foreign key forbids and a publication sends on, and the rows must pass through the agent |
| Withhold `CONNECT` until the first copy | Not built. It also locks out local tables, dumps and monitoring, and the manual promises `55000` |
| Freeze the rows in place with `pg_surgery` (chosen) | One more pass over the new file. It also covers standbys and local tables |

Freezing cannot be rolled back, so it is safe only in a file that the transaction has created. A rewrite has one. An in-place first copy
gets one by `CLUSTER`. With its rows frozen, it can drop the policies in its own transaction, so `COPY FROM` works from the commit on.

**A trap.** An index lookup follows a HOT chain only if each row's `xmin` equals its predecessor's `xmax`, and a frozen row reports another
`xmin`. A script that rewrites a table and then updates it would lose those rows from the index. Such a table is clustered first.
`RewriteGuardIT` checks that with `amcheck`, which reported a heap-only tuple without a parent when that step was removed.

The planner checks stay, because an error is better than rows that are newer than the snapshot. They now cover rewritten local tables.
So the goal of one mechanism instead of several guards was missed. Partitions now get the first copy's policies too.

W141 needed only a deletion. The view's check exempted `READ COMMITTED` for fear of refusing each statement that had waited for the lock.
But a plain query takes a new snapshot after its locks, so the check refuses only the readers that would be wrong.

## Cost

PostgreSQL 15 on a RAM disk and 4 cores of a busy machine, release 0.3.0 and the new code alternately, two runs each. That is too few
to resolve the differences of the first copy.

| Seconds | 0.3.0 | Now |
|---|---|---|
| `schema apply` that rewrites 2 million rows | 4.2 / 4.1 | 6.1 / 4.7 |
| Merge phase of an in-place first copy of 200,000 rows (28 MB) | 2.0 / 1.7 | 2.4 / 1.7 |
| First copy of 25,000 rows by an exchange, whose code is unchanged | 2.5 / 2.3 | 2.0 / 1.5 |

Freezing also writes each page of the table to the WAL once more.

## What went wrong

- The first version installed the first copy's planner checks before it set `has_rows`. The agent's own query of the highest key then failed,
  and the copy was retried forever. The tests missed that, because their keys were `int`; `FirstCopyQueryIT` now has a `bigint` key.
- The first copy at first renamed the guard table, as a rewrite does, to make an older dump fail. That made the schemas of two offices differ.
  It now keeps the policies if a dump is running. A dump that starts between that check and the commit, or on a standby, has the rows
  without `has_rows`; restoring such a dump was not tried.

## Impossible remainder

PostgreSQL runs no user code for `COPY table TO` except row security, which forbids `COPY FROM` and does not apply to `BYPASSRLS`.

- After a rewrite, an older `COPY TO` sees commits between its snapshot and the migration's lock. The old row versions are gone with the old file.
- Before the first copy, a superuser and `COPY TO` with `BYPASSRLS` see empty tables. That is how `pg_dump` reads, which must work then.
- On a standby, `COPY TO` can see both sides of an exchange after a rollback to a savepoint. The primary learns of a standby's snapshots only
  through delayed feedback.

## Not impossible, but not done

An in-place first copy above 64 MB keeps the earlier behavior. Its rewrite would need a second copy on the disk, and would block statements for
seconds. Large first copies normally use an exchange, which has no such fault.

## Disks that nobody can measure (C14)

A server without `df` had no protection. A merge there now has a declared budget, from which the agent subtracts the WAL written since the
merge began; that bounds the growth of both the WAL and the tables. The default of 64 MB admits small merges. The cost is that a large
catch-up at such a server waits for an operator once.

## The first copy that is not frozen (W4)

It had three effects.

**An older `COPY table TO` on a standby returned no rows.** The policies waited only for local transactions. If the server has any sign of a standby, they now stay
until VACUUM finds the copy visible to all, which a standby delays by its feedback or enforces by ending its older snapshots. The reader gets `55000`.
`GuardRemovalIT.keepsPoliciesUntilOlderSnapshotOfStandbyHasEnded` shows it. A server without such a sign does not wait for a superuser's transaction, because each
nightly dump would then block `COPY FROM`. The exchange's check has the same exception.

**With `BYPASSRLS` it returns no rows.** That is the state of its snapshot, and what the same statement returns before the copy. No user code runs for it, and a dump reads that way.

**`COPY FROM` fails until the older transactions end.** That is an error before any change, and no wrong answer. Row security is the only code that can refuse an older
`COPY table TO`, and PostgreSQL forbids `COPY FROM` under it. So while such a reader exists, one of the two must give way, unless the rows are frozen:

| Case | Why they are not frozen |
|---|---|
| `pg_surgery` is missing | Nothing else freezes rows in place. `COPY FREEZE` needs a `TRUNCATE`, which a foreign key forbids |
| A dump is running | It would get the rows without the version vector that describes them |
| Over 64 MB | This one is a choice. Freezing needs a rewrite under `ACCESS EXCLUSIVE`, with a second copy on the disk and each index built again. Every such first copy would pay that, and its statements would queue instead of failing, to spare a retry to the few that have both an older transaction and a `COPY FROM`. It was not built or timed |
