# Upgrading a running network

**Problem.** Release 0.1.0 compared format versions for equality and never replaced its SQL, although its guide promised
upgrades. Forty offices cannot stop together, and a depot can return after days.

## One set of scripts

A fresh installation could replay format 1 and then the upgrade, which makes both equal by construction. But a table's
definition would be spread over its history, and format 1 could never be deleted. So the scripts state the present, and the
test compares `pg_dump --schema-only` of an upgraded and a fresh office. That comparison found a different stamp default, and
trigger bodies that listed partitions in hash order of their OIDs.

## Transactions

One transaction for everything needs the locks of all tables at once, which busy applications never grant. So the shared objects,
each table and the cleanup commit separately, and the old triggers must work with the new shared functions.

The first plan raised `format_version` last. An interrupted upgrade would then have let the 0.1.0 agent start on a half-converted
database, so it rises first, and a table of pending work marks the interval.

The first version copied a table's tombstones under its lock, which blocks writers in proportion to the table's past deletes. Now
the copy precedes the lock, a temporary trigger records the keys that change meanwhile, and only those are copied under it.
An office with 200 tables and 2 million tombstones in one of them upgraded in 22 s (one run, load average about 90 on 32 cores).
The slowest of 1,168 concurrent re-inserts into that table took 0.37 s, and each continued from its tombstone's version.

A fixed lock timeout starves behind overlapping transactions, and a growing one stalls writers for nothing behind a transaction
that stays open. `LockBackoff` tells the two apart by whether the blockers still exist after the attempt.

## Who has which release

Format 1 rejects unknown link messages and anything before the hello, so a routed announcement would arrive after the first
shipping decisions. But its hello has a map of chunk counts whose unknown entries are ignored. The format is one such entry.

Status reports cannot carry the release, because a hub of format 1 decodes and encodes them again. Releases are flooded by an RPC
instead. An office that answers "no handler" is of format 1, and its neighbors are called through it. Each entry has a generation,
since an office can be rebuilt with the older release.

New internal replicated tables made the `verify` of 0.1.0 skip every upgraded office. They are now hidden from its requests.

## What a comparison of schemas missed

- Token calls failed between the new routines and a table's own step, for as long as a reader delayed that. The test now calls each
  released routine in that state.
- Dropping `resolve_conflict(bigint, text)` for a version with a default failed for good if a user's function depended on it. The
  signature stays, and the test has objects that depend on each released function and view.
