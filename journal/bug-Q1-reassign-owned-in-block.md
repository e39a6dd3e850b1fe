# Q1: a block lost its `REASSIGN OWNED`, so its `DROP OWNED` dropped a column

**Found by** the tester of public reports. `schema apply` exited with 0, and every office lost the column's values.

**Cause.** The replacement of a block has the statements that fired an event trigger, and `REASSIGN OWNED` fires none. The comparison of the two
executions ignored the catalog.

**Fix.** `rowship.digest_catalog_changes` digests the catalog rows that an execution wrote, and the classes of the objects that it dropped. The block is
refused if the digests differ. An error offers the DDL only if they are equal.

| Option | Verdict |
|---|---|
| Refuse the word `REASSIGN` | It misses dynamic SQL, called functions and the next such statement |
| Compare the counts of written catalog rows | Rejected by reading: they include the writes of a caught exception |
| Compare the rows without OIDs | Chosen |

The first digest refused 4 valid blocks of `MigrationReplayIT`. I had expected OIDs only in columns of that type and in TOAST names. They are also in the
names of foreign keys' triggers, and PostgreSQL 15.20 gives a column an option `pg_attver` that differs in each execution.

**Test.** `ScriptEffectsIT.refusesABlockWithAnUnreportedStatementAndOffersNoDdl` and `acceptsABlockWhoseNewObjectsHaveOtherOids`.

**Cost.** Two catalog scans for each block; one took 34 ms with 300 tables on an overloaded machine. By reading, a block with `REINDEX` is now refused before
PostgreSQL 17, where it used to be omitted.
