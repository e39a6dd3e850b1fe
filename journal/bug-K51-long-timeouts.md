# K51: waits with a timeout above 2 minutes (partly open)

**Found by** reading the manual. This is the state of each wait, from reading the code.

| Wait | Timeout | What ends it sooner |
|---|---|---|
| A migration behind destroyed changes | 5 minutes | A probe every 10 s, once all active offices answer. The timeout applies only while one is offline |
| The copy of a removed table | 3 times 2 minutes | A lost request or response is repeated by the remote call's inquiry. The timeout applies to a neighbor that does not finish |
| A link whose IDs another link delivers unproven (`PendingClaims`) | 5 minutes | Nothing, if the other link's snapshot needs a migration that only the refused link has |

The last one can miss the 2 minutes with healed links. It takes a resumed memory snapshot, a restored parent and a migration together, and was not reproduced.
A shorter timeout would admit both histories during each longer merge. The fix would admit the link once the merge reports that it waits for a migration.
