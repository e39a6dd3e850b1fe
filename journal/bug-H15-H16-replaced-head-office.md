# H15 and H16: a replaced head office kept acting as one

**Found by** the testers of failover and of the documented limits, on release 0.4.0.

| Bug | How it showed | Cause |
|---|---|---|
| H15 | A hub was restored to before a promotion, met the restarted old head office, and relayed its unshipped grant. A depot and the new head office both wrote the row | The old head office's tokens were suspended, but it shipped its earlier changes to any child |
| H16 | A retired old head office confirmed receipts for edits that nobody else had | `has_reached` trusted `rowship.office`, which a retired office never updates |

**Fix.** After a database start, a head office must be confirmed (`HeadConfirmation`). A promotion fences all its children, so one child without a sign of a restore suffices.
So do all children together, resumed tokens, and `office vouch`. Until then it confirms no receipt, neither its own nor another office's. If a table is protected, it also ships nothing.
A retirement or a halt ends the confirmation.

| Rejected | Why |
|---|---|
| Only add `NOT is_retired()` to the receipt | An old head office that has restarted and has not yet heard of the promotion would still confirm |
| Require resumed tokens | One offline hub would stop all receipts and all changes of a rebooted head office |
| A restored hub waits for its fallbacks | It would also wait beside a head office that has run all the time |
| Withhold only the grants | A channel is ordered, and a snapshot transfer contains them too |

**Tests.** `FenceIT.hubFromBeforeTheFenceHaltsAfterItHasMetTheOldHeadOffice`, which now needs `office vouch` to reach its halt, `RunningHeadPromotionIT` and `HeadConfirmationTest`.

**Cost.** After a database start, the head office ships one round trip later, and its receipts need the agent and one linked office. If all connected offices are restored, and another is offline,
its changes wait for that one or for `office vouch`.

**Two regressions of the first version**, found by the tester of this fix. Only children counted, so a rebooted head office shipped nothing to a depot whose fallback it is, while the hub was down.
A promotion fences those depots too, so any linked office now counts. And a joining hub answered as restored while an invited one was awaited, so it got no first copy.
An office without rows now counts as current, and an office that has never connected is not awaited. `HeadConfirmationTest` covers the depot and the invited office.

**What remains.** An old head office whose database has kept running is confirmed, as its tokens are usable. A child of release 0.4.0 cannot state a restore, so it counts as current.
So does a child whose volume was rolled back without a sign.
