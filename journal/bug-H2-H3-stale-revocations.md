# H2 and H3: the head office revoked tokens on stale rows

**Found by** the tester of failover, on release 0.4.0.

| Bug | How it showed | Cause |
|---|---|---|
| H2 | A promoted hub was restored to before its promotion. It took a token that the old head office had granted, so two offices wrote the row | The suspension awaited only the changes of the office and of the present head office |
| H3 | A destroyed depot was retired while its hub had a backlog. Its protected edit, which had a receipt, became a loser | The head office revoked at once, and a revocation's epoch outranks all edits in transit |

Resumption, the token fence and the promotion each had their own filter of the changes to await, and the revocation had none.

**Fix.**

- `AssumedAuthority` is the one predicate: the office has applied what another office holds of itself, the head office and the retired offices. All four use it.
- `RevocationGate` asks each active office after a retirement and after each start of the agent. A silent office is skipped after 5 s, unless it has a link to the head office.
  The offices that a promotion has retired need no such round, because the promotion and each resumption fetch their changes.
- An unreachable hub can still deliver an edit after the revocation. If the row is unedited, its holder saves that edit again (`StaleRevocation`), and resolves the losing revocation.
  The head office knows an unedited row by the digests in `rowship.revoked_row`. Another holder compares the stamp of its grant.
  The first version compared the values, and a tester found that a column change then hid every edit again. The digest now has [the stamp](bug-H3-second-retirement.md) instead.
- The head office also checks for a table token at a retired office in each run. An office that missed the promotion had returned one to the old head office (part of E8).

| Rejected | Why |
|---|---|
| Wait for all former neighbors of the retired office | A hub that is offline for days would keep the rows read-only, although the operator has asked for them |
| Decide "unedited" by the stamps alone at the head office | An edit after a revocation has the same holder, author and epoch as the revocation |

**Tests.** `StaleRevocationIT`, `RevocationGateTest`, and `RevocationSimulation`, which catches both faults when they are planted. Its first schedule missed H2: the token passed the new head office
in nearly every run, so that office's own changes made the row current. The token now rests after the outage.

**Cost.** With an offline office, revocations start 5 s after a retirement or an agent's start. A blocked channel of the retired office delays them until it is unblocked.

**After a restore or a promotion.** A tester found that the edit stayed a loser if the head office had received its own revocation from a neighbor, because `rowship.revoked_row` is local.
Without a record, the head office now restores the edit if the row's last edit precedes the retirement (`predatesRetirement`). A wrong clock can defeat that comparison, so the replaced row
stays an open conflict. A first version accepted only the next revocation's epoch, which missed the promotion, because that revokes the old head office's tokens too. Recording each revocation as it is applied was rejected: a snapshot bypasses that, and a relay of format 3 makes an edit look like a revocation. `RestoredRevocationIT` shows it.

**What remains.** A holder other than the head office cannot tell whether its granted row was edited after the revocation. If the retired office has edited it later and more often, behind an unreachable hub,
its edit wins, and the other one is an open conflict. Late edits, which a retired office delivers itself, still lose to a revocation.
