# What replication changes for an application, and no design removes (D7, F4, W5, W12, D10)

## Keys above 2^53 (D7)

53 bits less 12 for the office leave 41. A clock that lasts 70 years then counts 1,000 a second, which one bulk insert exceeds, and the clock is what keeps keys unique after a restore.
A smaller field for the office would not change the keys that existing networks have. So the default stays at 64 bits, and set-up names the columns.
The mode [`32-bit`](sequence-modes.md) is the remedy for a client that cannot use strings.

## NATURAL JOIN (F4)

PostgreSQL has no hidden columns, and joins by every common name. Other names for each table's stamp would break the documented `_version`, and a self-join.
A [separate table for stamps](stamp-placement.md) was rejected for its cost. A view stores its `USING` list, so an existing one is safe, which the test shows.
Set-up searches the text of functions, and `doctor` the parse trees of later views. Nothing can see a client's queries.

## An unchanged unique column (W5)

With any `BEFORE UPDATE` row trigger, PostgreSQL chooses the row lock from the `SET` list. [No stamp works without one](bug-W5-refused-statements.md). But only a unique index without a predicate
counts as a key. `WHERE true` does not help, and `WHERE code IS NOT NULL` does. Set-up cannot make that change itself, because `ON CONFLICT (code)` would fail. It names the columns.

## A returned version that is too low (W12)

The stamp is computed before the insert waits for a concurrent delete. If the client's statement returns `_version` by name, capture now raises `40001` instead of correcting it.
`RETURNING *` is exempt, because ordinary upserts would fail for a column that they ignore. If the deleting statement itself calls the insert, each retry would fail too. That insert cannot see the deleted row,
and keeping each deleted row's version in a setting would be quadratic.

**The exemption was withdrawn.** `RETURNING *` gave a wrong number without an error, and so did a PL/pgSQL function's `RETURNING _version`, whose text was not searched. Both now get `40001`.
The search runs only when capture must correct a row, so no other write pays for it. The cost is the one above: an upsert with `RETURNING *`, which pgJDBC appends for
generated keys, fails if it has waited for a concurrent delete of its key. The alternative, a read of the table for each such insert, slows them all and still misses an update before the delete.

**What no design removes.** PostgreSQL computes `RETURNING` from the row that the `BEFORE` trigger has stamped, and no user code can change that row between the index insert's wait and the result.

| Statement | Why it cannot be right | Why it cannot be refused |
|---|---|---|
| A function that the deleting statement calls | Its snapshot no longer has the row, and the tombstone comes at the end of the delete. Only a record of each deleted row, made at once, would tell; every delete would pay for it | The delete's capture makes the correction, after the function has ended. It cannot know what that returned, and refusing each such insert would break functions that return nothing |
| An SQL function, or a whole-row expression, beside a concurrent delete | The delete is invisible when the row is stamped | The function's text is not on the call stack. Refusing every correction would fail the plain inserts of Django and Hibernate |
| The same statement, at `SERIALIZABLE` with `*`, or a protected row over an unprotected one | The lookup takes a predicate lock that fails unrelated writers, and the token guard needs version 1 | A retry fails again, and the text cannot tell the delete's `RETURNING *` from the insert's |

The stored row is always right, and the returned version is below every later one.

## lastval (D10)

The triggers restored it only for privileged roles, through a function with a `SET` clause and an exception for each row, which cost 12 µs. The code is now inlined, and raises no exception for an ordinary key.
A bulk update rose from 10.3 to 12.8 µs a row, and a bulk insert from 12.8 to 15.0 (the backend's CPU time, best of three alternating runs on a loaded host).
A second `setval` with `is_called = false` hides the value from other sessions, and leaves the session's own.

**Tests.** `SetupWarningsIT` and `CaptureSessionIT`.
