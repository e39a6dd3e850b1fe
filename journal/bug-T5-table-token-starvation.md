# T5: overlapping inserts kept the table token

- **Found by** the tester of tokens.
- **How it showed.** `acquire_table_tokens` timed out while eight sessions at the head office inserted in transactions of 300 ms.
- **Cause.** New share locks of a row pass a waiting update, so the table token's row was never free.
- **Fix.** Inserts first take a shared advisory lock, and the transfer an exclusive one. Those locks are queued.
- **Test.** `TokenHoldIT.laterInsertsQueueBehindTheTransferOfATableToken`.
- **Cost.** While a transfer waits for an open insert, other inserts of new keys wait for each of its attempts.

## Open: a rebooted hub waits for an offline depot

The hub cannot tell a reboot from a restore, after which only that depot may have its later release or edits. A new epoch from the
head office would outrank those saved edits, and the holder would continue from a stale row. That trades a second history of the row
for availability, so it was not built. `office vouch` remains the override.

No local evidence helps. A copy of a cleanly stopped disk has the same bytes as that disk, and between the copy and its restore the hub can have run
with only that depot connected. Its parent then has the same state in both histories.
