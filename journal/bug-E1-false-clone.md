# E1: a stall halted a depot as "another copy"

**Found by** the design reviewer and the tester of failover faults. After a promotion, or a move to the fallback on which its agent had started, an upward stall of 5 s halted a depot for good.

**Cause.** During a stall the agent dials again. Once the first connection recovers, the parent pings it, and refuses the second with the priority of the answer. The agent took an equal priority for a
copy unless it had had a link to its parent. That flag was set only if the peer was the parent when the connection was established.

**Fix.** Each agent session draws a random run ID, and states it in its first frame. A refusal names the run ID of the agent that has answered, and the dialer compares it with its own.
Both are JSON fields, which a peer of format 4 drops. Without the ID, an agent ignores an equal priority from any office to which it has had a connection, in whatever role.

A second cause was found by reading: attempts shared a pending ping. A pong that was stalled in transit could so refuse the agent's own successor after a restart. A later attempt now gets a later ping.

**Rejected.** The ID in the pong, as the review suggested: a parent of format 4 closes the connection on a longer pong.

**Test.** `CloneCheckTest`. It caught the first version of the fix, whose field was not in snake case and was dropped.

**Cost.** At most 30 bytes in each frame of revocations. Of two block copies with equal priorities, the one that the parent refuses now halts also if it has had a link before. It used to keep dialing, with its tokens.
