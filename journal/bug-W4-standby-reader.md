# W4: a standby's transaction saw two states across a table exchange

**Found by** the design review (K22), and reproduced by the tester of known issues.

**Symptom.** A `REPEATABLE READ` transaction on a hot standby counted 60,000 rows, rolled back to a savepoint, and then counted 0.

**Cause.** The rollback releases its table lock, so the standby replays the exchange. The new files' rows are older than the
transaction's MVCC snapshot. The exchange waits for such snapshots under its lock only on the primary.

**Fix.** If the server has a physical slot, a physical WAL sender or an archive, the exchange installs a planner check on each
table (`StandbyGuard`). In recovery, it raises `40001` for a `REPEATABLE READ` snapshot that sees the row in
`rowship.exchanged_snapshot`. It is dropped once VACUUM has removed that row.

**Rejected.** Waiting for the standby's feedback under the lock, which takes up to `wal_receiver_status_interval`.

**Test.** `ExchangeIsolationIT.refusesStandbyReaderThatSpansExchangeWithoutLocks`.

**Cost.** A transaction on a standby that spans the exchange also fails if it had not yet read the table.

**Still open.** `COPY table TO` has no plan. A disconnected standby without a slot or an archive is not noticed.
