# N20: a migration's eviction skipped replica triggers

**Found by** the tester of clients. A depot's local total was 111 for rows of 110, and 112 after the evicted row had returned. `wait` passed.

**Cause.** `TableCopy` takes rows out and puts them back with replica triggers disabled, so that they see no change. An evicted row is not put back, so they missed its delete, but saw its return.

**Fix.** If a table with a replica delete trigger loses rows that way, `TriggeredEvictions` rolls the migration back, evicts those rows by an ordinary
eviction, and runs the migration again. The triggers then find every other row in its table.

**Rejected without a trial.** Showing triggers the delete and insert of each colliding row: an audit trigger would log the winners too. Putting each loser back for a
visible delete: its winner must be absent meanwhile, so a trigger that recomputes a sum would get a wrong one.

**Cost.** One more run of the script, only at an office with such a trigger and duplicates.

**Test.** `MigrationEvictionIT.replicaTriggersSeeTheEvictionByANewConstraint` has an incremental trigger, a deferred one that recomputes, and a widened key.
