# A constraint gives way to replicated rows, instead of rows to the constraint (J1 to J9)

**Problem.** The [automatic set-aside](automatic-set-aside.md) of release 0.4.0 removed a row that violated a migration's constraint. Three independent testers
showed that it undid valid transactions, deleted existing rows and stalled the head office. Timers at several offices decided, by trial runs against
tables that could be stale. Even when it worked, it split the row's transaction.

| Option | Verdict |
|---|---|
| Repair each case | Not built. Removing one row of a transaction stays wrong however well it is timed |
| Let such rows wait | Landed first, as a safe step. One row then stops an office until an operator acts |
| Install each new check in a pending form, and validate it once all offices' earlier changes are applied | Not built. It needs agreement on when that is, and one offline office changes every office's schema for days. A restored office can still send a violating row after that point, so it needs the next option too |
| Relax a constraint at one office when it rejects a row there, and restore it when no row violates it | Chosen. Neither step changes a row, so offices need no agreement, and a wrong step costs only a lock. Without violations the schema is exactly what the migration wrote |

The chosen option also covers what no migration has announced: a restored office, a check of release 0.3.0, a direct check and a check that reads the clock.

## Details

- The form is `NULLIF(condition, marker)`. `marker OR condition` would skip the condition, so an office that had relaxed the check would store a row on which it
  raises an error, and the others would not. `OR` also changes the parentheses of the printed condition, which `verify` compares.
- The constraint holds all state. So a dump, an invitation's schema and a restored disk need no second record that could disagree.
- A violating row is logged like an orphan, which already had the right life cycle: derived at each office, closed by a correction, and accepted by a resolution.
- Before a script runs, the office takes the violating rows out, restores the constraints, and afterwards puts the rows back. Leaving the relaxed form in place would
  break `DROP NOT NULL`, `ATTACH PARTITION` and `VALIDATE CONSTRAINT`.
- The first version copied the whole table at an office whose own rows violate the migration. `ViolationQueries` now guesses the rows from the error and the script. A guess
  is safe because all copied rows return, and the whole table is the fallback. The lock time of neither version was measured.
- A new unique constraint evicts at the origin, as it already did at each office that got the row after the migration.
- A direct constraint is relaxed only after 45 s. Its office has chosen it, and a correction or `conflict set-aside` can come first.

## What a tester found in the first version

- Relaxing `CHECK (sender IS DISTINCT FROM recipient)` on `citext` made it compare as `text` for good. That syntax cannot name its operator's schema, and the agent parsed it without
  that schema in its search path. The statements now add the schemas from `pg_depend`. The constraint monitor does not, so it reports no violation of such a check.
- The head office refused a foreign key whose parent was one of the rows taken out. It now repeats such a script with the rows in place, unless it has a word that can act on
  a relaxed check. Putting the rows back around the one statement, as the other offices do, would be better, and was not built.
- A block that guarded a `DROP COLUMN` against an incomplete backfill did not see the rows that were taken out, so a saved value was lost. A block's dynamic `DROP NOT NULL` named no
  table, so the head office kept its relaxed check. The head office now takes rows out only for a script of pure DDL. Any other runs with the rows in place, and is refused if its DDL can act on a relaxed check.

## Release 0.4.0 in the network

A 0.4.0 origin deletes its violating row after a minute, and counts on the head office to have saved the earlier version. An upgraded head office no longer does.
But that origin first asks the head office if the migration lacks `constraintEffects`, and waits if it gets no answer. So the head office omits that field from a migration with
`--allow-constraints` while an office has format 4. Such a migration does not align index names. Other 0.4.0 offices still set the row aside; only their delay stops that.

## Cost and what remains

- A table can hold rows that violate its constraint, and a column that was `NOT NULL` can return a null.
- Each relaxation and each restoration takes an exclusive lock, and the restoration scans the table.
- A row that a domain, an index or a generated column rejects waits for an operator. Release 0.4.0 set most of these aside after a minute. Domains were not tried.
  The bugs of the command are in [their own entry](bug-J1-set-aside-undoes-edits.md).

**Tests.** `LateViolationIT`, `LateViolationUpgradeIT`, `MigrationIT`, `MixedTypeReferenceIT`, `ApplicationSettingsIT`.
