# Hold only a depot's rows

By default, every office holds all rows. A depot can instead hold and receive only its own rows of the large tables. That saves its disk and
its link, and shortens its first copy and its catch-up. `rowship demo subsets` shows a shipment that moves between such depots.
With `--directory DIR --keep`, it leaves the cluster running, and its `network.yaml` and `schema.sql` in that directory.

| Term | Meaning |
|---|---|
| Scope | One to four integer or text columns of a table's primary key, which say to which sites a row belongs |
| Shared table | A table without a scope. Every office holds all its rows |
| Subscription | The values that an office is interested in. They are your own site codes, not office IDs |
| Partial office | An office with a subscription. It holds a row if any scope column has one of those values |
| Full office | Any other office. The head office and each office with children are full |

## Set up

```yaml
offices:
  head:    {id: 1, address: "head:7480"}
  hub-1:   {id: 2, parent: head, address: "hub-1:7480"}
  depot-1: {id: 3, parent: hub-1, subscription: [10, 11]}
tables:
  customer: {}
  shipment: {scope: [from_site, to_site]}
  scan:     {scope: [from_site, to_site]}
```

```sql
CREATE TABLE shipment (id bigint UNIQUE, from_site int, to_site int, PRIMARY KEY (id, from_site, to_site));
CREATE TABLE scan (
  id bigint UNIQUE, shipment_id bigint NOT NULL, from_site int, to_site int, PRIMARY KEY (id, from_site, to_site),
  FOREIGN KEY (shipment_id, from_site, to_site) REFERENCES shipment ON UPDATE CASCADE);
```

`depot-1` holds each shipment from or to the sites 10 and 11, with its scans. `UPDATE shipment SET to_site = 20` *reroutes* a shipment: it leaves the
depots that no longer hold it, and arrives at the new one, with its scans. Keep `UNIQUE (id)`, so that an ID cannot exist with two routes.
Index each scope column, so that a parent finds a small depot's rows without reading the whole table.

In a running network, upgrade every office to release 0.5.0 first. Then use these commands:

```sh
rowship table add pallet --scope from_site,to_site
rowship office invite depot-9 --id 9 --parent hub-1 --subscription 10,11 --output FILE
```

In a [local cluster](../../../docs/local-cluster.md), `rowship cluster add depot-9 --parent hub-1 --subscription 10,11` invites and starts the office.

List each value; there are no ranges or patterns. A text matches only with the same letter case. `rowship office list` shows the subscriptions, and `rowship table list`
the scopes. `status`, `doctor` and the console show them too.

**A subscription never changes.** To give a depot other sites, or to make a full depot partial, invite a new office with a new ID and an empty database. Stop the old
one's applications, run `rowship wait`, and [retire](../../../docs/runbooks.md#retire-an-office) it. A rebuild keeps the subscription.

A partial office can use a [fallback](../../../docs/failover.md), but cannot be one, and cannot be promoted. Keep at least one full office beside the head office.
A first copy never comes from a partial office, so only a backup could otherwise restore the head office.

## Convert existing tables

A dry run prints the script that gives tables their scope. Name a table together with all tables that reference it. Only the first needs the scope columns.
The exit code is 1 if an obstacle remains that the script cannot remove.

```sh
rowship table add shipment parcel scan --scope from_site,to_site --dry-run > convert.sql
rowship schema apply convert.sql
rowship table add shipment parcel scan --scope from_site,to_site
```

Before `init`, put the scopes into the network file, and use its [fix script](../../../docs/existing-database.md). Read the script first. It locks the tables while it builds
their indexes and updates each child row. It:

- adds the scope columns to each primary key. The earlier key stays as a `UNIQUE` constraint with the same name, so `ON CONFLICT` works as before;
- adds the scope columns to each child table, and a trigger that fills them from the referenced row, so inserts need not name them;
- extends the foreign keys between these tables by the scope, with `ON UPDATE CASCADE`. All rows that a child row references must then have its scope.

| The script leaves to you | Remedy |
|---|---|
| A scope column that allows `NULL` | Make it `NOT NULL`. Give a row without a site a value that no office subscribes to, such as 0 |
| A child table without a `NOT NULL` foreign key to a scoped table | Make that key required, or drop it and keep the table shared |
| A foreign key between tables that each have their own scope columns | Drop it, or extend it by the scope yourself |
| A view that groups by the earlier primary key | List all its selected columns in `GROUP BY` |
| A foreign key from or to a single partition | Put it on the partitioned table |
| A new child of a table that already replicates | It must be empty at every office. Convert it before the application writes it |

