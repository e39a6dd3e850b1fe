# V1: after a failover, a replica trigger missed changes

**Found by** the tester of recorded histories, by reading. A depot's trigger saw 20 of the 40 increments that two offices had made in turns.

**Cause.** A sender joins a backlog's small segments unless an office on the receiver's side has a replica trigger. The depot's fallback had none on its side, so it stored joined segments,
and relayed them after the failover. Those of the two offices then waited for each other, and `BaseGate` ended the cycle by skipping bases.

**Fix.** A sender now starts a segment at each change with a foreign base if any office has a replica trigger. It knows that already: each neighbor states it for its own side.
That covers moves too. A sender also chooses no snapshot for a side that has a fallback of an office beyond an observing neighbor, because that side could not replay it.

| Other option | Why not |
|---|---|
| The fallback states that it observes | It learns that from its parent, so two hubs that are each other's fallbacks would keep the flag for good after the trigger is dropped |
| Split a joined segment at the receiver | It no longer has its transactions' boundaries |

**Test.** `FallbackTriggerIT`. The rule for snapshots has no test.

**Cost.** In a network with a replica trigger, a backlog of rows that other offices wrote last is sent in smaller segments on all links, and a fallback hub replays a long backlog in place of a snapshot. Neither was measured.
