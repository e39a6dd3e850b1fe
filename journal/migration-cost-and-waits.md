# Migrations: cost by table count, and circular waits

## Cost

**Problem.** The DDL guard described every replicated table after each DDL statement, and a migration did so several times under
its lock. With 200 tables, writers waited 10 s and a rebuild did not finish.

The guard now follows `pg_depend` from the statement's objects. Dropped objects have left the catalog, so there it uses the
transaction's locks. A migration cannot rely on the guard, which an upgraded office replaces only later, so it uses its locks and
the age of catalog rows. It needs each table's definition from before the script. The options were:

| Option | Verdict |
|---|---|
| Read all definitions before taking locks | Still linear in the table count |
| Read them afterwards on a second connection | Deparsing waits for the migration's own lock |
| Always run the script twice | Doubles each index build |
| Guess from the script's names, and run it again if the guess was incomplete | Chosen: always right, and usually one run |

Measured on a 32-core machine with a load average of 60 to 90, so these are upper bounds:

| | Result |
|---|---|
| 1,000 tables: unrelated or index DDL | 5 to 38 ms |
| 1,000 tables: slowest insert during `ADD COLUMN`, three runs | 0.70 to 0.78 s at the head office, 0.17 to 0.28 s at its child |
| 100 tables and a migration: first copy of a rebuilt office | 4 s |
| Writers behind a migration that waits for a long reader | Blocked for 6% of 20 s |

One surprise: the planner assumes 1,000 rows for `pg_partition_tree`, and a join with it scanned `pg_index` once for each table.
Reading 1,000 tables took up to 32 s. The function also locks the partitions. `TableReader` uses `pg_inherits` instead.

## A snapshot and a migration that need each other

A backfill, `SET NOT NULL` and `DROP COLUMN` form a cycle at an office that gets the backfill as a snapshot: the constraint needs the
rows, and the rows have the later columns.

| Option | Verdict |
|---|---|
| Merge the snapshot first | Kept where no column changes, now for every kind of constraint |
| Delete the violating rows, then migrate and merge in one transaction | Loses losers that only this office has as rows, and locks the tables for the whole merge |
| Rewrite the script with `NOT VALID` | Needs a parser, and does not cover `NOT NULL` or unique indexes |
| Run the script on the emptied table, drop its new constraints, put the rows back, and create the constraints after the merge | Chosen. The merge stays an ordinary one. It costs a table rewrite for each pending migration |

The same copy finds the rows that block a migration: they are inserted again in batches, and a failing batch is bisected. Evaluating
the constraints' expressions instead fails on functions, tables and columns that only the script creates.

## Commands that commit in steps

`DETACH PARTITION`, `CREATE UNIQUE INDEX` and `DROP INDEX` with `CONCURRENTLY` commit before `ddl_command_end`. At `ddl_command_start`
PostgreSQL gives SQL no object, so the guard reads the name from `current_query()`. That is sound because they are top-level statements.

## Backfills

An ordinary backfill has the same version as an offline edit and a later time, so it hid 100 of 100. Keeping the version would break
the rule that a change follows its base by one. A fixed early time would hide which losers also hold a real edit. Keeping the row's
previous edit time hid 0 of 110, and that time tells which conflicts can be resolved unseen.

## A migration that is lost with the head office's disk

Its segment could reach a child before its offer, and then blocked the head office's channel permanently (seed lock-2501). So its
transaction also stores a copy in `discarded_entry`, which a blocked office reads from its log. The row is never deleted, since
sealing could coalesce the insert with the delete. No copy is stored while an office runs 0.1.0, whose view would show it.
