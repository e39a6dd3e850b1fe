# W41: a migration with `DEALLOCATE ALL` failed

**Found by** the tester of the migration fixes: "prepared statement does not exist". Release 0.2.0 passed the case.

**Cause.** Inside `run_script`, the driver does not see that its statements are deallocated.

**Fix.** A migration's connection uses no named statements.

**Test.** `MigrationReplayIT.runsALocalWriteAtEachOffice`.

**Cost.** A repeated query of a migration is planned again; not measured.
