# W141: a reader that spanned a table exchange missed conflicts

**Found by** the tester of the core. Release 0.2.0 has it too.

**Symptom.** A `REPEATABLE READ` transaction whose first statement waited for the exchange saw both offices' inserts of a key as
applied, but the loser in neither the table nor `rowship.conflict`.

**Cause.** Writers mirror rows in their own transactions. Conflict entries come from the agent's later passes, the last of which commits
with the exchange, so an older MVCC snapshot lacks them.

**Fix.** The view raises `40001` for a transaction that sees the deleted row of `rowship.exchanged_snapshot`.

**Rejected.** Repeating the passes until none writes an entry: steady conflicts would prevent the exchange.

**Test.** `ExchangeIsolationIT.refusesConflictLogToReaderThatSpansExchange`.

**Cost.** Such a transaction fails even if it would have missed nothing.

**Limit.** A `STABLE` function under `READ COMMITTED` can still miss them, for the one statement that spans the exchange. The case is
`stable_function_spans_exchange`.
