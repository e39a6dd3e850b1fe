# Constraint checks of restamped rows

A row whose key is deleted by the same statement or a concurrent transaction gets its final stamp from an `UPDATE` in the
capture trigger. That update runs in the replica role, so that users' triggers do not fire. PostgreSQL then skipped the
row's checks (`write-cost.md`): `RI_FKey_check` ignores a replaced row version, and `unique_key_recheck` follows only
heap-only updates. Both rely on the update to queue new checks, which the replica role suppresses.

## First fix, replaced

Commit df3d797 checked foreign keys in SQL, and raised 40001 if a table had a deferrable index and the restamp left the
page. It refused valid statements: deferred foreign keys were checked at once and with the agent's privileges, and
`RandomCollisionIT` failed at random on the 40001.

## Chosen: switch the role while the checks are queued

`AfterTriggerSaveEvent` visits a row's triggers in name order. For each, `TriggerEnabled` reads
`session_replication_role`, then the column list, then `WHEN`. Nothing reads the role when a queued trigger fires. So one
replica trigger, named just before PostgreSQL's internal ones, sets the role to `origin` in its `WHEN`, and one named just
after them sets it back. There is one pair for `RI_ConstraintTrigger_c_*` and one for `Unique_ConstraintTrigger_*`,
because a user's trigger can sort between the two groups. Deferrable primary keys are refused at set-up.

`RI_FKey_fk_upd_check_required` always queues the check for a row of the current transaction. A heap-only restamp keeps
the insert's unique check, and any other queues its own. The checks are PostgreSQL's, with their deferral, locks and
privileges. `CaptureTriggersIT` fails if a PostgreSQL version renames the triggers or changes this order.

The stamp and capture functions are unchanged. An update that does not set `_token_epoch` evaluates no `WHEN`; the
applier's updates evaluate two, which stop at `pg_trigger_depth()` (not measured). The four triggers are not free,
presumably because each statement copies its table's trigger list. Thousands of instructions a row on PostgreSQL 18, from
`experiments/trigger_instructions.py` on a table with two empty trigger functions:

| Table | Insert | Update | Delete | Bulk insert | Bulk update | Bulk delete |
|---|---|---|---|---|---|---|
| Without the four | 92.7 | 119.8 | 82.0 | 23.5 | 43.5 | 10.8 |
| With them | 96.3 | 124.0 | 85.4 | 23.6 | 43.8 | 10.9 |

That is 0.9 to 1.5% of a replicated single-row statement. Every table has them, because plain DDL can add a foreign key
or replace a unique constraint with a deferrable one, and a missing pair would let a violation commit.

One difference remains: the immediate checks run at the end of the restamp. All rows of the statement are written by
then, but its later `AFTER` triggers and cascades have not run, so they cannot repair a violation first.

## Argued and not built

| Option | Why not |
|---|---|
| Restamp in the origin role | Users' update triggers would fire for an insert |
| Restamp from a deferred trigger | Later writes of the transaction would build on the wrong version, and `SET CONSTRAINTS ALL IMMEDIATE` undoes the delay |
| Own deferred checks | SQL cannot see another transaction's uncommitted duplicate |
| `ENABLE ALWAYS` on the internal triggers | It needs a superuser, and they would fire for applied changes |
| A final stamp in the BEFORE trigger | Each delete would need a BEFORE trigger, and each skipped insert would lock its key |
