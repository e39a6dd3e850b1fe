# T9: a waiting table token slowed its holder's inserts to two a second

- **Found by** a tester, in the fix of [T5](bug-T5-table-token-starvation.md), before its release.
- **Cause.** Beside one open insert, the transfer waited 500 ms for its exclusive lock and retried after 5 ms. Later inserts queued behind it.
- **Fix.** `TableLockDelays` lets the delay grow to nine times an attempt's duration. It also covers the `SHARE` lock of a revocation,
  which had the same loop.
- **Test.** `TokenHoldIT.laterInsertsQueueBehindTheTransferOfATableToken`.
- **Cost.** After a long blocker has ended, the token can move up to 4.5 s later.
