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

## The same epoch after two retirements

- **How it showed.** A key was revoked and then became unprotected. A retired table holder and the head office both inserted it, with the same epoch.
- **Cause.** Both continued from the key's epoch, which already had as many revocations as the table token.
- **Fix.** The revocation of a table token exceeds the revocations of each key that the head office does not hold.
- **Rejected, not built.** Adding the table token's revocations at each first token, which overflows the epoch of a reused key.
- **Test.** `SecondWriterIT.firstTokenOfAOnceRevokedKeyOutranksThatOfARetiredTableHolder`.
- **Cost.** From the second retirement on, that revocation scans a table with a `token_condition` once; not measured.

## What remains, and why no fix exists

Take a holder that receives no message. In one history it is only cut off, and must keep writing. In a second, the head office has retired it.
In a third, it is a memory image or a clone of a holder that has since released the token. Its disk, memory and input are the same in all three,
so it accepts a write in all or in none. The other office cannot refuse either: it cannot tell a retired holder from a destroyed one, whose rows
must become writable again, and it cannot know that an image exists.

| Option | Why not |
|---|---|
| A lease | It ends the offline writes of the first history, and a resumed image has its old clock too |
| Suspension after a clock jump | A paused machine has the same jump, and an image writes before its clock is corrected |
| Refusing to retire an unreachable holder | The rows of a destroyed office would stay read-only. An override would only repeat what `office retire` states |

`office vouch` is such a statement too. In each case the higher epoch wins, and the other edits go to the conflict log.

A connected holder that is retired against the runbook, with its applications running, learns of it late too. In one run it wrote for 0.05 s beside the head
office, and two edits became conflicts. Recalling its tokens before the retirement would narrow that, and was not built.
