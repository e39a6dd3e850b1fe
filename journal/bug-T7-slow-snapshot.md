# T7: one neighbor's slow snapshot stopped another neighbor's traffic

**Found by** the tester of networks.

**Cause.** `SnapshotReceiver` accepted one offer at a time, and a sender pauses the channels that wait for a snapshot.

**Fix.** Once a transfer has run for 10 s and needs 30 s more, an office that has rows also requests each snapshot whose offered
changes are mostly not in a requested one. If that is complete first, it is merged first.

**Test.** `SlowTransferIT`.

**Cost.** The slow snapshot's shadows are loaded again from the log, and the links on which it was relayed reconnect.
