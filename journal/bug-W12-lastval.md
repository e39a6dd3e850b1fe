# lastval() returned a counter's offset

**Found by** the testers of clients and of known issues.

**How it showed.** For a superuser or a member of `pg_read_all_data`, `lastval()` was a large negative number once the transaction
had written over 1,024 rows.

**Cause.** Only a draw of a single counter restored `lastval()`, and a draw from a block did not.

**Fix.** Both restore it for a role that can read the sequences. For other roles `lastval()` still fails.

**Test.** `CaptureSessionIT.superusersLastvalIsTheLastKeyOfALargeTransaction`.

**Cost.** A privilege check for each row of a large transaction, and two more sequence calls for those roles; not measured.
