# L40: a token call without a write deleted local rows

- **Found by** the tester of the core, after the fixes of L2 and L5.
- **How it showed.** During `table add --token`, an office acquired a key that only another office had. There, a cascade trigger
  deleted the row's local children. The row returned, and they did not.
- **Cause.** The slow path applied the empty token as an ordinary delete.
- **Fix.** It marks that delete as a removal, like an eviction.
- **Test.** `AddedRowTokensIT.holderRestoresTheRowsThatArriveAfterItsCall`.
- **Cost.** If the holder deletes the key before the row returns, the local rows stay as orphans.
