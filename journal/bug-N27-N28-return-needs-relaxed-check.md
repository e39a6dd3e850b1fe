# N27, N28: an evicted row's return that needs a relaxed check was late, or never happened

**Found by** the tester of clients. `wait` passed while one office lacked such a row for 15 s (N27). Beside rows that a domain refused, the row never returned (N28).

**Cause.** The monitor recorded the return as refused, gave only a table's last refusal to `CheckRelaxer`, and declared the changes checked.

**Fix.** `RejectedReturns` collects each rejecting constraint. A return that a relaxation permits without a delay is pending instead of refused. The monitor then
repeats its pass, and does not advance the version vector that `wait` reads.

**Cost.** `wait` now also waits for the relaxation's table lock.

**Test.** `MigrationEvictionIT.waitCoversAReturnThatNeedsRelaxedChecksBesideRefusedReturns`.
