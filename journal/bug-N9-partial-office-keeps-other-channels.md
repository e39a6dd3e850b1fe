# N9: a partial office kept other offices' segments while the head office was down

**Found by** CI: `SubsetIT.depotKeepsItsOwnSegmentsUntilTheHeadOfficeHasThem` timed out in one of about eight runs. Row subsets are not released, so no user has met it.

**Cause.** A partial office keeps its own segments until the head office has them. `IdlePeerPositions` turns the head office's statement into one position for all channels.
If the head office stopped before it had stated the depot's last edit, that position stayed before the edit, and the later segments of every other channel stayed too, up to `max_log_bytes`.
The test passed only if a statement came between the previous test's last edit at the depot and the kill.

**Fix.** At a partial office, idle peers hold back only its own channel, because it replays no other.

**Test.** The test now starts with two edits at the depot. It then failed without the fix, and so did a variant that kills the head office as soon as its rows have arrived.

**A wrong guess.** The first fix exempted only the statement that `HeadProgress` polls. The head office can also be the depot's fallback, and then states its progress on the idle connection.
