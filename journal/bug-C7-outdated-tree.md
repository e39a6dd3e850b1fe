# C7: a restored, recovered or moved office never reconnected

**Found by** the tester of the operator's tools.

**Cause.** An office knew the tree only from its database, or from the `network.yaml` of its join. It asked only the offices in that
tree, at their old addresses, and none of its former descendants.

**Fix.**

- A refusal names the refused office's parent and its address, and `ParentFinder` asks that one next. This also serves a restore of
  the whole disk.
- The agent keeps a copy of the tree in `tree.json`, with each row's change ID. A row whose change the database lacks is a further
  candidate, and so is each office of `network.yaml`.
- A restored office admits a child by such a row, once that child dials. This lets a head office return whose children are all newer
  than its backup. The row is saved only after the child has confirmed it, so the link delivers it again.

**Rejected.** Replacing the database's tree with the file's: after a restore of all offices, it would keep members and retirements
that no database has, and tokens would wait for them or be revoked.

**Limit.** A head office whose whole disk is older than all its children must invite or move one of them again.

**Test.** `OutdatedTreeIT`.

**Cost.** One more query of `rowship.office` every 200 ms, and one more TLS handshake with an unreachable parent in each search; not measured.
