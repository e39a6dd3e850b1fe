# Updates of rows with long values

## Problem

An applied update assigns every column. PostgreSQL keeps an out-of-line value only if the new row has the same pointer, so it compressed and stored each
document again, and took it for changed in each index. [The profile's](replay-cpu.md) rows have no such value, so assigning only changed columns had seemed to gain nothing.

## Decision

For `text`, `varchar`, `json`, `jsonb` and `bytea` values over 256 bytes, the statement compares the stored value's text with the new one, and keeps the stored value if they are equal.

`experiments/document_updates.py`, the receiver's backends for a row with a `jsonb` of 6 kB, in three alternating runs on a loaded machine:

| Update | Before, µs | Now, µs | WAL before, kB | WAL now, kB |
|---|---|---|---|---|
| Of another column | 187 / 176 / 137 | 71 / 78 / 84 | 3.7 to 4.3 | 1.2 to 2.0 |
| The same, with a GIN index on the document | 671 / 644 / 538 | 66 / 71 / 62 | 19.6 to 20.8 | 1.2 to 1.7 |
| Of the document | 153 / 146 / 142 | 188 / 171 / 126 | 3.7 | 3.7 |

So a changed document pays up to a quarter more, for printing the stored one. A `text` or `bytea` of another length is not read.

**Rejected: trusting the mask of unchanged columns.** It would save that comparison. But the mask is only a hint, and a wrong bit would leave the copies different without an error.

A `varchar(n)` gains nothing, because its length check expands the value. Arrays and the types of extensions are still stored again.

**Test.** `LongValueIT`.
