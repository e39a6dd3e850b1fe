# Status, wait and the conflict browser

The constraints were links of 50 kbit/s, 200 offices, and clocks that are days apart. The times below
are from a 32-core host that other work kept at a load of 25 to 70, with PostgreSQL 15.

## Wait spreads over the tree

Asking each office directly sends one knowledge (about 15 bytes for each origin) to each office. From a
depot of a 200-office network that is an estimated 600 kB on one link, or 100 s at 50 kbit/s, so it was not
built. A probe instead crosses each link once, and each office merges its neighbors' results.

The first probe collects all logged knowledge, and not only each office's own changes: a retired or restored
office's changes may exist only at a neighbor. The second probe waits until each office has applied that union.

An idle 7-office network answers in 0.18 to 0.23 s. The first call after a start took 1.7 s.

## A migration creates changes after the first probe

`MigrationIT.addsAndRemovesATable` failed at random: after `table add` and `wait`, a depot had 2 of 3 rows. No row was
lost. The hub had answered the first probe before it ran the migration, which then captured its existing row, so the
union lacked that row. The values that a dropped column or a removed table discards had the same race.

Each office now reads its schema versions before it seals. If one had not run the last migration that any had
received, both probes are repeated. Always running two rounds would be simpler, but would double each wait under load.
The required version is that of the first round, so later migrations cannot prolong the wait without limit.

## Status is pulled

Pushing each report to each office costs a depot 199 reports in each interval, whether anyone looks or not.
So the background pull is limited to one report a second on a link, and a request refreshes the tree.

On an idle 7-office network, a depot's link carried 47 B/s in and 32 B/s out, as the agent counts frames.
In `TreeAnalyzerTest`, a refresh of 200 idle offices costs a depot less than 5 kB; busy ones compress worse.

Lag needs no shared clock because each stage measures its own wait. The cost is that there is no end-to-end figure.

Two first versions were misleading:

- A link without delay showed up to 1.0 s of lag. The oldest unshipped entry is looked up once a second, and it
  kept ageing after its acknowledgement. The lookup now stores the age.
- A backlog of a million rows counted as "up to date" for its first 2 seconds. Its size now counts too.

## A million conflicts

`rowship.conflict` is a security barrier, so a query cannot read it in index order. Counting through it took
1.4 s. Pages therefore select their IDs in the log and read only those from the view.

Directly after a million real conflicts had arrived, resolving 1,000 took 22.7 s, and 0.2 s on the next request.
With the statistics removed, the plan for each lookup by ID combined the ID index with a scan of the
primary key's `table_id` prefix. With `table_id` in the ID index, it took 0.4 to 1.3 s without statistics.

One set-based insert would keep winners faster than `resolve_conflict` does, but would repeat its rules.

## Login

Cookies are shared between all ports of a host, so any other local server would receive one. The console keeps
a bearer token in local storage instead, which also leaves nothing for a cross-site request to use.
