# C102: a head office whose whole disk is older than all its children admits none (open)

**Found by** the tester of operator tools. It is the limit of [C7](bug-C7-outdated-tree.md).

**Cause.** Neither the database nor `tree.json` has a child's row, so the office equals one that has never had a child.

**Rejected.** Admitting each valid certificate: the same restore has forgotten which keys were stolen and retired, and a member may write
everything. The case is `head_older_than_children`.
