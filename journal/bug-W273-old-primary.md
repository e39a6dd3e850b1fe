# W273: the agent stays on an old primary after a promotion (open)

**Found by** the tester of operator tools. A proxy sent new connections to a promoted standby while the old primary ran. `wait` and
`status` passed, although the new primary's edit was not shipped.

**Cause.** The agent's connections stay open, and nothing at the old primary shows the promotion.

**Not tried.** Comparing the server of a new connection for each `wait` and status report. An agent at `max_connections` has none to
spare, and a proxy that alternates would move it between two writable copies. That needs its own fault tests.

The runbook now says to stop the old primary first. The case is `promotion_beside_running_primary`; its control follows the runbook and passes.
