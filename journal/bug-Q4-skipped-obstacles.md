# Q4: a call or a quoted name skipped the obstacle checks

**Found by** the design reviewer. Two offices issued invoice number 1.

**Cause.** The checked tables were guessed from the script's words.

**Fix.** `MigrationObstacles` checks the tables that the transaction has altered, or all tables if it has changed a function or a sequence. If they have any
obstacle, the migration runs again, to compare that with the earlier ones.

**Failed attempt.** Always checking all tables is shorter. It took 2.7 s with 300 tables on an overloaded machine, while the altered tables were locked.

**Test.** `ScriptEffectsIT.refusesScript`.
