# Migrations: indexes and constraints get the head office's names

Covers F1 and F2.

**Problem.** A script names indexes, but the manual lets each office have its own non-unique ones. With `shipment_code_idx` taken, a depot
named its new unique index `shipment_code_idx1`. A later `DROP INDEX` removed the local one there, and the copies differed.

| Option | Result |
|---|---|
| Compare a digest after the script, and fail | Detects it, but blocks an office for something that the manual allows |
| Rewrite the script with explicit names | Needs a parser for each form of constraint |
| **Ship the names, and rename by definition** | Chosen. It also corrects names that drifted under 0.3.0 or by a direct rename |

The comparison stays as a backstop, for `IF NOT EXISTS` that was a no-op only at the head office. It ignores expressions, whose text can differ
between PostgreSQL versions, and tolerates a difference that preceded the script: otherwise the migration that repairs it could never run.
Only non-unique indexes are renamed ahead of the script. A draft also moved constraints aside, which would have defeated `DROP CONSTRAINT IF EXISTS`.

An office with 0.3.0 drops the names when it relays a migration. Its children then run it as before, and get the names with the table's next migration.

**The guard.** The description gained collations, operator classes, exclusion operators and deferral, under new keys. The old keys keep their text, because
`table add` compares their digests with those of 0.3.0. Function bodies and generation expressions are not described, since a restored dump prints them
differently. The guard refuses the statements that replace them instead.

**Cost.** About 110 bytes in the migration for each constraint of a table that the script names, twice (estimated).
