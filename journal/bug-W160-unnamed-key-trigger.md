# W160: the cause of a blocked channel omitted a replica trigger that modifies the key

**Found by** the developer of recovery, as an intermittent failure of `GuardIT`.

**Cause.** A replica trigger stored an inserted row under another key. If the same batch then updated or deleted the row, that
statement matched nothing and failed before `TriggerCheck` ran. The batch rolled back correctly, but the reported cause was a taken
key or a skipped row, without a remedy. The test's two transactions shared a batch only sometimes.

**Fix.** That error names the modified key as a cause, the kind of trigger and the remedy.

**Rejected.** Reading the rows back would tell the causes apart, but a failed `RowLoop` has aborted the transaction.

**Test.** `GuardIT.holdsBackAChangeWhoseKeyAReplicaTriggerModifies` has the insert alone, and in one transaction with an update or
a delete.

**Cost.** None.
