# W103: Hibernate's sequence got no range if the key had a default

**Found by** the tester of clients. With `id bigserial` and `customer_seq`, each office drew key 1, and one row replaced the other.

**Cause.** A sequence that no column names was matched only with columns without a default.

**Fix.** A `bigint` identifier with a default also matches `TABLE_COLUMN_seq`, `hibernate_sequence`, a `TABLE_seq` with an increment above 1,
and a sequence that an insert trigger assigns to it.

**Rejected.** Matching each `TABLE_seq`: beside a serial key, one with an increment of 1 usually numbers invoices, which would jump.
Its use needs `OWNED BY`.

**Test.** `SequenceRangeIT.assignsRangeToTheApplicationsSequenceOfAKeyWithADefault`.
