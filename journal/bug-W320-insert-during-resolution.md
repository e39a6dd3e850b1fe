# W320: a resolution deletes a row that is inserted during the call

**Found by** the tester of recorded histories. Release 0.2.0 has it too. The row is kept in `other_replaced_rows`.

**Cause.** If the winner is a delete, `lock_stamped_row` locks nothing, and the `DELETE` of `save_loser` has a newer snapshot.

**Fixed** with [the scope of resolutions](resolution-scope.md): `save_loser` raises `40001` if that statement finds a row. The case is `insert_during_resolution`.
