# C26: an edit after a revocation could stop its office's channel

- **Found by** the tester of tokens, by reading. It was reproduced only in a unit test.
- **Cause.** Each change with a revocation's epoch counted as a transfer, so it waited for its grant and could not be deferred.
- **Fix.** Only the head office revokes, so the gate takes any other holder's change that keeps the token for an edit. The head office's
  own edits of such a row still wait for their base.
- **Test.** `TransferGateTest.editAfterARevocationWaitsForNoBase`.
