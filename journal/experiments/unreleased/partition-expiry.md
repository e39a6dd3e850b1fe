# Expire a partition

`DELETE` leaves a [tombstone](../../../docs/retention.md#what-is-kept-for-good) for each row at every office. To remove old data instead, partition the
table, for example by month, and expire its old partitions. That sends no row, leaves no tombstone, and frees the disk space at once.

Run the command at the head office. Every office needs release 0.5.0 or later.

```sh
rowship partition expire scan_2026_01 --dry-run         # its rows and size, and what refers to it
rowship partition expire scan_2026_01 --keep-at head
rowship wait                                            # returns when every office has dropped it
```

An expiry is a [migration](../../../docs/schema-changes.md), so an offline office runs it when it returns. **It cannot be undone.**

## The range stays closed

An empty *placeholder* partition takes over the bound. For the table `scan`, it is `scan_expired`. It refuses each insert or update into the
range with SQLSTATE `23514`, so no such row reaches a default partition:

```
ERROR:  new row for relation "scan_expired" violates check constraint "partition_has_expired"
```

Adjacent ranges share one placeholder, as do all expired lists of one parent. Exclude it from a script that lists the partitions to expire.
After [`table remove`](../../../docs/tables.md#remove-a-table) or `uninstall` it is an ordinary partition, which you can drop.

The range's tombstones, conflicts and tokens are deleted too. A token call for one of its keys times out with `RS002`.

## Late edits

An edit is *late* if the head office had not applied it when the command ran. It blocks nothing, and the rest of its transaction is applied.
Every office can read it in `rowship.discarded_value`, where `row_values` is JSON `null` for a delete:

```sql
SELECT office, edited_at, row_key, row_values FROM rowship.discarded_value WHERE table_name = 'public.scan';
```

| Case | Result |
|---|---|
| A late insert, update or delete | It is only in that view |
| A late update moves a row out of the range | The row exists under its new key. The view lists the old key's delete |
| A late update moves a row into the range | The row leaves the table, and the view has its values |
| An open [conflict](../../../docs/conflicts.md) in the range | The view has the loser |
| A late row of another table refers to the range | It stays, as an [orphan](../../../docs/constraints.md) |
| An office is restored to before the expiry | It runs the expiry again. Its edits since the restore are late |

An expiry fires no trigger, and no `ON DELETE` action.

## Keep the rows at one office

With `--keep-at OFFICE`, that office keeps the partition under its name, as a local table. The table has all that the head office had. It loses
Rowship's columns, its foreign keys, and the triggers that it had from its parent. Read late edits from the view above.

- Back the table up, because no other office has its rows. A rebuild empties or drops it, and an office that copies its schema gets an empty table.
- The office must not be [partial](subsets.md). Unless it is the head office, the command waits up to `--timeout` until it has caught up.
- After a restore to before the expiry, the office may get a snapshot transfer instead of the partition's last changes. It then lists the table in
  `rowship.stale_table`, and `rowship wait` fails until you [delete that entry](../../../docs/tables.md#restore-a-backup-from-before-the-removal).

## What is refused

| Refused | Remedy |
|---|---|
| Rows refer to the partition by a foreign key | Delete them, or expire their partition first |
| A view, a function or a foreign key names the partition itself | Drop it. At another office, the migration [fails](../../../docs/schema-changes.md#when-a-migration-fails-at-an-office) until you do |
| A default or hash partition, or a partition below one | `DELETE` its rows. A range or list partition can expire with any kinds of subpartitions |
| A range of another type than a number, date, time, `uuid`, `bytea`, or `text` or `varchar` in a `C` collation | `DELETE` its rows. A list can have any key type |

## Locks and time

Each office runs two transactions:

1. The first detaches the partition, under a [short lock](../../../docs/locks.md) on the table and on those that have foreign keys with it. It reads none of the
   partition's rows. PostgreSQL scans the default partition and the referring tables, and Rowship the table's conflicts.
2. The second does not lock the table. It scans the table's tombstones, and drops the partition. At an office that has late changes of any table,
   or whose descendants have, it first scans the partition for them. Meanwhile the office builds no snapshot, and `verify` waits or fails.

On 4 busy cores, the command took under 3 s for 10,000 and for 10 million rows, and delayed a writer by up to 1 s. An office with late edits needed
2 s more for the larger partition. The [journal](../../partition-expiry.md#measurements) has the runs.
