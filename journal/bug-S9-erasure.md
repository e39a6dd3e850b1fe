# S9: the erasure runbook left the data

Found by the testers of operator tools and of the network.

- **A superseded loser stayed readable.** The runbook resolved only open conflicts, and retention deletes only resolved ones.
  Superseded entries differ between offices, so the runbook now resolves them at each. Expiring them by age was rejected: a
  `repair` entry is superseded from the start, and can be the only copy of a row.
- **A segment outlived `recent_log_age = 0`.** A hub had logged an earlier segment while its clock was 30 days ahead, and
  retention stops at the first segment that is too young. It now compares the distance from the present in both directions.

`ErasureIT` has both, and runs the statements that it reads from the runbook. There is no cost.

The tester of operations then found a customer's value of a dropped column in `rowship.discarded_value`, which nothing expires. The
runbook now deletes the key's entries, parts and other offices' copies included, and that delete replicates. Deleting them with the row
was rejected: an ordinary delete would destroy the only copy of an offline edit. `ErasureIT` has this too.

## A superseded loser that only one office has

A run under load left an earlier version of the winner at a hub. The hub had applied the winner's three edits in separate batches, so it logged the first as a
loser, which the head office never had. The runbook's step for each office covers that, but nothing else ever deleted such an entry. A superseded concurrent
edit now expires with the last conflict of its row, which every office has. Repairs and evictions are in another table and are not affected.
`ErasureIT` has it. The cost is one partial index.
