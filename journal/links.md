# Links: liveness and redialing

## Problem

A healed link should be back in about a second, because the catch-up time starts at the heal. But a link can also run
at 50 kbit/s with a second of delay, where a 48 KiB frame takes 8 s and a handshake takes several round trips. One
timeout cannot serve both.

## Decisions

| Option | Outcome |
|---|---|
| Liveness on decoded frames | Rejected on paper: one TLS record takes 2.6 s at 50 kbit/s. Silence is measured on raw bytes below TLS |
| Redial only after the 15 s timeout | Rejected on paper: a connection that has lost its firewall state, or is in TCP's backoff, wastes up to 15 s after a heal. The child dials after 3 s of silence, and keeps the old link until a new one is complete |
| One attempt at a time | Rejected on paper: a short timeout never connects on a slow link, and a long one waits out a black-holed attempt. Attempts start about twice a second, with timeouts of 32, 1, 2, 1, 4, 1, 2, 1, 8, ... s |
| The newest handshake wins at the parent | Rejected on paper: attempts that a heal releases together would replace each other. The parent says hello first, and the child answers on one connection |
| Netty's traffic shaper for the cap | It delays whole TLS records, which at a low cap looks like an outage. A pacer below TLS sends 20 ms slices |

A child cannot see a drop in the upward direction, since it still hears the parent. So a side that has heard nothing for
3 s says so in its heartbeats.

## Measured

`LinkRecoveryIT` drops bytes for good, including those of the handshakes, and heals just after an attempt has been lost,
which is the worst moment. From the heal to the first delivered frame took 562, 575 and 579 ms for the three kinds of
drop (one run, loopback, a shared 32-core machine).

Through the local cluster's proxy at 50 kbit/s and 1 s of one-way delay, a restarted depot connected and shipped 8,000 rows
in 35 s, without losing the link (one run).

## Wrong guesses

- The JDK answers an expired client certificate with `certificate_unknown`, not `certificate_expired`. The child now checks
  its own expiry to name the cause.
- Closing an unfinished attempt through TLS sent a plaintext alert, which the parent logged as a decryption failure. Such
  attempts are closed below TLS.
- The log throttle belonged to the link manager, so an agent whose session restarted in a loop logged two lines on each
  restart. It now lasts as long as the process.

## The resulting timing

| Event | Timing |
|---|---|
| Heartbeat on an idle link | About every second |
| The child starts dialing beside a silent link | After 3 s |
| A silent link is closed | After 15 s without a byte. A frame may take any time |
| A new attempt while there is no link | About twice a second; ten times a second for the first minute if the parent refuses the connection |
| The same connection failure is logged again | After 6 hours. `rowship status` shows the current cause |
