# Y4: the time that snapshot transfers lost under faults

**Found by** the fault test on 40 hosts. Nothing below was measured on 40 hosts.

## An exchange retried for 88 s with "local changes that could not be mirrored"

**Cause.** An exchange needs two passes and its lock without a write that the mirror gets wrong. Replay writes through the same mirror, and a change
that collides in the shadow, or swaps deferrable values, is such a write. So one channel with such a backlog starved the exchange, although no
application wrote.

**Fix.** After three such passes, `ApplyPause` stops all channels until the attempt ends, for at most 4 to 16 s. If the passes stay dirty, applications
are the cause, and the pause ends early. The channels then run three times as long.

| 40,000 rows beside a third office's changes, one run each on a busy machine | Merge |
|---|---|
| Before, with colliding values | 59 s, then in place |
| Before, with swaps | 53 s, then in place |
| With the pause alone, with swaps | 2.6 s, by an exchange |

**Test.** `ExchangeBesideReplayIT`. **Cost.** While applications make such writes, apply pauses for up to a quarter of the time.

## A migration discarded a whole exchange

Two mistakes, both found by reading, made that more frequent and more expensive. Their gains were not measured.

- Migrations and large backlogs wait for an exchange's last phases, unless it has been delayed for 10 s. That time ran from the first delay, through
  all later work. Now only the delays count, and the limit is the estimated time of a repetition, between 10 and 45 s (`MergeCostsTest`).
- Each attempt that only waited for a migration raised the factor of `RetryDelay`. An exchange that a migration then discarded was followed by up to
  60 s of nothing. A new catalog version now ends the delay and resets the factor. No test asserts that, because it is only a speed.

A run on 40 hosts from before these changes converged after 150 s. At three depots, a migration first waited for an exchange, and then discarded it. Their
merges took 117 to 159 s, of which the last attempt needed under 50.

**Still open.** In that run, copying the unchanged rows took 43 to 56 s at three depots, and one exchange without a repetition took 115 s. A migration during the load discards the load, which takes up to 37 s for 12 million rows. Letting it wait would stall each
channel that has later changes for the whole exchange. Migrating the shadows would need a second implementation of each statement.

## A second exchange after a switch of the uplink

**Not fixed.** The first guess was that the fallback's planner chose a snapshot while the receiver was merging the parent's, and kept that decision. By
`CatchUpCosts`, that takes over 4 million changes on a fast link, which is about all that the run had. More likely, the fallback's log began after the first snapshot,
by an expiry or by its own merge, and then it has nothing to replay. The second snapshot has only the difference, but an exchange costs by the table:
`MergeCosts` estimates 51 s for 12 million rows. In place is faster below about 2.5 million rows, but blocks writers for 23 s a million, which is Y10.
