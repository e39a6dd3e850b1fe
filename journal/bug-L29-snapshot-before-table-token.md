# L29: a snapshot from before the upgrade ignored the table token

- **Found by** the tester of clients.
- **How it showed.** A `REPEATABLE READ` transaction at the head office began before the upgrade from 0.1.0. It then inserted a new key
  while another office held the whole table.
- **Cause.** An insert share-locks a row that each transfer of the table token updates, so an old snapshot fails. This snapshot lacked
  that row, locked nothing, and saw no transfer.
- **Fix.** A missing row raises `40001`.
- **Test.** `Format1TokensIT`.
- **Cost.** Such a transaction must be repeated, also if the table token has not moved.
