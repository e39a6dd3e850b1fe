# L5: a token call deleted a row that the head office had not received

- **Found by** the tester of tokens, and for adopted rows and late inserts by the tester of leads.
- **How it showed.** After `table add --token`, a depot acquired one of its own rows, and the row left the table everywhere. A
  conditional hold removed 18,048 of 50,000 rows. If the head office was just applying the row, it kept both a row and a tombstone,
  and the key had two writers.
- **Cause.** Added, adopted and demoted rows have epoch 0 and name the head office as their holder. Requests overtake them. For a key
  that it lacks, the head office creates a first token, which is a tombstone of epoch 1. The fast insert of an added row also locked no
  tombstone entry.
- **Fix.** Three parts.
  - A request names the author of such a row, and the manager moves nothing until it has the key. This needs format 3 at the head office.
  - A requester may lack the row too, and no office can know of an offline office's rows. So the holder of a tombstone that nobody has
    edited saves the losing row again (`EmptyToken`), by the job that already repeats stale transfers. It then resolves the tombstone's
    conflict. The same search restores what 0.2.0 has lost, unless the key was written or the conflict resolved since.
  - All protected inserts of epoch 0 take the slow path.
- **Rejected, not built.** The restoration alone: the requester's row would vanish for a moment, and fire its replica triggers.
  A first token that ranks below such rows: older offices would choose another winner, and the token would return to the head office
  while the requester writes. Waiting for all offices after `table add`: one offline depot would block every new key.
- **Test.** `AddedRowTokensIT`.
- **Cost.** A call for such a row waits for its author's backlog. Other offices apply the rows of `table add --token` on the slow
  path. Neither was timed.
