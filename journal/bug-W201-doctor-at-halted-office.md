# W201: `doctor` exited with 0 at a halted office

**Found by** the tester of operator tools.

**Cause.** It saw only that the agent was not running, which is a warning.

**Fix.** A row in `rowship.halt` is an error, with the halt's cause and the remedy. `HaltIT` shows it. There is no cost.
