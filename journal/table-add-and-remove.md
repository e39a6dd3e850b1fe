# Adding and removing a table without a guess (L22, L101, T280)

Both commands were one unilateral step of the head office. Other offices kept writing a table that was already removed, and
decided by timeouts whether they had published an added table's rows before a restore.

## Removal

The [earlier prototype](bug-L22-extension-table.md) refused writes first, and lost 0 instead of 186 rows. It was rejected because a
failed command left the table read-only, and because it did nothing for `--allow-offline`. Both objections are answered by letting
the head office's agent own the second step: the command first waits for convergence, so it usually fails before any change;
`--cancel` is a later migration; and `--allow-offline` merely returns early.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When is the table drained? | When the wait of `rowship wait` succeeds after the first migration | Counting the offices' rows in `schema_version`: a rebuilt office writes none, and an office that has *sent* everything can still lack the others' changes, and then get a snapshot without the table |
| Is the head office read-only too? | Yes, except for the agent's role | Its writes would be safe. But a script that empties the table after `--allow-offline`, believing it local, would empty it everywhere |
| `--allow-offline` keeps replicating until all offices are online | No | The same script |
| A conflict during the drain | The loser goes to `discarded_value` | Waiting for its resolution: steady writers of one key would make each removal need an operator |
| Where is the state? | The trigger's existence | A table: it could disagree with the trigger after a join |

The old behavior remains as `--discard-late-changes`. It is the only way out if an office's changes of that table can never be applied
(`BlockedMigrationUpgradeIT`), and the only one beside an office of 0.3.0.

**Cost.** Writes fail with `55000` between the two migrations, which took 1.2 and 1.4 s with two offices on one machine. The command
took 4.1 and 4.3 s instead of 2.2 and 2.8 s. A removal takes two migration numbers.

## Addition

The plan was that only the head office publishes, and that every other office needs `office adopt`. That would have broken each
program that relies on the documented "each office's existing rows replicate".

The earlier check had exact parts and timeouts; the timeouts chose "publish" when nothing was known (L101), and the waits before
them stopped replication (T280). Now the unknown case chooses "set aside", which is always safe, and the decision is made later
instead of being awaited. When the office's tokens resume, it has all its earlier changes, so it sees whether another incarnation
recorded the migration. If none did, the agent approves the rows' adoption.

Setting rows aside empties the table for as long as an office is offline, which the earlier fix had rejected for plain reboots. So
there is a second proof that needs no answer: each office reports its origin to the head office, which lists the known origins in the
migration. An incarnation that is older than the migration has no predecessor that could have run it. It needs no clock, and a stale
list only loses the proof.

**Wrong guess.** Waiting for the tokens to resume *before* the migration cannot work: they wait for the head office's changes, which
need the migration.

**Deleted.** `PublicationCheck` with its scan of the log, `rowship.migration_run`, and the run versions in each offer.

**Cost.** An office that was down during `table add`, has rows in that table, and cannot reach an office that it must ask, has an empty table
until that office answers or an operator runs `office adopt`.

## A restore to before the removal (L102)

A snapshot has only the tables that still replicate. [Two earlier attempts](bug-L102-restore-before-table-remove.md) failed: the log
can have a gap before the removal, and a neighbor's plain table can have local edits. The removal now has a digest of the head office's
rows. An office that lacks earlier changes compares its table with it, and copies a neighbor's plain table only if that still matches.

| Option | Why not |
|---|---|
| Keep a copy of each removed table | It doubles the table, and defeats an erasure. Any expiry leaves the same remainder |
| Rename the stale table | A later `DROP TABLE` migration, which is the usual reason why no neighbor has the rows, would then fail and stop replication |

**Impossible remainder.** After the removal the rows are local data. If each neighbor has changed them, no database has their state at the
removal, and copying one neighbor's would spread that office's local edits. The office then keeps its rows, and `status` and `wait` name the table.

**Cost.** The head office reads the whole table once, under a `SHARE` lock, while it is read-only anyway.

## Subscribers (W14)

The publisher cannot see a subscriber's columns, which was the [reason not to refuse](bug-W14-existing-subscriber.md). A comment on the
publication now declares them. It is stored per office, so it needs no option in the migration. The refusal applies only if the database
has a foreign slot of `pgoutput`; without one, no subscriber can stop.

A standby's logical slot is invisible at the primary, except as the `catalog_xmin` that its feedback gives the physical slot. That now
counts as a slot that could decode a filler row. **Impossible remainder:** a standby without a physical slot or without
`hot_standby_feedback`, and the time until its first feedback. The primary gets no sign of such a slot.
