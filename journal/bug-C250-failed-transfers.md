# C250: a failed token transfer was reported as a lock, and blocked other revocations

- **Found by** the tester of the core. Release 0.2.0 has it too. The blocked revocations were found by reading, and then reproduced.
- **How it showed.** A row predated a `NOT VALID` check. A call for its token timed out with "an open transaction has locked the row",
  and the holder logged 953 warnings in 12 s. If its holder was retired, the other rows of its batch returned only on request.
- **Cause.** A transfer updates the row's stamp, so PostgreSQL evaluates each check. Every uncommitted transfer counted as locked, and was
  retried within 10 ms. The filter for repeated warnings compared the error's detail, which has the row's new counter.
- **Fix.** `FailedTransfers` records a transfer that fails alone. It stays out of batches, is retried after 1 s plus 20 ms for each recorded
  transfer, and has the wait cause `FAILED`. A corrected row is retried at once. A failed batch of revocations is repeated row by row.
- **Tests.** `FailedTransferIT`, whose two tests failed before the fix, and `FailedTransfersTest`.
- **Cost.** A transient error other than a lock failure delays its transfer by a second. An office before 0.3.0 cannot decode the new cause,
  and is told that the request is pending at the holder.

**Open.** The row's own token moves only after its holder corrects it, or a migration drops the check. By reading, 2,000 such rows of a
retired office fill a batch, so that the table's other tokens return only on request.

| Option | Why not |
|---|---|
| Skip the check | PostgreSQL has no setting for that, and the replica role evaluates it too |
| Store the move outside the row | The token is the row's stamp, which the guard, the winner order and earlier releases read. Each other office with the check would refuse the transfer too, and block the holder's later changes |
| Drop and add the check around the transfer | It needs an exclusive table lock at every office, for each move |
| Refuse a direct `NOT VALID` | `rowship doctor` advises it, 0.2.0 accepts it, and a check that depends on the date needs no DDL |

## What remains is a limit

A new `NOT VALID` check is [refused](automatic-set-aside.md), and `doctor` lists an old one. A check that reads the clock remains. The options above still hold: the token is
in the row, and PostgreSQL evaluates each check for each new row version, at every office. The holder's own updates fail in the same way, with or without Rowship.

Refusing each check that is not immutable was rejected. `born_on <= current_date` never turns false for a stored row, a function is `VOLATILE` unless declared
otherwise, and the catalog cannot tell either from `due_on >= current_date`. Set-up and `doctor` now name each such check (`SetupWarningsIT`). The failure is safe: the
token stays with one holder, the request reports the cause, and other rows' tokens move.
