# C200: a new office stopped for good after a first copy from before its invitation

**Found by** intermittent failures of `AdoptedRowRankIT`: the second adopted office never published its row, or its `join --wait` ended with
"No value present".

**Cause.** A parent keeps a snapshot until its receiver acknowledges it, and shares it with other new offices. One from before an office's
invitation lacks that office's row of `rowship.office`. The office then had no parent in its tree, closed the link unless the log had
delivered that row within 200 ms, and never dialed again. Its adopted rows could also outrank those of an earlier adoption, which that copy
lacked.

**Fix.**

- A parent shares a first copy only if it has the receiver's membership row.
- An office whose row is missing takes its path to the head office from `network.yaml`. That covers a relayed snapshot, a parent with
  0.2.0, and an office that has already stopped.

**Tests.** `AdoptedRowRankIT`, which now retains the first snapshot, and `OutdatedTreeIT.officeWithoutItsOwnRowDialsTheConfiguredParent`.

**Cost.** An office that is invited or moved after a snapshot has begun gets its own.
