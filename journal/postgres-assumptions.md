# Three wrong assumptions about PostgreSQL (A1, A4, A5)

## A1: on PostgreSQL 18, capture stopped after an import with savepoints

**Problem.** The watchdog of [T3](bug-T3-subtransaction-spills.md) ran only before PostgreSQL 17. On 18, an agent that restarted after an
import of 400,000 subtransactions (1 GB) shipped nothing again.

**Wrong guess.** Running the watchdog on all versions, and replacing the slot after a read timeout, did not pass the case. Samples of
the WAL sender showed why. It spilled 397,041 subtransactions in about 13 s, which is less than the watchdog's 15 s. It then was busy for
over 70 s without a message, a spill or a wait event. It ended before the agent's read timeout, and the next sender repeated all of it.

**Fix.**

- The watchdog also counts a sender that is behind, busy and silent. A sender that waits for a lock or for the agent is not stalled.
- A starting agent does not wait for a decoding WAL sender to end, because that commits nothing. If the slot is still in use after 15 s, the
  agent captures from the outbox tables, and creates a new slot once the old one is free.

In one run the case then had a delay of 15.7 s. A false alarm costs one read of the replicated tables, and loses nothing.

**Tests.** `DecodingWatchdogTest`, and `SlotReplacementIT.captureContinuesBesideAWalSenderThatDoesNotEnd`. The import on PostgreSQL 18 needs 4 GB and
two minutes, so it is not in the suite.

## A4: the agent cancelled a statement that held an unrelated advisory lock

A timed wait showed its time in an advisory lock whose first key was an OID, such as 16709. Applications use their own IDs there.
Requiring another lock on one of Rowship's relations would not help, because each writer of a replicated table has one. The lock now has
one negative 64-bit key with an arbitrary upper half, and must be shared.

Rowship's other advisory locks still have an OID as their first key, and cancel nothing. By reading, an application that asks for exactly
the agent's lock, (the OID of `rowship.local_state`, 0), waits as long as the agent runs. That key excludes agents of earlier releases, so it stays.

## A5: `flush_wal` did nothing on old minor releases

Before PostgreSQL 17, the function truncates a table in place, because that flushes the WAL without a commit. PostgreSQL 16.4 does so only
if the table has a free space map, so the function now fills one page first. `ReceiptIT` runs its head office on 16.4.
