# L11: the console's bulk resolution overwrote later edits

**Found by** the testers of the console and of known issues.

**Symptom.** "Keep losers" for all that match the filter overwrote 34 of 600 edits that committed while it ran, and edits that
were saved before this office learned of the conflict. It inserted deleted rows again. A dialog for 10 rows overwrote 19,910.

**Cause.** Two timestamps stood in for identities. "Edited again" compared the winner's edit time with `detected_at`, on an
unlocked read. The confirmed set was all with `detected_at` before the list's time, but that is the start of the applying
transaction, which can commit much later.

**Fix.**

- The browser reads the IDs before the confirmation, shows their count, and sends only those.
- `BulkResolver` reads each replaceable winner's change ID, and `resolve_conflict` compares it under the row lock.
- A winner is replaceable if it is a row with the loser's token epoch and version: none of its ancestors outranks the loser, so
  its author cannot have seen the conflict. One with a higher version is replaceable only if the running incarnation saved it,
  in a transaction that had ended when the entry was logged (`detection_xmin`).
- Superseded losers and rows with several losers are skipped.

**Rejected.** Storing the winner's change ID at detection. An office that receives the later edit before the loser stores that
edit's ID, and overwrites it.

The first fix compared this office's edit time with `detected_at`. A backward clock step defeats that, and the tester of operator
tools showed that a restore or a rebuild does too, because the office logs its conflicts again. Skipping every winner with a higher
version would be simpler, but leaves ordinary conflicts unresolved, as `ConsoleIT` showed. The tester of that fix then restored a dump on a
new server, whose transaction IDs are lower. So the entry also has the server's start time.

**Test.** `BulkResolutionIT`. Its test of late entries first hid them by changing `is_head`, and failed whenever anti-entropy repaired
that. It now makes them by real edits.

**Cost.** More conflicts are left for individual review. The browser holds all IDs. Each entry has 16 more bytes.
