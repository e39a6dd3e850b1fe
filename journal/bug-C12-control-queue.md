# C12: control messages accumulated without a limit during a handshake

**Found by** the design review (K31), by reading. It was not shown on running agents.

**Cause.** `PeerSession` drains its actions only after the handshake, and checked the link's room only then.

**Fix.** At most 16 MiB of control messages wait for one link. Further ones are dropped, as on a full link.

**Test.** `PeerSessionTest`.

**Not changed.** A frame's decoding time (K31) is bounded by its 65,536 messages, and only an office's own key can send such a frame. It was
not reproduced.

The limit of database starts (K33) repeats: with that many origins written into `rowship.knowledge`, `wait` passed at 350,000 and timed
out at 500,000 (the case `many_database_starts`). The manual promises 250,000. A version vector cannot shrink
([incarnations](incarnations.md)), and no fix was tried.
