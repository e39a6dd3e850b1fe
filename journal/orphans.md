# What an orphan does to acceptances, dumps and local tables (D5, D9, W221, W275)

## An acceptance covers the keys that were violated (D9)

The head office recorded all of a table's foreign keys with an orphan, so it could not notice the loss of a second parent.
Each office now records the violated ones, and the head office ends an acceptance when another is violated.

The head office's own record is not enough. An offline depot can accept one missing parent while the head office already lacks
two. So the acceptance carries its office's names, in a row of `rowship.replaced_row`. Both sets must cover the violated keys.
A name that no longer exists covers any one other key, so a rename reopens nothing.

An acceptance that arrives together with the second delete, and had seen it, is ended once. That errs towards a report.

## Foreign keys are `NOT VALID` (W275)

A dump with an orphan restored without that key. [The first attempt](bug-W275-dump-with-orphan.md) added it afterwards.

| Option | Why not |
|---|---|
| Mark a key when its first orphan is found | A dump that is already running has the orphan and the valid key. Overtaking changes make short-lived orphans all the time |
| Drop and add each key as `NOT VALID` | It locks both tables, needs their owners' privileges, and would have to be repeated after each DDL statement |

An event trigger clears `pg_constraint.convalidated` in the transaction that creates the key or replicates its table. That
takes no lock and keeps the key's OID and comment. Before PostgreSQL 18, a partitioned table cannot have a `NOT VALID` foreign
key. Marking it only on 18 would make `join` fail for a child on 15, so such keys stay valid, and a restore can still omit one.

`wait` then fails and prints the statement, as `status` and `doctor` do. Each office adds its partitioned tables' keys to its answer to the probe,
and the command compares the offices that have run the same migration. Anti-entropy's stored result would not do: it is absent just after a
restore, and outdated just after the remedy. The keys of plain tables are left out, since hundreds of them would cross each link in each probe.

`table remove` and `uninstall` validate the keys again, which scans the referencing table. They cannot tell whether a key was
`NOT VALID` before.

## A local table's orphans (D5)

A local row has no stamp and needs no key, so it cannot be a conflict. The applier now queues removed values for local
referencing tables too, and the monitor keeps one flag for each foreign key, which `status` reports.

A periodic anti-join would have been shorter, but it scans large tables without cause and holds back `xmin`. The whole table is
scanned once when its key is first seen, which covers upgrades, and in 2% of the time while it has orphans. A failing query only
marks the key as unknown, so a locked local table delays no other check.

## Mixed timestamp references are refused (W221)

PostgreSQL compares a `timestamp` with a `timestamptz` in the writer's time zone, which a change does not carry. The same two
rows are a valid pair in one session and an orphan in another, so no office can be right. The rule is general: the key's operator
and cast must be immutable. It replaces the code that made `conflict set-aside` guess a migration's time zone.

**Tests.** `ProtectedViolationIT`, `OrphanIT`, `MixedTypeReferenceIT`.
