# The simulation runs loss detection and `office recover`

**Problem.** `LossDetector` had no simulation, and the model of `office recover` had its own copy of the rule. That copy differed: it took the present neighbors
and the office's own changes, where the product takes each reader with a mark and the changes of the office that was rolled back.

**Recovery.** Both now call `DiscardedHistory`. The planted fault `FORGET_DISCARDED_HISTORY` loses an edit. The choice of the staged rows is SQL, and stays modelled.

**Loss detection.** `SurvivorSearch` and `ProbeAnswers` have the decisions. In `LossSimulationTest`, each office searches all the time, with one answer in a step. A verdict
is wrong if a disk still has the change. Runs in which a search spans two disk losses are not checked, because two probes do not promise that.

| Planted fault | Result |
|---|---|
| A silent office counts as retired | Caught |
| The verdict does not wait for apply | Caught |
| One probe instead of two | Not caught in 1,000 runs. Probably the restored office gets the change back before it answers. `SurvivorSearchTest` has that race |

Partial offices, retired offices and the effects of a verdict are not simulated.
