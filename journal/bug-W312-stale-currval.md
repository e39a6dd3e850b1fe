# W312: `currval` returns an earlier key (open)

**Found by** the tester of clients, also on 0.2.0. After an insert with a `bigserial` default, `currval` raises `55000` in a new session. In one that
has called `nextval`, it returns that earlier key, so child rows can get the wrong parent.

**Cause.** The default is `rowship.next_key()`, which does not call the column's sequence.

**No fix was built.** Only `nextval` and `setval` change `currval`.

- `setval` to the new key fails with `22003` outside the sequence's range, and would move the sequence backward under concurrent inserts.
- A default of `nextval` would give up the protection of `next_key()` after the restore of a disk snapshot (L8).
- `DISCARD SEQUENCES` would make `currval` fail, but for all sequences, including those that hold Rowship's counters.

The application guide now states the behavior. **Case.** `stale_currval`.
