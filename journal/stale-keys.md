# Each start is treated as a restore of the sequences (L8, L310)

**Problem.** The key guard ran only after a recognized restore, and ended when the agent started. A snapshot of the disk has no sign of a restore (L8),
and Hibernate keeps a stale block of keys for as long as it runs (L310).

**Rejected: refuse every key below the incarnation's floor.** Each plain restart would cost Hibernate the rest of each block, and a key that an application had
stored elsewhere would be refused for good. The [earlier attempt](bug-L310-reserved-keys.md) concluded that the check cannot be narrowed, because `nextval` can precede all of Rowship's code.
That is true of the exact restored value, but a lower bound suffices.

**Decision.** The agent records each sequence's value once a second. Any backup that has the record has a sequence at or above it, so no value up to it is given again.
The advance reads how far any sequence has moved beyond its record, and stores that span in a sequence, because its transaction may fail. Only the values between the record and the
span are stale. The agent keeps those intervals, so a second restart does not release a stale block. A key's default advances the sequences first, and is never refused.

All sequences get one floor: the earlier floor, plus the clock's progress, plus what was drawn. It rises with the time of the restore, also if a sequence is ahead of the clock.
The token guard uses it to tell which keys no earlier incarnation can have issued.

**A wrong assumption.** `setval(sequence, max(id))` used to fail, because a default's keys were outside the range. They are now inside it, so after a restore that call put the sequence
back onto the lost keys. A key's default and the agent therefore advance again if a sequence is below the floor.

**Not built.** A login event trigger would spare the `40001` on PostgreSQL 17 and 18 only, and its failure would block all logins.

**Cost.** A direct `nextval` before the advance gets `40001`, also after a plain restart. A crash moves a sequence by 32 values, which looks like as many draws. So a key of another table's sequence can fall into a stale
interval when it is copied, and `rowship.accept_stale_keys` admits it.

**What remains.** If the clock is set back with the disk, nothing differs from the earlier run. A first `nextval` in the microseconds between the advance's read and its `setval` is missed if no sequence had moved.

**Tests.** `RestoredKeysIT`.

## A clock that is set back with the disk (the rest of L8)

**Removed.** If the clock was behind the last advance, the jump was the clock modulo a period. A clock that shows the same time at each start, as one with an
empty battery does, then gave the same keys after each restore. Before 2025 the jump of the ranges was 0, and `next_key()` failed on a negative `setval`. That jump is now
random. Two runs of m and n keys overlap with a probability of (m + n) in 2^33 for a range, and in 2^36 for `next_key()`.
`RestoredKeysIT.clockThatHasGoneBackGivesNewKeysAfterEachRestore` shows it. `KeyCounter` already raises all counters above the keys that come back, so only the time until the catch-up is exposed.

**Why no design removes the rest.** Take a disk that is started twice with the same clock, offline. Both runs have the same inputs, except for random bits. They may draw
keys at once, because offices write offline. So each draws from the same distribution over the office's finite keys, and the two can collide. A design can only lower the probability.

**Rejected: a random jump at each start.** It would lower that probability to (m + n) in R, for jumps below R. But a start with a set-back clock cannot be told from a quick restart,
so every restart must jump, and that costs the guarantee for a right clock:

- A restore must start above the keys of each restart that its backup lacks. With a right clock, it does so because a start at time t takes the counter 100,000 t.
- After a restart that has jumped by J, a restore within J / 100,000 seconds can start below or among that restart's keys. For R = 2^32, that is 12 hours, and the same
  probability of (m + n) in R. It is 0 today.
- The jumps add up, since a sequence must not go back. With R = 2^32, about 110,000 starts would use up a range, which a restart loop of 5 s reaches in a week.

So the choice is between a certain result for the ordinary restore, and a better probability for one whose clock is wrong too. The first is kept. By calculation, not measurement: two starts
whose clocks differ by a random 0 to 10 s overlap with a probability of about (m + n) in a million. The rows then meet as a logged conflict, so neither is lost.
