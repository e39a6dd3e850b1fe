# Retirement, adoption and moves

## No cutoff

The design gave the retire record a knowledge cutoff, and ranked that office's later changes below all others. Then the
rank of a change depends on whether the record has arrived. An office that applied such a change earlier must find it
in 12 million rows and demote it. The row that it replaced is no longer stored anywhere in that office, so it has
nothing to put back. The fast path's rule that a successor outranks its base breaks too.

Chosen instead: a change's rank is fixed when it enters the network. The first active office either accepts it as it is,
or, if it knows of the retirement, logs a copy with version 0, epoch 0, no base and a derived origin. The conflict rule,
the fast path and the state transfer need no change, and arrival order cannot matter.

- The copy has another change ID because the original may have entered elsewhere. One ID with two stamps would diverge.
  Two IDs cost at worst a needless conflict.
- The derived origin is the original with one bit flipped, so a repeated handover is dropped by knowledge.
- Late edits lose their bases, so each one is a conflict, not only the last. Keeping the chain would need versions
  below 1 that still increase.
- A late insert of a new key is the only head, so it is inserted. A stolen server could use that, hence
  `--refuse-late-edits`. Changes of internal tables are always dropped.

What the cutoff protected was the token. The retired holder's release can be in transit at epoch e + 1 with a high
version, and would outrank the head office's writes after a take-back at e + 1. Only the manager grants, so e + 1 is the
most that the retired office can reach, and the take-back raises the epoch far beyond that.

## Adoption

Adopted rows use the same lowest rank. They are appended to the local log as if received, so the ordinary applier inserts
or logs them, at the adopting office as well. Writing them through the triggers would have made a differing row win,
and would have needed a second writer of conflicts.

A dry run needs the network's rows. Comparing before the installation would need a second transfer protocol or a
scratch database, so `join --adopt` only sets the rows aside, and `office adopt` publishes them.

## Finding the new parent

A depot whose hub is dead cannot hear of its move. Neither can one whose old hub applies the move and closes the link
first, or one that is restored from before the move.

| Option | Verdict |
|---|---|
| Run the command at the depot too | Manual in all three cases, and two offices would write the membership |
| Former parents keep admitting the depot | Does not help with a dead hub |
| Rotate the dialer over other hubs | Delays the reconnection after every ordinary outage |
| Probe other offices beside the dialer | Chosen. The answer is kept only in memory, since it can be found again |

The trigger is an unreachable head office, not a closed link: a hub that lost only its uplink keeps its children.

The head office's database serializes membership changes. A restored head office can still make two that combine to a
cycle, so each office repairs what it reads by the same function.

## Refusing reads before the first copy

`CONNECTION LIMIT 0` and revoked privileges give misleading errors, and the first also blocks local tables. A policy is
not evaluated on an empty table, but the planner folds an `IMMUTABLE` function in it, and that raises the error. The
policies are dropped at the start of the merge: at its end, a lock timeout would discard the whole merge.
