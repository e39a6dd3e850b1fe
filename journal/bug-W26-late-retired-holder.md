# W26: a late row kept its retired holder

- **Found by** the tester of tokens.
- **How it showed.** A hub delivered a retired office's row after the retirement. The head office's write failed with `RS001` until it
  called `acquire_token`.
- **Cause.** The manager scanned once for each retired office.
- **Fix.** It scans again 10 s after it has applied the last late change. An immediate scan was rejected, because its revocations would
  turn the rest of that backlog into conflicts.
- **Test.** `SecondWriterIT.firstTokensOutrankThoseOfARetiredTableHolder`.
- **Cost.** One more scan of the protected tables for each late delivery.
