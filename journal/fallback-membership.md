# Fallbacks: membership, recovery and retention

Failover lets an office use a fallback as its uplink. This entry covers where fallbacks are stored, and what else must treat them as links.

## Storage and defaults

**A replicated, append-only table of its own.** A column in `rowship.office` would change a replicated shape during a rolling upgrade, and a restored
head office could overwrite it, while token recovery needs each pair that was ever valid. The table stays empty until every office has format 4.
An upgraded parent refuses a `join` of 0.3.0, which could not store it.

**Stored defaults, not computed ones.** A round-robin over the current tree shifts with each invitation, and leaves no record of the former pairs.
A stored default stays while it is suitable. One job at the head office covers upgrades, invitations, promotions and forks after a restore.

**Only the dialer trusts a file.** `fallbacks.json` lets a restored office dial its current fallbacks. The acceptor admits only pairs in its own table,
so each link that is used has a replicated row.

**The rank puts offices that cannot be fallbacks last at their depth.** By ID alone, an office without an address and with a low ID would have ranked
before its fallbacks, and never used them.

## A release that is still in a socket

A request for a recovery report can take another route than the suspended office's old link, and pass a release that the peer has not read yet.
The first design had the request list the known sessions, and the peer close older links.

| Option | Result |
|---|---|
| Close by session | A link does not know its peer's session, so each restart would cost a further reconnect |
| Close by origin | A backend's crash keeps the origin, and loses relayed changes |
| **The report lists its open links and finished handshakes** | The requester discards a report with a link that the other end's session has not greeted. No request changes, so release 0.3.0 needs no second endpoint |

The cost is that a dead link delays the report until it times out, after at most 15 s.

The simulation found two faults on the way:

- My first version compared with the last answer of an office that was no longer asked, and one of 1,000 seeds never resumed. The requester now asks such an office again.
- A relayed snapshot could outlast a restart without being merged. The office reported that it lacked those changes, and later sent them. That also
  happens without failover. A stored snapshot is now sent only if the office's reports include it.

## Retention

An idle peer states a version vector, and retention needs positions. A cursor for each peer would read the whole log again, 40 times at a large hub.
Instead, each peer has one earlier end of the log as its target, and passes it once it has all that the log had then.

A peer counts only after it has connected in this session. Otherwise a firewall would hold every upgraded office's log at `max_log_bytes`. So a depot that
is offline while its fallback restarts can need a snapshot there.

## Status

A blocked fallback and a pending failback are no status problems. The first would turn each upgraded network behind strict firewalls to a warning,
and the second would report a healthy network for up to 16 minutes.

## The local cluster

A cut without `--peer` cuts only the fallback connections across the subtree's border, by the head office's current tree. Cutting all connections
would stop a moved depot from finding its new parent. My first version derived the defaults of an office without its file from the current tree, which
cut a restored depot from its former parent.

## Fault test

All runs had `--failovers`, on 4 cores of a machine with a load average of about 200.

| Offices | Other faults | Switches | Result |
|---|---|---|---|
| 5 | None | 10 | No violation. All five scenarios ran during the workload |
| 7 | The default kinds | 19 | No violation. 9 of 23 faults began after the workload |
| 13 | Kills, restores, moves, migrations | 31 | Three statement timeouts of 60 s on row locks, before any fault had taken effect |
| 13 | The same seed, with lock waits logged | 23 | No violation. The agents held row locks for 10 to 30 s |

With 13 offices, each command that injects a fault took minutes to start, so most faults came after the workload. Those two runs show only that the network
converges afterwards. I attribute the lock waits to the lack of CPU, but have not shown that.
