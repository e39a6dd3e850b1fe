# W273: the agent stayed on an old primary after a promotion

**Found by** the tester of operator tools. A proxy sent new connections to a promoted standby while the old primary ran. `wait` and
`status` passed, although the new primary's edit was not shipped.

**Cause.** The agent's connections stay open, and nothing at the old primary shows the promotion.

**Fix.** `ServerCheck` opens a connection every 5 s, and before the office answers the first round of a probe. If that reaches a primary on a higher
timeline than that of the agent's claim, the session ends, and the next one resumes there like a restored backup. Any growth of the pool already had
that effect. `verify` reads through a new connection with the same check. A connection that reaches a standby or fails changes nothing.

**Faults of the first fix.** The tester of this fix found two.

- It moved to any primary without the claim's backend. With the URL `old,new`, the agent returned within 5 s to an old primary that booted
  again, and `wait` passed without the new one's edits. The check now compares the timelines in `pg_walfile_name`, which every role may call
  by default. If the call is refused, the agent stays.
- The JVM cached the address of a switched host name for 30 s. The agent now runs with `-Dsun.net.inetaddr.ttl=0`.

The check's connection also has a socket timeout of 20 s, because a stalled proxy would otherwise block `wait`.

**Tests.** `PromotionIT`, with a URL of two hosts. Its `serverCheckAcceptsOnlyAHigherTimeline` failed with the first fix. The address cache and
the socket timeout have no Java test. The control of the case `promotion_beside_running_primary` uses a proxy.

**Cost.** One short connection every 5 s, and one at each office for each `wait`. Each new connection of an agent resolves its host name.
Edits that the old primary commits after the move stay there.

**Remainder.** `status` is wrong until the next check. A refused connection does not show which server refused it, and an agent must keep working at
`max_connections`, so `wait` passes while the new primary refuses the agent. The case is `promotion_beside_running_primary`.
A session that starts, as after a pool connection has reached another server, still accepts an old primary to which the URL leads.
A lower timeline does not distinguish that server from a restored backup. The case is `agent_restart_on_old_primary`.

**A copy on the same timeline.** The tester of the timeline check switched the URL to a restored base backup while the old server ran. The agent stays,
and `wait` passes. Accepting an equal timeline could move the agent back and forth. The case is `switch_to_same_timeline`.
