# Y7: token requests timed out behind other offices' backlogs

**Found by** the fault test on 40 hosts, where 5 to 8% of the requests were granted. The most frequent cause without a recent fault was "in transit behind other changes". The checker accepted every timeout.

## Causes

Each has a small form in `experiments/token_lag.py`: four offices on 4 shared cores, in which a row lock blocks one channel at one office.

| Cause | Fix | Case | Before | After |
|---|---|---|---|---|
| A grant that lacked its base stopped the head office's channel for 1 s, which is the calls' timeout | It is deferred after 100 ms | `waiting_grant`: another row's call, 7 times | 998 to 1,040 ms | 102 to 112 ms |
| Deferred transfers were applied one epoch of a row at a time, and a channel looked for ready ones every 100 ms. Each segment also scanned all of them | One batch takes all ready transfers of a row, each commit starts a poll, and they are indexed by row | `transfer_backlog`: the busiest row's token | 7.3 s behind 2,130 transfers | 0.8 s behind 2,351 |
| An office that was behind got each token that it requested, and kept it until it had caught up. It soon had all busy rows | Others pass its request until it has applied the row's earlier transfers (`GrantAdmission`, `KeyState.awaitsDeferredGrant`) | `lagging_requester`: the other offices' calls within 1 s | 409 of 501 | 546 of 558 |
| The same happened if the head office was behind in the requester's channel, which carries the release | Others pass it until the head office has applied what it had logged of that channel | `outgoing_backlog` | 214 of 330 | 562 of 572 |

The first two fixes were measured in one build, by separate cases. Each figure is from one run on a busy machine. In the last two cases the office lags for only 15 s; without the fix, its share of the tokens grows with that time.

**Tests.** `LaggingRequesterTest`, `TokenGateTest`, and `TokenHistoryIT.officeThatIsBehindDoesNotTakeAContendedToken`.

**Cost.** An office with a constant lag waits twice that lag for a contended row. An office with an outgoing backlog used to get such a row at once, and now waits. Requesters send one more message, at most every 100 ms.
The earlier deferral slows a short catch-up without a blocked channel: `offline_transfer_backlog` took 1.2, 1.2 and 3.4 s before, and 2.6, 2.3 and 4.1 s after, for 2,000 to 3,100 transfers. That was not traced.

## Rejected

| Option | Why not |
|---|---|
| Compare the epoch in the request with the manager's | It needs no new message. But later holders' edits overtake the grants, so a lagging office often shows the current epoch |
| An office that is behind requests nothing | With a constant lag and short timeouts it would never get a token, not even one that nobody else uses |
| Apply a grant before a release that wrote nothing | It would shorten chains of unwritten turns. The new holder would then use a row whose history has gaps |

The first version of the last fix sampled an office's channel only at that office's requests, and reached 382 of 480. The requests of the first second passed, however old the backlog was.

A wrong guess: turns that write nothing would make long chains. Such a turn keeps its token for 1 s, so there are few. The chains come from calls that time out while their grant is in transit.

## What stands between this and 99%

One run of `forty_hosts.txt` on 40 hosts had these fixes, except the sampling, and other changes. It granted 10,124 of 39,501 requests, or 26%. Of the 7,953 requests between healthy offices, 60% were granted within 1 s.

| Failure | Requests |
|---|---|
| In transit behind other changes | 1,106 |
| The holder's tokens are suspended | 664 |
| The manager has not answered | 521 |
| Pending | 500 |
| The holder has not answered | 261 |
| Others | 91 |

These were not traced singly. The following causes are known from the code, the head office's log or local runs.

- **Collisions.** A change that collides on a unique value stops its channel until its dependency vector is applied, and transfers wait behind it. During a catch-up, that includes the backlog. See [the measurement](fault-testing.md#why-13-offices-granted-187-of-10184-token-requests).
- **An office with a backlog counts as healthy** 10 s after its fault. Its own requests still fail, as do those for the rows that it held, because a holder must have each earlier holder's transaction.
- **Suspensions outlast the 10 s.** After its restore, the head office needed a snapshot transfer of 45 s. A restored office also waits for each neighbor, which is often down in that schedule; see [E5](bug-E5-offline-office-suspends-tokens.md).
- **A hub between two healthy offices** can be paused or cut, and a failover takes seconds. Of the 3,143 failures, 1,567 were timeouts with no fault on the path and no cause in the workload.
- **The workload keeps tokens.** In a local run with 5 offices, `acquire_table_tokens` caused 24 failures among 1,520 requests between healthy offices, or 1.6%. The busiest key gets 3.2% of the requests,
  which is 9.5 a second at the default rate, and each of its turns crosses up to six links.
- A backlog on a thin link towards the head office is not in its log yet, so it delays no grant.
