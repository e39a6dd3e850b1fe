# L23: an adopted row lost to a change that must lose

**Found by** the tester of the operator's tools. A second adoption replaced a row of the first, and a retired office's late delete
removed one.

**Cause.** Adopted rows, recovered rows and late edits all have version 0, so the later edit time won among them.

**Fix.** `DemotedRank` compares each such change with the stored row as it enters the network, and lowers its edit time below that
row's if it would win. A retired office's edit still replaces its own late insert. Offices of every release rank the result alike,
and rows that 0.2.0 adopted are protected too.

| Not built | Why |
|---|---|
| Version 1 for an extra row | It would beat an offline office's saved insert, and miss the rows that are already adopted |
| A new version of the stored row | It would be a false loser beside each concurrent edit |
| Version -1 | Release 0.2.0 recognizes a demoted change by version 0, and would merge it |

**Limit.** If two hubs accept the same late edit at once, and only one has the adopted row, the copies of that change differ in their
edit time. This was not reproduced.

**Test.** `AdoptedRowRankIT`.

**Cost.** Such a loser's `losing_edited_at` is not its real time. Two more queries for each block of demoted changes; not measured.
