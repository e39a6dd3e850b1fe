# A migration could break a token_condition

**Found by** the testers of schemas and of tokens: after a migration that renamed or dropped the condition's function, every insert failed.

**Cause.** Only altered tables were checked, and a condition has no dependencies in the catalog.

**Fix.** The head office checks all conditions after each script. It also evaluates each on one row, which resolves the names in
function bodies. Other offices no longer check, so that they reach the migration which repairs a condition.

**Tests.** `MigrationReplayIT.refusesScript`, `BlockedMigrationUpgradeIT`.

**Cost.** Two queries for each table with a condition.
