# C102: a head office whose whole disk is older than all its children admits none (open)

**Found by** the tester of operator tools. It is the limit of [C7](bug-C7-outdated-tree.md).

**Cause.** Neither the database nor `tree.json` has a child's row, so the office equals one that has never had a child.

**Rejected.** Admitting each valid certificate: the same restore has forgotten which keys were stolen and retired, and a member may write
everything. The case is `head_older_than_children`.
`init` also reuses the authority in its directory, so the office that dials can belong to an earlier network.

**Narrowed.** `wait` and `verify` passed meanwhile. An office without neighbors now remembers each unknown office that has dialed it with a
valid certificate in the last minute. That is a critical problem in `status`, and `wait` and `verify` fail with the remedy.
`OutdatedTreeIT.waitAndVerifyFailAtHeadOfficeThatHasLostItsOnlyChild` shows it. There is no cost. Until a child dials, nothing tells the
office from a new one.
