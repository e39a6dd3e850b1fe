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
