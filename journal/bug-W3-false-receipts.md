# W3: receipts confirmed what the destination lacked, and denied what it had

**Found by** the testers of clients, of leads and of the network.

| Symptom | Cause | Fix |
|---|---|---|
| True for an asynchronous commit that a backend's crash had lost | Crash recovery under the same postmaster keeps the origin | A receipt also has the checkpointer's start time, which each recovery changes |
| True at the head office for an asynchronous commit that a crash then lost | The head office confirmed its own receipts at once | A receipt has the WAL insert position, and counts once that is flushed or the agent has logged it |
| True in `INSERT ... RETURNING` | The guard looked for a lock on the outbox, which a statement takes at its end | It also looks for write locks on replicated tables |
| True after the head office's restore | An earlier response confirmed a new receipt | A response counts only for receipts that precede its request |
| Never true over a round trip above 5 s | Late responses were discarded | They count for 2 minutes |

**Rejected.** Flushing the WAL in `create_receipt()`, which would make it wait for the disk.

**Test.** `ReceiptIT`.

**Cost.** A receipt's text has two more numbers. At the head office, `has_reached` can be false until the next flush. Receipts of 0.2.0 keep their confirmations, and an unconfirmed one becomes null.
A transaction whose write to a replicated table matched no row is refused too.

## The head office waited for an open transaction's WAL

- **How it showed.** With the agent stopped and another transaction open, `wait_until_reached('head')` at the head office returned false.
- **Cause.** The receipt's position includes uncommitted WAL, which nothing flushes soon.
- **Fix.** Without an agent, the wait flushes the WAL. PostgreSQL 17 has an argument of `pg_logical_emit_message` for that. In earlier versions it truncates a
  new file of an empty table and rolls back, which a read-only transaction cannot do. `pg_switch_wal` would let any role use 16 MB for each call.
- **Test.** `ReceiptIT.headOfficeWithoutAnAgentConfirmsBesideAnOpenTransaction`.

## The wait rejected its own receipt

- **How it showed.** During a crash or a restart, `wait_until_reached` raised `22023`.
- **Cause.** Found by reading: without a checkpointer the crash epoch is null, and `concat_ws` omits a null, so the receipt had three parts.
- **Fix.** Such a receipt gets an epoch that nothing confirms, so the result is null, as for any restart before a confirmation. The agent confirms nothing until it has read an epoch.
- **Test.** `ReceiptIT.waitWithoutACheckpointerReturnsNull` replaces the function that reads the epoch, because the real interval is too short to hit on purpose.