A table that already replicates cannot change its scope. Stop its writers at every office, run [`table remove`](../../../docs/tables.md#remove-a-table) for it and its child tables,
and then convert it. Each office sends the rows that it has at `table add`, so first run `rowship wait`, and empty the tables with `TRUNCATE` at every office but the head office. Restart the
applications after `rowship wait`.

### What the application notices

- **`GROUP BY id` no longer covers the other columns**, because PostgreSQL allows that only for a whole primary key. List the selected columns in `GROUP BY`.
- An insert without a column list, and `SELECT *`, see the child tables' new columns.
- A child row needs its referenced row at once, also if the foreign key is deferred. Load fixtures with the parents first.

### Django

The models and queries stay as they are. Django groups by the primary key in `annotate`, unless you add these lines to `settings.py`:

```python
from django.db.backends.postgresql.features import DatabaseFeatures
DatabaseFeatures.allows_group_by_selected_pks = False
```

[`rowship_migrate`](../../../docs/schema-changes.md#flyway-django-and-hibernate) works as before, also for renamed models and fields. It gives the table of a new many-to-many field the
scope of its model. Convert the table of a new child model with the three commands above. Django does not know the extended foreign keys, so a migration that changes
the type of such a key needs hand-written SQL.

## At a partial office

A write fails with `RS003` if it:

- inserts a row that the office does not hold, or reroutes a row out of its subscription. Do that at a full office, or keep the depot in a further scope column;
- deletes a row of a shared table that a scoped table references, or changes its referenced columns. The foreign key could not see the other sites' rows.

Queries, triggers and constraints see only the rows that the office holds. So compute totals over all sites at a full office. An upsert or a `get_or_create`
does not find another site's row, and inserts a second one. If the two collide in a unique constraint, that is an open [conflict](../../../docs/constraints.md) at the full offices.
The depot shows its own row until you resolve it there.

A conflict is logged only at the offices that hold its key. `rowship verify` compares a partial office with its parent, and reports a row that it should not hold.
Only full offices vote in a repair. `table add` waits at a partial office while the table has a row there that the office does not hold, and `rowship schema list` names that row.

## After a lost disk

If a full office loses its disk, some of its edits may survive only at partial depots. Once every active office has confirmed that it cannot deliver them, those depots
send their rows to their parents. Until then `rowship wait` does not return, so reconnect or retire an office that is offline.

Recovered rows lose their transaction boundaries, and an earlier version of a row can appear as a conflict's loser. An edit that no surviving office held is lost with its disk.
If that office was retired and returns, it hands over those edits as late edits.

## Limits

- **A scope is not an access control.** Offices still [trust each other](../../../docs/security.md), and the rows that a conflict's resolution replaces go to every office.
- A scoped table cannot have [tokens](../../../docs/tokens.md), and a shared table cannot reference it.
- A reroute replicates as a delete and an insert. So an offline edit during a reroute conflicts with the delete, and is not [merged](../../../docs/merging.md). If it wins, the two
  routes collide in `UNIQUE (id)`. Two concurrent reroutes are an [open conflict](../../../docs/conflicts.md#changed-keys) at the full offices, with or without that index.
- A child row that is inserted offline during a reroute is reported as an [orphan](../../../docs/constraints.md).
- A subscription has up to 1,000 values of up to 100 characters, without commas or dollar signs.
- A hub holds and applies all rows, and every office runs every migration.
- `verify` compares each partial depot by itself, so the parent reads that depot's rows once more.

## Cost

This is one run of `rowship bench subsets --depots 3 --rows 1000000 --rate 1000 --live-duration 20s --mbit-s 10`, with all offices on 4 busy cores, and with
[column deltas](../../../docs/column-deltas.md) on every link.

| A depot's share of the shipments | 100% | 32% | 3% |
|---|---|---|---|
| Disk | 609 MB | 211 MB | 22 MB |
| Link, for the first copy | 53 MB | 17 MB | 1.7 MB |
| Link, after it has missed a change of every shipment | 5.4 MB | 2.1 MB | 0.4 MB |
| Link, during 20,000 live edits of the network | 344 kB | 153 kB | 55 kB |

Under light traffic, most of a depot's link bytes and CPU time are fixed, as they are for a full office with so few edits.

While a partial depot's changes keep arriving, its parent collects them for up to 25 ms. Changes of shared tables do not wait. In a busy network, the depot
confirms its edits about once a second.

Depots that join together get their first copies from one scan of the parent's tables. Those that return together share one read of its log, and a slow one
delays no other. After a long outage, a depot gets a
[snapshot](../../../docs/architecture.md#snapshot-transfers) of its rows instead of a replay.

The trigger that fills a child row's scope adds about 50 µs to its insert. Inserts that name the scope columns need no such trigger.

## Design

A [partial office](subsets.md) holds only the keys that match its subscription. The scope is part of the key, so an office has all of a key's
history or none, and each key replicates as usual among the offices that hold it.

A parent drops the changes that a partial child does not hold, and keeps their counters. So that child's version vector means: it has each of these
changes whose key it holds. It proves no copy of another office's change. Upward, a partial office replays only its own channel.

All partial children share the stored entries and decoded blocks that the parent caches. One link at a time decodes a long backlog, and the one that is
furthest behind goes first, so the links converge on one position.

## Partial offices

The vector of a [partial office](subsets.md) means "I have each of these changes whose key I hold". Its parent drops the other changes and keeps their
counters. So that vector proves a copy only of the office's own changes, and the code gives it the type `PartialVersionVector`.

- A partial office replays only its own segments. It keeps them until the head office has them, within `max_log_bytes`.
- Its *surplus* is the other offices' counters that it has and its parent lacks, as after a move. It sends no snapshot while it has a surplus.
- Merges and comparisons touch only the keys that both offices hold.

### Row recovery

After a lost disk, a change can survive only at partial offices. A depot that keeps a surplus tells the head office, which asks all offices every 2 seconds.

1. A counter is lost if a partial office has it, and neither a full office nor its origin can deliver it in two consecutive rounds.
2. Each partial office with lost counters sends its parent a snapshot.
3. Once the head office has those rows, it adds the remaining lost counters to its vector. They belong to changes that were replaced, or that no
   surviving office held.

Step 1 needs an answer from each full office, and step 3 from each office. `rowship status` at the depot names the missing ones. Recovered rows lose their
transaction boundaries, and an earlier version of a row can be logged as a conflict.

## 250 offices

This network has a head office and 6 hubs with 8 shared cores and 12 million rows each, and 243 [partial depots](subsets.md) with one core. The returning depot has four. The table has five indexes,
and all depots write, at 3,000 edits/s in total. Each link has a round trip of 20 ms, and the first hub's depots have 10 Mbit/s. The hypervisor took up to a third of a hub's time.
Each figure is one run of `rowship bench --workload scoped` on [separate hosts](../../../docs/performance.md#separate-hosts).

| Measure | Result |
|---|---|
| First copies of all offices, after the head office has started | Under 3 minutes |
| Time until a live edit is visible four links away, p50 and p99 | 124 and 330 ms |
| Time until every office has one depot's 2 million changes | 152 s |
| Live p99 meanwhile | 415 ms |
| Time until the first hub's 41 depots are current, after they have missed a change of 95% of the rows (`--miss-all`) | Over 5 minutes; `status` estimated 44 ([T341](../../../docs/known-issues.md)) |
| Time until a killed hub's 41 depots have links to the five other hubs | 2 s |
| An agent's resident memory | About 190 MB at a small depot, and up to 3 GiB at a hub |

A hub's agent needs about 2 cores for the live edits alone. Higher rates and 100 million rows are not measured.

`rowship bench subsets` takes the same three options, with three more hosts than `--depots`. It starts with the depots' first copies, so each run needs new offices.
Start those with `ROWSHIP_FORCE_THIN_LINKS=true`, so that all depots get the same [encoding](../../../docs/column-deltas.md), as in a local run.

The same offices can then measure a failover. The command prints "Ready for the fault", and ends once the route follows the tree again:

```sh
rowship bench failover $options --failing hub-1
benchmarks/office.sh kill 1 /srv/office input       # on the host of hub-1; or pause, pause-database
benchmarks/office.sh start 1 /srv/office input      # 30 s later; or resume
```

To time a promotion, pass `--failing head`, kill the head office, and run `office.sh promote` on a hub's host.

## Known issues

| ID | What happens | How to avoid it |
|---|---|---|
| T341* | Partial depots that return together after a long outage can miss the 2 minutes by far. Among 250 offices, 40 of 41 depots still had most of their backlog after 5 minutes. Run the [benchmark of 250 offices](#250-offices) with `--miss-all` | Restore their links a few at a time, which is untested |
| T401* | Among 250 offices, a hub with 40 partial depots takes about 14,000 changes/s from one returning depot, so 2 million changes miss the 2 minutes. Run the [benchmark of 250 offices](#250-offices) | Fewer depots or faster cores at each hub should help, which is untested |
