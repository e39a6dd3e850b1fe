# W11: a hold did not hold its tokens

**Found by** the tester of tokens. In each case, a write under the hold failed with `RS001`. **Tests:** `TokenHoldIT`.

| Trigger | Cause | Fix |
|---|---|---|
| Another office's request had just timed out | Its release still waited for a row lock, and then committed | It commits under the worker's lock, and only if the last step still decides it |
| `token acquire KEY --hold` for a key without a row | The command turned its keys into a condition | It adds the keys to the hold |
| Other offices acquired new keys during all four passes | The call stopped listing keys | A whole table repeats until it lacks only other offices' generated keys |
| The caller's backend paused around the grant | The agent dropped the expired hold, and the caller accepted its grant | The agent withdraws the grant under the request's row lock |

**Failed attempt.** Repeating the passes only if the table token's epoch had changed. A stalled hold creates first tokens for other
offices while it keeps the table token, so the test still failed.

**Cost.** Not measured. A fifth pass scans the table once more, and a whole-table call can time out where it returned too early.
