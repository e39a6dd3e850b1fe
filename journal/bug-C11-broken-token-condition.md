# C11: a migration could break a token_condition

**Found by** the testers of schemas and of tokens: after a migration that renamed or dropped the condition's function, every insert failed.

**Cause.** Only altered tables were checked, and a condition has no dependencies in the catalog.

**Fix.** The head office checks all conditions after each script. It also evaluates each on one row, which resolves the names in
function bodies. Other offices no longer check, so that they reach the migration which repairs a condition.

**Tests.** `MigrationReplayIT.refusesScript`, `BlockedMigrationUpgradeIT`.

**Cost.** Two queries for each table with a condition.

## A branch that the first row does not take

The tester of clients renamed a helper that only such a branch calls. The head office now also searches the bodies that a condition can
reach for the functions and relations whose names the script has removed (`MigrationReplayIT.refusesScript`). It costs two catalog scans
if a table has a condition.

**Still open.** A column, a signature, a quoted name or dynamic SQL in such a branch is not checked. PostgreSQL resolves those only when
the branch runs, and a search for a column's name would also match variables, and refuse valid scripts.
