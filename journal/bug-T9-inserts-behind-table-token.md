# T9: a waiting table token slowed its holder's inserts to two a second

- **Found by** a tester, in the fix of [T5](bug-T5-table-token-starvation.md), before its release.
- **Cause.** Beside one open insert, the transfer waited 500 ms for its exclusive lock and retried after 5 ms. Later inserts queued behind it.
- **Fix.** `TableLockDelays` lets the delay grow to nine times an attempt's duration. It also covers the `SHARE` lock of a revocation,
  which had the same loop.
- **Test.** `TokenHoldIT.laterInsertsQueueBehindTheTransferOfATableToken`.
- **Cost.** After a long blocker has ended, the token can move up to 4.5 s later.

## Consecutive long inserts starved the token

- **Found by** the tester of this fix. With transactions of 10 s, a call timed out after seven commits.
- **Cause.** A commit had to fall into an attempt, which covered a tenth of the time.
- **Fix.** During the delay, the transfer waits for the table token's row without the queue's lock, as in 0.2.0. That blocks no insert.
- **Test.** The same test also expects that wait.
