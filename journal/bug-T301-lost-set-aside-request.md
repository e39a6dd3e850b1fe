# T301: `conflict set-aside` waits for a lost request

**Found** during the work on [C9](bug-C9-set-aside.md).

**Cause.** A request is sent once, and this one may run for 30 minutes. Nothing tells the caller that it or its response was lost.

**Fix.** Pings would miss a short outage. Since release 0.5.0, a caller inquires about each open call by its ID, and repeats one that was lost.

**Case.** `set_aside_after_lost_request`.
