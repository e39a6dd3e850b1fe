# Rows that `verify` cannot decide (W10)

**Problem.** A resolved loser that is in transit, and that the other offices have already deleted, makes its predecessor look like a
difference. A resolution does not name its key, so the comparison tries pairs of a key and a change in transit, up to 100,000 for a table.
Beyond that it reported the row, which was a wrong answer.

**Options.** Trying the pairs at each office only moves the limit. Storing the key in each resolution would keep erased keys for good.

**Decision.** Beyond the limit, a row that differs only in its losers is counted as undecided. `verify` exits with 1 and says so, and
`--repair` leaves the row alone. A row whose winner differs is still reported. Anti-entropy still merges such a row's heads: that is right in
either case, and skipping it under constant traffic could leave a lost loser undelivered.
