# The upgrade to format 3

An office replaces its SQL only when its stored format is older than the release's, so no fix in SQL reaches a user of
0.2.0 without a new format.

## Raising the number alone is wrong

`Hello.isUpgraded()` and `rowship.get_outdated_offices()` compared a peer with the current format. With format 3 they would
have taken an office of 0.2.0 for one of 0.1.0: merging and whole-table tokens would have stopped, collisions would have been
ranked by the rule of format 1, and a lost migration could not have been recovered. Each feature now names the format that
introduced it: `Hello.hasFormat(2)`, `rowship.get_outdated_offices(2)`. The function without an argument remains for operators.

## One path for three starting states

A database can have format 1, format 2, or format 2 with an upgrade that 0.2.0 left unfinished. The stored number does not
tell the last two apart, and a new installation of 0.2.0 has no record of the upgrade scripts. So each step of format 1 tests
for what it removes: a table's function `capture_N`, and the table `changed_tombstone`.

In a database of format 1, the table scripts of format 2 and `upgrade/before` run ahead of the newer table scripts. Otherwise
a column that a newer script adds would precede one that `upgrade/before` adds, unlike in a new installation.

## Tests

`Format3UpgradeIT` upgrades a network of 0.2.0 under load, interrupts the upgrade, uses the features of format 2 beside an
office of 0.2.0, compares the upgraded schema with a new one, restores a dump of 0.2.0, and finishes an upgrade that 0.2.0
began. `UpgradeIT` does the same from 0.1.0. Its expected release and format numbers rose by one, and nothing else in it changed.
