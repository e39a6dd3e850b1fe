# Review of the operations code

An independent review of `migration`, `catalog`, `constraint`, `membership`, `adoption`, `verify`, `enrolment`, `pki`,
`admin`, `conflict` and their SQL. Most faults stopped replication or `rowship wait` for good. One erased a column at one
office. None was found in `membership`, `adoption`, `enrolment`, `pki` or `admin`, which were only read.

## Faults

| Fault | Evidence before the fix | Fix and test |
|---|---|---|
| Add a column, fill it, set it `NOT NULL`, while a depot is offline. The backfill and the migration's row arrive as one concatenated segment. The segment needs the migration, and the migration needs the backfill | The depot stayed blocked with "contains null values" | A migration's transaction starts a segment. `MigrationOrderIT` |
| A hub's child row, saved after a new foreign key, overtakes its parent from the head office. The migration then fails on the orphan, and the parent waits for the migration | The test timed out | Each office marks the migration in its own lane. `MigrationOrderIT` |
| A new `CHECK` ran before an earlier change that violates it and that a later one had corrected | The migration ran with that change unapplied | It waits for the head office's knowledge. `MigrationOrderIT` |
| `ALTER TABLE t DROP c, ADD c text` passed the guard, and erases the column at one office. So did replacing a `CHECK` or an exclusion constraint, reordering the primary key, `NULLS NOT DISTINCT` and a second unique index on an expression | Six statements were accepted | The guard reads the dropped objects, and describes indexes more fully. `GuardIT` |
| A user's `CREATE PUBLICATION ... FOR ALL TABLES` makes PostgreSQL refuse deletes from Rowship's tables without a primary key | "cannot delete from table "knowledge"" | `REPLICA IDENTITY FULL`. `GuardIT` |
| The agent cached constraint SQL that names local tables and functions. Renaming or dropping one blocked lanes until a restart | "function public.fold(text) does not exist" | The definitions expire after 10 s. `ConstraintIT` |
| A foreign key to a local table of another owner failed all constraint checks, so no evicted row returned and `wait` never ended | "permission denied" | Such a parent is checked without a lock, or not at all. `ConstraintIT` |
| Constraint checks held up to 10,000 whole rows | 400 rows of 1 MB: `OutOfMemoryError` | Pages are limited by bytes. `ConstraintIT` |
| A migration could leave a `NOT VALID` check, under which no new office could take the existing rows | It was accepted | Refused, also on a domain or partition. `MigrationOrderIT` |
| `table add` gave all rows one change ID. A function in `FROM` is not run again on a rescan, volatile or not. Late edits are deduplicated by ID for each block, so they would have lost rows | 100,000 rows had one counter | A correlated subquery. `MigrationIT` |
| A loser that was logged before `ADD COLUMN` had no value for it. With `NOT NULL` and no default, it could not be inserted again | Read | The migration adds the constant. `MigrationOrderIT` |

Found by reading, and fixed without a test of their own:

- `verify` loaded all keys in transit before it applied its limit.
- The guard sorted partitions by the database's collation, so a restore under another locale would refuse all DDL.
- A deferred check kept its transaction ID in a dump, and would not have run on a server with lower IDs.
- The agent did not clear `transaction_timeout` (PostgreSQL 17), and checked `NOT ENFORCED` foreign keys (18).

### The order of migrations

| Option | Outcome |
|---|---|
| Refuse a new constraint until all offices are current | Not built. It ends offline migrations, and a restored backup still meets the fault |
| Evict the violating rows, and let the backfill return them | Not built. Applications would see an empty table meanwhile |
| Split the segment at the receiver | Not built. A concatenated segment has no transaction boundaries |
| A marker from each office, which starts a segment | Chosen. It costs one row for each office and migration. An office whose migration fails now gets no later change from any office that has run it |

## Runs

- **A full disk** (`FullDiskIT`): a hub's `base`, its `pg_wal` and its whole directory on a tmpfs, under traffic. After
  space was freed and PostgreSQL started, each committed row arrived and `verify` passed, with no restart of the agent.
  Nothing broke.
- **15 to 18**, by hand: `pg_upgrade` of a hub, and `pg_dumpall --roles-only` with a parallel `pg_restore` of a depot into
  a new server. Both had unsealed changes, tokens, a conflict, an eviction and an earlier migration. Afterwards `verify`,
  token writes, local DDL, a migration and resolving worked. Nothing broke. An upgrade from 17 was not run.
- **A new `CHECK` with a state transfer**, by hand: the migration does not wait for changes that only the state has.

## Wrong guesses

- The first backfill experiment converged. A short cut keeps the connection, so the segments had been sent one by one.
  Only a stopped agent or a long cut makes the parent concatenate them.
- pgjdbc's numeric conversion looked unsafe for padding. 3,000 random rows with zeros, negative scales and `NaN` agree
  with PostgreSQL.
- A null `exact_values` would turn keeping a loser into a delete. It is null only for a delete.
- The guard's stored description was expected to differ on PostgreSQL 18. It does not.

## Known and not fixed

- A backfill that arrives only in a state transfer cannot precede its constraint. The office must be rebuilt.
  `unflushed-state.md` has the later fix.
- A migration stops waiting for earlier changes after 5 minutes without progress on a connected link.
- A `CHECK` that was added at one office becomes part of its guarded definition at the next migration. Only a migration
  can drop it then.
- The rows that collide with one page of changes are read whole, so many small changes against large rows need much heap.
- `verify` sends the keys in transit in one control message, which holds 1 MiB after compression.
