# N8: two offices published one disputed edit, so it was listed twice

**Found by** `HubRollbackIT` in the stress test, once in two full runs.

**How it showed.** After a hub's rollback, each of the ten edits of its first history was in `rowship.conflict` twice, both times resolved. The tables were right.

**Cause.** The head office and the sibling both had that history, and their logs show that both disputed it, 1.2 s apart. Each publishes its copy under an origin of its own.
`AdoptionPublisher` skips a row that is already a loser, but only if the other office's copy has arrived by then. The order of the two publications is not logged, so this last step is from reading.

**Fix.** When the head office's merger examines a demoted loser that has the key, edit time and values of another, it withdraws one of them, as it does for a copy whose original arrives.
Late edits of retired offices are left alone, because they have IDs of their own and can be given equal times.

**Test.** `DuplicateLoserIT` plants the two copies, because no fault forces that race. Its first form failed once, in a run whose log has an anti-entropy repair of the planted row, so it now stops the depot's agent first.

**What remains.** A reviewer found by reading that two offices' distinct demoted edits with equal values can be given one time by `DemotedRank`. One of them is then withdrawn: its values stay listed, but not its office.
