# C26: an edit after a revocation could stop its office's channel

- **Found by** the tester of tokens, by reading. It was reproduced only in a unit test.
- **Cause.** Each change with a revocation's epoch counted as a transfer, so it waited for its grant and could not be deferred.
- **Fix.** Only the head office revokes, so the gate takes any other holder's change that keeps the token for an edit.
- **Test.** `TransferGateTest.editAfterARevocationWaitsForNoBase`.

## The head office's own edits

- **How it showed.** With a lock that delayed the previous holder's changes, the head office's later transactions did not arrive.
- **Cause.** The stamp of a revocation has the same form as that of a later edit.
- **Fix.** The base of a revocation is a change of a retired office or the grant to it, and the retirement precedes it in the head office's channel. So
  once all earlier segments are applied, the gate reads the retired offices, and takes a change with any other base for an edit.
- **Tests.** `TokenGateTest.editOfARevokedRowWaitsForNoActiveOffice` and `revocationWaitsForItsBaseAlsoWhileItsRetirementIsBeingApplied`.
- **Cost.** One query for each such segment. By reading, the revocation of a row that a third office has set aside no longer waits for that set-aside.

The case once passed before this fix. It did not wait for the revocation, so probably its call got an ordinary release. It now waits.

**Later replaced by [change kinds](change-kinds.md).** An edit still waited if its base is the release of an office that has retired too. So does a delete under a `token_condition`, where a revocation
can follow any office's unprotected tombstone. Comparing with the stored epoch would misjudge a key that the office lacks, and a revocation that is taken
for an edit shows a part of the retired office's transaction. An exact fix needs a flag in the segment encoding, which relays of earlier releases would drop.
