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

## Columns, signatures and quoted names

A search for a column's name would also match variables. Instead, `FunctionProbes` turns each expression and query of a reachable function
into a `DO` block that plans it with `LIMIT 0`, in a read-only subtransaction. A probe that passes before the script and cannot resolve a name
after it refuses the migration. A construct that the parser misreads fails both times, so it refuses nothing.

**Test.** `TokenConditionIT`.

**Cost.** Two short subtransactions for each expression, in each migration of a network with such a function; not measured.

**Still open.** Probes have null arguments, so SQL that is concatenated from the row is null. A function that the script rewrites has no
earlier result. A probe can run code, so it skips a function whose owner could not otherwise run code as the agent.
