# L19: a key had two writers after a restore, a retirement or a reuse

**Found by** the tester of tokens, and the set-aside by the tester of leads.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A restored head office wrote an added row whose token had moved | The row's block counter exceeded each watermark | A watermark proves only ordered counters | `SecondWriterIT.watermarkResumesNoAddedRowWithABlockCounter` |
| A suspended office wrote a row that it had set aside | The replacement has the current origin and the stale holder | After such a replacement, the current origin proves no token until the suspension ends | `SecondWriterIT.setAsideResumesNoSuspendedToken` |
| A retired table holder's late insert replaced the next holder's edit | Both first tokens had epoch 1 | A first token's epoch includes the table token's revocations | `SecondWriterIT.firstTokensOutrankThoseOfARetiredTableHolder` |
| Two offices created the first token of a reused key | It had epoch 2, so it was deferred and the table token passed it | With a `token_condition`, no transfer of a deleted key is deferred | `TransferGateTest.grantOfADeletedKeyIsNotDeferredUnderATokenCondition` |

**Rejected, not built.** Refusing the set-aside during a suspension: the suspension can wait for the migration that the row blocks.

**Cost.** Not measured. Each insert of a protected key without a home office reads the table token twice more. A set-aside during a
suspension also suspends the rows that the office has written since its start. After a table token's revocation, the head office's edits of that table's
new keys wait for their bases like transfers. After a second one, the first versions of such rows rank last in a unique collision.

## What remains

- A retired office that is offline, a resumed memory image and a clone cannot tell themselves from a holder that is merely offline,
  and that holder must keep writing. Only an expiring token would stop them.
- `office vouch` overrides the suspension by definition.
- A key that had its own revocation, became unprotected, and then gets a first token both from a retired table holder and from the
  next one, can have the same epoch twice. Found by reading; it needs two retirements.
