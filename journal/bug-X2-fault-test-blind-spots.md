# X2: the fault test passed while L1 lost rows

**Found by** the reviewer of the journal, and by the testers whose own checkers found [L1](bug-L1-provisional-eviction.md).

**Symptom.** No run of `torture/` showed L1. It also accepted eight error codes at any time, and ignored agent exits.

**Cause.**

- Only `label` has a unique column, and each of its keys was inserted once. So no insert met an evicted row.
- The errors were a list of codes without conditions. A later `cluster start` replaced an agent that had exited.
- `TortureIT` has a replica trigger at each office. The four exchanges in its report are the first copies of set-up.

**Fix.**

- With `--shared-label-rate`, all offices insert the same keys and pass codes between rows. An edit that no client named as its base must be
  in each office's table or log. If no office has it, that is `no_loss`.
- Each error needs a request that can cause it, or a fault at its office ([the rules](../docs/fault-testing.md#accepted-errors)).
- `no_agent_failure` follows each agent's process, and reads its log.
- A second run in `TortureIT` has shared labels and asserts `exchanges_after_setup`. The first keeps its seed, limits and workload.

**Tests.** `test_shared_labels.py`, `test_errors.py` and `test_agents.py` plant each violation. An agent that was killed and started from
outside the last run of 0.2.0 below was reported too.

**Runs.** Five offices on one shared 32-core machine, at a load of about 40 to 145. Faults are lines of the fault file.

```sh
python3 -m torture local DIRECTORY --rowship RELEASE/bin/rowship --offices 5 --processes 2 --seed 1 --seconds 120 --fault-gap 3 \
  --faults row_lock,cut --edit-rate 200 --token-rate 30 --cell-rate 200 --shared-label-rate 100
```

| Release | Run | Commits | Faults | Rows lost at all offices (L1) | Rows that only some offices log |
|---|---|---|---|---|---|
| 0.2.0 | 45 s of that command, first workload | 6,978 | 12 | 2 | 14 |
| 0.2.0 | Also wipes, kills and log expiry, first workload | 5,568 | 11 | 0 | 6 |
| 0.2.0 | Also wipes and log expiry, seed 3 | 6,506 | 12 | 1 | 37 |
| 0.2.0 | 45 s of that command | 7,197 | 12 | 1 | 33 |
| 0.2.0 | That command | 19,063 | 32 | 1 | 59 |
| 0.2.0 | That command, seed 2 | 19,958 | 25 | 2 | 41 |
| 0.3.0 | That command | 18,558 | 27 | 0 | 0 |
| 0.3.0 | The second and third rows' runs | 12,445 | 22 | 0 | 0 |
| 0.3.0 | `TortureIT`'s first run, 4 times | 20,547 | 64 | No shared labels | |
| 0.3.0 | Its second run, 4 times, with 3 or 4 exchanges each | 23,593 | 63 | 0 | 0 |

No run of 0.3.0 had any violation, and both runs passed a fifth time under Maven. Each of the seven lost rows was followed by an insert of
its key, without an update or delete. The last column fits [L12](bug-L12-unlogged-replaced-rows.md), and was not traced.

The first workload inserted one key at a time. Inserting eight older keys in one transaction raised only the last column: L1 stays at one or
two rows in a run, so a single run can miss it. The second run of `TortureIT` was not tried on 0.2.0.

**Cost.** `TortureIT` takes about 4.5 minutes instead of 2.

**Still unchecked.**

- Token timeouts and durations, because a loaded machine causes them without a fault. A refused connection is not recorded.
- The fault file does not say which process was killed or paused, so a fault of the agent also excuses a lost connection.
- Readers do not sample labels, so a hidden row counts only once it is lost.
- The allowances for lost disks in `no_loss`, `commit_order` and `no_false_conflict` are unchanged.
