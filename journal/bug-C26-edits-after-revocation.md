# C26: an edit after a revocation could stop its office's channel

- **Found by** the tester of tokens, by reading. It was reproduced only in a unit test.
- **Cause.** Each change with a revocation's epoch counted as a transfer, so it waited for its grant and could not be deferred.
- **Fix.** Only the head office revokes, so the gate takes any other holder's change that keeps the token for an edit. The head office's
  own edits of such a row still wait for their base.
- **Test.** `TransferGateTest.editAfterARevocationWaitsForNoBase`.

## Open: the head office's own edits

`known_issues` reproduces it with a lock that delays the previous holder's changes. The stamp of a revocation has the same form as that of a
later edit. Comparing with the stored epoch would still misjudge a key that the office lacks, and a revocation that is taken for an edit shows a
part of the retired office's transaction. An exact fix needs a flag in the segment encoding, so it was not built.
