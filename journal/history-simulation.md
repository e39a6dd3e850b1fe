# The history checks in the simulation

**Problem.** The simulation accepted each hello, so it could not find M1, and two fixes of L20 had lost data before anyone noticed.

**Design.** The checks reach the database through `HistoryStore` and other offices through `SampleClient`. Moving them into `core` was
rejected, because they read the log in many places. A remote call takes no simulated time, since its caller blocks. Publishing a staged
row is only recorded, because the published change is an ordinary one.

## Which false conflict is a violation

"None" is not achievable, as [bug-L20-lost-first-history.md](bug-L20-lost-first-history.md) shows. The first checker excused only the unacknowledged
edits of a restored backup, and 9 of 2,400 seeds failed it. In those that were traced, a crash or a cut had taken the only acknowledgement, and a rebuild or a
move the samples. So the checker excuses a change exactly if the office that delivered it has no acknowledgement of it.

## What it found

| Fault | Frequency | Fix |
|---|---|---|
| An agent's restart forgot what a rebuilt neighbor had acknowledged | 1 of 400 seeds | `Marks` stores it under the negated ID |
| A handshake read a deleted entry from memory, and failed on its missing chunks | 7 of 2,400 | Skip entries in the log start |
| A relayed snapshot was stored without its chunks, and offered forever | 1 of 2,400 | `SnapshotSender` ignores such a header |
| An office halted after a backend's crash | 1 of 400 | The model was wrong: production flushes a closed gap before it ships it |

The planted `IGNORE_MOVES_BESIDE_MARK` is M1's condition, and fails 8 of 200 runs of the `MOVES` schedule. Only 1 of 400 runs
went on to publish a false conflict, because another office usually had a sample. So staging an acknowledged change is a violation too, while no write was lost.

With the fix itself reverted by [move-beside-mark.patch](experiments/restored-bugs/move-beside-mark.patch), and no fault planted, 5 of those 200 runs
fail. The first is seed 163.

## X4

X4 was one report of a hub's edits that became superseded conflicts after its restore. A false `superseded` entry needs an ancestor that is kept as a
loser. The history checks did that in one place: a snapshot omitted unproven IDs from its coverage, which is also M1's fourth step. That code is
gone, because the receiver now stages those rows instead. It was never shown to be X4's cause.

A run of `torture` with 5 offices, 100 s and 300 edits/s restored each office once, among 31 cuts, kills, expired logs and moves. It had no violation. Three
last edits of backups became unproven conflicts, which its checker allows. The case `hub_restore_under_load` passed once more.

## Cost

Before, `SimulationTest` had 600 seeds. It now has 1,000, with 200 for each schedule as before. In one measurement of 400 seeds each, the three
old schedules took 137 s of CPU, and the two new ones 35 s.

`LossDetector` is still outside. It needs runs that destroy the base of a surviving change, which the checkers of order and conflicts exclude.
