# L24: a token call left its last transaction open

- **Found by** the tester of clients.
- **How it showed.** After `CALL rowship.acquire_token(...); BEGIN` in one JDBC pipeline, or after a call in a procedure, a
  `SERIALIZABLE` session ran at `READ COMMITTED` and lost updates. A rollback ended a hold, and the call's probe of the agent's lock
  kept an agent from starting.
- **Cause.** The call ended in one of its own `READ COMMITTED` transactions, and relied on the end of the statement to commit it.
- **Fix.** Each path of `acquire_tokens` and `acquire_table_tokens` ends with a plain `COMMIT`. No other routine controls transactions.
- **Test.** `TokenCallEndIT`.
- **Cost.** One empty transaction for each call.

## PostgreSQL 18 refuses a second call in a batch

After the first statement of a pipeline, that server starts an implicit transaction block, in which no procedure can commit. A request must commit before the
agent can see it, so the call is refused as in any block. Its hint now names this cause and the remedy
(`TokenCallEndIT.callThatPostgresWrapsInABlockNamesThePipeline`).
