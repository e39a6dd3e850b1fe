# W5: a holder could not delete and insert its key in one statement

- **Found by** the tester of tokens.
- **How it showed.** `WITH d AS (DELETE ...) INSERT ...` failed with `RS001` at the holder, also after another call.
- **Cause.** The insert is captured before the delete has stored its tombstone, so its guard took the key for a new one.
- **Fix.** The stamp trigger of a protected table also fires for deletes, and records each held row that loses its key. The guard
  admits an insert that follows such a row. That row must be older than the insert, so the first insert of a key is always checked,
  and an insert that its own trigger deletes still takes no token. The guard reads the records only where it would refuse.
- **Rejected, not built.** A setting or a function in a `WHEN` clause, because an application could forge either.
- **Test.** `TokenGuardIT.holderReplacesItsRowsInOneStatement`.
- **Cost.** Not measured. Each delete or key change of a protected row writes an unlogged row, and a delete locks its row first.
