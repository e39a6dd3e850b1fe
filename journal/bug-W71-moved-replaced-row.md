# W71: a conflict whose token had moved showed no replaced row

**Found by** the tester of the core: read an eviction, acquire its tokens, and keep the loser. That ID said `kept = loser` without a
`replaced_row`, and its `winning_row` could differ between offices.

**Cause.** A transfer gives the evicted row a new entry. The call resolved both IDs, but logged the winner only for the new one.

**Fix.** It logs the winner for both. Further colliders and cascades are listed under the new ID.

**Test.** `ProtectedViolationIT.conflictThatWasReadBeforeItsTokenMovedShowsTheReplacedRow`.

**Cost.** One more replicated row for such a call.
