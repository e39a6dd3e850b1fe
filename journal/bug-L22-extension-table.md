# L22: a dump lost the saved rows of an extension's table

**Found by** the tester of reports: after `table add spatial_ref_sys`, a restore failed with `column "_counter" does not exist`.

**Cause.** `pg_dump` copies such a table's rows with the stamp columns, but leaves its definition to `CREATE EXTENSION`.

**Fix.** Such a table is an obstacle, so `init`, `join` and `table add` refuse it. `doctor` reports one that is already replicated.

**Rejected.** After `ALTER EXTENSION ... DROP TABLE`, a restore would create the table twice.

**Test.** `MigrationReplayIT.refusesToAddATableOfAnExtension`.

**Cost.** A network that replicates such a table must remove it before another office joins.

## Changes to a table that was removed with `--allow-offline` (open)

They stay at their origin, and every office lists them in `rowship.discarded_value`. No fix keeps the option's meaning. When the command
returns, the head office's table is a plain one, which its owner can edit, alter or drop, and it has no stamps. A late change then
cannot be told from a concurrent one. Applying it would overwrite a local edit silently, or bring back a deleted row, and the late
changes of two offices would have no common winner. Keeping the stamps and capture until the last office has answered is correct, and is
what the command does without the option. This is argued, not built.
The same holds for a change that is saved after the command's wait: it is concurrent with the removal.

### Attempt: refuse writes before the wait

A prototype used the existing commands: a migration adds a trigger that refuses writes, then come `wait`, `table remove` and a migration
that drops the trigger. Each office of a chain of three inserted 100 rows/s. Each variant ran once.

| Variant | Inserts into the replicated table | Missing at some office | Refused inserts |
|---|---|---|---|
| `table remove` alone | 1,058 | 186, all in `discarded_value` | 0 |
| With the trigger | 783 | 0 | 1,606 in 5.8 s |

So it prevents the concurrent changes, but it was not built into the command:

- It cannot be rolled back at an offline office. With the depot's link cut after the first migration, the command timed out, and the depot
  still refused writes after the others had dropped the trigger. A failed command would leave a replicated table read-only for the
  whole outage, whereas today it changes nothing.
- An application that keeps writing the table, to use it as a local one, would get errors.
- It does nothing for `--allow-offline`.

Not built: each office makes its writes local from a first migration on, and keeps applying the others' earlier changes until a second one.
That refuses no write, but needs a rule for an earlier change that meets a local edit or delete, and a new kind of migration.
