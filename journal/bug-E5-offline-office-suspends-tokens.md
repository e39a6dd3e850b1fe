# E5: one offline office suspended other offices' tokens

**Found by** the testers of the documented limits and of 40 hosts, on release 0.4.0. There, one dead depot suspended 23 offices.

| Cause | Fix |
|---|---|
| A rebooted hub with an offline depot is fenced, and never caught up. A rebooted head office searched behind it, and so waited for that depot. It then stored no fence, so each later reboot waited too | A fenced or resumed office has all changes of the head office that it ever relayed, because the fence's answer lists them. Its report says so, and the search for those changes ends there |
| A hub whose database was restored waited for a depot that had been offline since before the backup | The agent's directory keeps a `LinkRecord`: the open links, and the own changes that any other office can have. If the restored office has those again, it gets a fence |

The record counts only if the database is a copy and the directory is not. It is also void if another office knows a marker that it does not count. It is written every 250 ms
if a link has opened or closed. A first design used it after any sign of a restore, which would have trusted the old record of a rolled-back volume.

The tester of this fix found that a second restore trusted the record from before the first, although the suspended session between them had shipped an edit. A session now deletes the file once it has read it.

**Tests.** `RebootedTokensIT` and `RecoveryScopeTest.offlineDepotBehindAFencedHubDelaysNoOtherOfficesTokens`. The run on 40 hosts was not repeated.

**What remains.** In each of these cases, the offline office can have the only copy of a grant or an edit, and no online disk shows whether it does. `office vouch` overrides them.

- The head office restarts while one of its children is offline.
- The head office and a hub restart together while that hub's depot is offline. Neither can vouch for the other.
- An office's directory is restored with its database, or its agent restarts between the restore and the fence.

**Why the first two remain.** Take a head office H, its hub A and A's offline depot D, and two histories:

1. H and A lose power, and restart.
2. Both volumes are copied. H and A then reach only each other and D, and H grants a token to D. D goes offline, and both volumes are rolled back.

The disks and each online office's answers are equal in both. So H must either wait for D, or risk a second writer, or have refused that grant. One writer comes first, so it waits. An invited child and an offline hub
give the same pair with H alone. [H18](bug-H18-volume-rollback.md) is that pair for an office other than H: there a fence keeps one writer, so it does not wait, and a lost edit can become a conflict.

| Option, not built | Why not |
|---|---|
| Trust the disk if no online office has a later change or marker of H | It is wrong in the second history. No office can fence H |
| Let a suspended head office store fences | Its lost history can have used the fenced release |
| Refuse that grant: an office that was offline gets no token until a majority has stored its return, and H resumes once a majority that has not restarted knows of no return | It is sound only with a second fence, for lost grants to other offices that D relays later. It also stops returning depots while half of the offices are offline, and does not help if D fails together with H |

A head office that is resumed but not caught up still calls no merge function.
