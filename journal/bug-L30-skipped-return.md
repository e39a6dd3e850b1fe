# L30: a replica trigger destroyed a returning row

**Found by** the tester of the core: a `BEFORE INSERT` replica trigger returned null for an evicted row, which was then in neither the table
nor the log of any office.

**Cause.** The set-based return of [T1](bug-T1-quadratic-collisions.md) dropped the check of the inserted row count, so no release has that
bug. A trigger that modified the returning row had never been checked.

**Fix.** One query compares the stored rows with the evicted ones. A difference counts as a refusal: the row stays evicted with a
`return_error`, and the others return.

**Test.** `CollisionRecoveryIT.rowThatATriggerSkipsOrModifiesStaysEvicted`.

**Cost.** Each returning row is sent to the server twice, and probed once more.
