# X161: `DecodedTableIT` awaited a cause that the log need not have

**Found by** CI, in `writesNoFillerRowWhileWriterDelaysSwitch`.

**Cause.** The agent logs only a blocked channel's first cause. That is a lock timeout if apply queues behind the `SHARE` lock
request of `DecodedTables`. The test awaited the later cause in the log.

**Fix.** It awaits the same text in `rowship status`, which has the current cause.
