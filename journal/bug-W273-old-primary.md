# W273: the agent stayed on an old primary after a promotion

**Found by** the tester of operator tools. A proxy sent new connections to a promoted standby while the old primary ran. `wait` and
`status` passed, although the new primary's edit was not shipped.

**Cause.** The agent's connections stay open, and nothing at the old primary shows the promotion.

**Fix.** `ServerCheck` opens a connection every 5 s, and before the office answers the first round of a probe. If that reaches a primary without the
backend that holds the agent's claim, the session ends, and the next one resumes there like a restored backup. Any growth of the pool already had
that effect. `verify` reads through a new connection with the same check. A connection that reaches a standby or fails changes nothing.

**Tests.** `PromotionIT`, with a URL of two hosts. The control of the case `promotion_beside_running_primary` uses a proxy.

**Cost.** One short connection every 5 s, and one at each office for each `wait`. Edits that the old primary commits after the move stay there.

**Remainder.** `status` is wrong until the next check. A refused connection does not show which server refused it, and an agent must keep working at
`max_connections`, so `wait` passes while the new primary refuses the agent. The case is `promotion_beside_running_primary`.
