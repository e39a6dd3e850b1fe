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

A head office that is resumed but not caught up still calls no merge function.
