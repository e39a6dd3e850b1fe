# A set-aside undid valid edits, deleted rows and made false conflicts (J1 to J9)

**Found by** three testers: of a recorded history, of applications and of design faults. The automatic set-aside, which caused J2, J5, J6 and J8, is
[replaced](relaxed-checks.md). `rowship conflict set-aside` remains for rows that no table can hold, and shared four of its faults.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| J1 | Five valid transfers before the rejected edit were undone in one account | The replacement repeated the stored row, and the valid edits were in the rejected edit's segment | It repeats the dry run's last accepted change, and names that as its base. An edit whose ancestor is still in another channel is not set aside yet |
| J3 | An edited row left every office | The origin has no earlier version, so it deletes. It did so before the head office had acted, or although that had accepted the row | The origin has the head office act, and deletes only the rows that are losers there |
| J4 | A corrected row got an open conflict, and a merge function restored its old value | The replacement lost to the correction, like any edit | A marker identifies a replacement that only repeats what the origin had overwritten. The head office resolves it if it loses |
| J7 | The command failed on a row that a new index cannot hold | An index build reads the rows that its own transaction has deleted | The rolled-back search rewrites the emptied table |

Dropping the rejection of a row that a later change corrects was the first idea for J4. The invalid state is still written if a replica trigger observes each change, or if
the correction is too far ahead, so the channel would wait for good.

**Cost.** A row that blocks a migration can be set aside only with a link to the head office, which must have release 0.5.0. A replica trigger at the rejecting
office sees the valid edits of the rejected edit's segment as one update.

**Still open.** A snapshot has only each row's last version, so a row that it rejects loses its unapplied valid edits. The command still splits the rejected edit's
transaction, and still handles one row at a time.

**Tests.** `SetAsideIT`.
