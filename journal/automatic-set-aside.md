# Rejected rows are set aside automatically (C80, C250, F3)

This mechanism was [replaced](relaxed-checks.md) in release 0.5.0.

**Problem.** An offline office's row that violates a new constraint stopped that office's later changes, and the migration,
until an operator acted. [No table can have both](bug-C80-offline-row-violates-migration.md) the row and the constraint.

| Option | Result |
|---|---|
| Add constraints in two phases | Not built. The row still has to go somewhere once its office reports it, and one offline office keeps the constraint pending |
| Evict the row like a collision | Not built. Each office derives evictions itself, so a constraint that only one office has would make copies differ |
| Run `conflict set-aside` after a delay | Chosen. It exists, keeps the copies equal, and keeps the row's values in an open conflict |

The delay of 45 s leaves time for a correction, and the catch-up stays within 2 minutes. Other offices wait a third longer than the
head office: it keeps the row's earlier version, while the origin has none and deletes the row.

## Triggers are left to the operator

A constraint judges one row. A replica trigger can fail for all rows, because a local table is full or renamed. Nothing in the
error tells the two apart, and setting those rows aside would undo each edit of that table at every office, for the fault of
one. Waiting loses nothing, and ends by itself with the fault. So the automatic search stops at the first failure that is not the
table's own. This is the remaining limit of C80.

## Only a migration's rejections count

The first version set aside whatever a constraint rejected. But a constraint can be one office's fault too. With two offices, a depot's own
index on a text column removed 20 of 20 long rows from the head office. A migration's foreign key to a local table that was empty at the depot
removed 1,000 of 1,000 rows from both.

So a channel's rows are set aside only while its office has not recorded its run of a migration with constraints, or if they violate a check of the
head office, which owns the schema. A migration's rows are set aside only if none that the head office has accepted is invalid.
A local fault is still mistaken for a migration's if it rejects rows that precede that run, or rows of
an office that was rebuilt since that migration. Telling those apart needs a record of the constraints that each migration made.

## Wrong guesses

- The delay ran across blockages less than 10 s apart, so a row could be set aside 2 s after its rejection, while its origin corrected it. Only a
  blockage that follows a set-aside now inherits the elapsed time.
- The head office's replacement was expected to unblock the origin's migration. It is behind that migration in its channel, so
  the origin always sets the row aside too. Its delete then lost to the head office's row, as a second open conflict. The merger
  now closes such a delete.
- That delete also cascaded into local tables, although the row returned a moment later. The command had done so since 0.2.0. It
  now counts as a removal, like an eviction.

## Errors outside class 23 (F3)

The search for a migration's rows emptied the table that an error named, and a division by zero names none. It now empties each
table that the script names. A real run of the migration must not do so, because a script that reads those tables would succeed
with too few rows.

## `NOT VALID` checks are refused (C250)

A row that violates such a check cannot be updated, so neither a token transfer nor a replacement can write its stamp.
Set-up and migrations refused these checks already, and now the DDL guard does too. Wrapping each check in a condition for
Rowship's own writes was not built: it changes users' constraints, and each path that applies a transfer would have to mark it.

**Tests.** `AutomaticSetAsideIT`, `SetAsideScheduleTest`, `SetAsideIT`, `FailedTransferIT`.

## One office's own object or clock (W330)

**Problem.** The rule above asked when a row was saved, and not what rejected it. An origin that lacked any migration with constraints lost its valid
rows to the rejecting office's own index. A `CHECK` of the head office, one that read a wrong clock, or a foreign key to a local table did the same.

| Option | Verdict |
|---|---|
| Read the constraint's name from the error | A division by zero in an index expression names nothing, and a generated column raises the same error |
| Ask a second office | A network can have two offices, and the others can be offline |
| Let only the origin decide | It has no earlier version of the row, and no longer has the intermediate states that block its channel |
| Record what each migration creates, and repeat the trial without everything else | Chosen. PostgreSQL stays the only judge, for each kind of error |

`rowship.migration_check` has a digest of each `CHECK`, `NOT NULL` and non-unique index that a migration has created. The other objects that can reject
a row are equal at all offices, because the DDL guard refuses to change them. A renamed or rebuilt object inherits its record, or the lack of one. The second trial drops
each object without a record, and each `CHECK` that is not immutable, and rolls back. The search at the origin does the same. A missing record only makes
rows wait. The test for offices that were moved or joined later is deleted, because those have the constraint and cannot send a row that violates it.

**Cost.** The second trial locks the rejecting tables exclusively. It runs only if the first has found rows of an origin that lacks a migration. A direct `CHECK`
of the head office no longer sets rows aside. A function that is falsely declared `IMMUTABLE` is believed.

**Tests.** The `keeps...` tests of `AutomaticSetAsideIT`.

## Migrations that release 0.3.0 ran

An upgraded head office has no record of their checks, so it set nothing aside. The origin runs the script in its search, so it did, and it can only delete. An
edited row then left all offices, where a new network keeps its earlier version.

| Option | Verdict |
|---|---|
| Record each existing check in the upgrade | It brings W330 back for the head office's own checks |
| Find the checks in the script's text, or by `xmin` | The first guesses, and a dump erases the second |
| Run the script again without the checks, and roll back | Most scripts fail the second time |
| Let the origin wait too | Safe, but each such row needs an operator |
| The origin sends the digests from its search, and the head office acts first | Chosen. A digest covers name and definition, so no other check matches |

The origin waits while the head office is unreachable or has release 0.3.0. If a later migration has renamed the check or its columns, no digest matches, and the origin deletes.

**Test.** `MigrationUpgradeIT`.
