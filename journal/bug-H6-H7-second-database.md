# H6 and H7: an office's second database kept its authority

**Found by** the testers of operator tools and of the documented limits.

- H6: two runbooks let an earlier server act as the office, and then return to the current one without restarting its PostgreSQL. That server wrote a row whose token had moved.
- H7: after a standby's promotion and an edit of the URL, the old primary kept writing protected rows, and its inserts never replicated.

**Cause.** Only a new origin or a halt suspended tokens. Only a running agent halted a former primary, and a halt refused only protected writes.

**Fix.** The directory records its last database, with address and origin, in `databases.json`.

- An agent that starts on an incarnation that has had an agent before, but is not the directory's last one, suspends the tokens. `join --keep-database` and `office recover` do so too.
  All three also rule out the early resumption after a reboot.
- The agent connects to each host of the previous URL, and fences the previous database there: its tokens are suspended, and the capture triggers refuse each write. A former primary is also halted.
  The first attempt precedes the agent's links, and so the resumption of the tokens. Later ones find an old primary that boots again.

The triggers test an `IMMUTABLE` function, which the fence redefines. A sequence would have cost each statement one more relation lock.

**What the fence spares.** A database with an agent, and the databases of a directory that was copied to another path. A staging copy could otherwise stop production. The agent dials only addresses that were
configured, and not `inet_server_addr()`, which can name another host behind a tunnel or in a container.

**Tests.** `FormerDatabaseIT`, and `ReplacedServerIT.joinSuspendsTheTokensOfAKeptDatabaseThatHasNotRestarted`.

**Cost.** The first start after a change of the URL waits up to 5 s for each previous host that does not answer. A join for an expired certificate now suspends the tokens until the office has caught up.

**Remainder.** An old primary that the agent cannot reach gets no message, so it accepts writes. So does a transaction that has written before the fence. `status` does not count the edits that stay there.
