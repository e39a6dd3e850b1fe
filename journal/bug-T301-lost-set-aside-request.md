# T301: `conflict set-aside` waits for a lost request (open)

**Found** during the work on [C9](bug-C9-set-aside.md).

**Cause.** A request is sent once, and this one may run for 30 minutes. Nothing tells the caller that it or its response was lost.

**Not built.** Pings would miss a short outage. A fix needs a request ID whose state the caller polls, and a fallback for earlier releases.

**Case.** `set_aside_after_lost_request`.
