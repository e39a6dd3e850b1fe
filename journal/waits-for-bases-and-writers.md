# Apply waits instead of hiding a change or a row (W1, W130)

Both faults came from a wait that had been shortened to keep a channel moving. Each is now as long as it has to be.

## A replica trigger's base (W1)

A change [waited 20 s](bug-W1-trigger-reads-stale-row.md) for its base, and the trigger then missed the base. The timeout had
two reasons: destroyed bases, and cycles.

Segments as their origins seal them cannot form a cycle, because a base is sealed before its successor is made. Only a sender's
joining of small segments makes one. A sender already knows whether a trigger lies behind its peer. It then starts a new segment
at each change whose base is another office's. A cycle that remains, from an older log or sender, is detected and broken at once.

A destroyed base is found by the probe that reports other destroyed changes. One probe serves all logged segments.

The wait moved from a failing batch to a gate, which decodes each segment once more at an office with a replica trigger. A failing
batch would have cost a rollback and several retry delays for each turn of two offices that edit one row.

**Cost.** A rejected row, a lock or a link that fails during a catch-up now also delays the changes that build on what it delays,
without a limit. A backlog towards such an office compresses less if it edits other offices' rows. That was not measured.

**Rejected.** Firing the trigger late gives it an outdated `NEW` after a newer one.

## A row that is evicted and returned (W130)

The transaction [committed without the table lock](bug-W130-replay-hides-row.md) if a writer was open and none waited. Such a writer
could still reach the row before the commit, or with a statement that began before it. Only the lock excludes both, so it is now always
taken, also by the monitor. That deletes the search for waiters.

**Cost.** One open writer of the table delays that channel, as a writer of one of its rows always did. A tester had rejected this
once. It needs a collision that ends within one apply transaction, or 10,000 evictions.

**Rejected.** Skipping the colliding state hides a change from a replica trigger, and does not help a swap.

**Tests.** `ReplicaTriggerIT`, `DestroyedBaseIT`, `CollisionRecoveryIT`.
