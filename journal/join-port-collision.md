# A newly joined office that never connected

**Problem.** The case `recover_after_move_to_new_hub` failed 2 of 20 times, because a new office never connected. No log was kept.

**Search.** A loop that kept the logs passed 46 of 46 runs. Three more loops ran only the joins and the move, each on 300 ports, and 1 of
their 15 runs failed in that way. Its `office.yaml` had one port for `listen` and `admin_listen`, and its agent logged "Address already in use" on each
attempt. The case draws the two ports separately, and binds neither before the agent starts. Forcing that collision gave the same message at the head office.

**Wrong guesses.** A first copy older than the invitation, and a handshake that stalls on an unconfirmed tree. Reading found no fault in either.

**Fix.** `init` and `join` now refuse such settings before they change the database. The case can still draw one port twice, and then fails at `join`.

**Not shown.** That the two original failures had this cause. One draw in 300 explains less than 1% of runs, so they would also need a
smaller range, or parallel cases that took the port in the meantime. Another case of that run did hit a used port.
