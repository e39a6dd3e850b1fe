# N22: a delete of one seed row disabled the refusal of `table add`

**Found by** the tester of clients, as a gap in the fix of Q7. Each remaining seed row then existed once for each office, and `verify` passed. So did rows that got their key in a later migration.

**Cause.** One flag for each table recorded generated keys, and any delete cleared it.

**Fix.** `rowship.generated_value` has a hash of each generated value, of any column that can become the key, also one that a later migration adds. A migration that
deletes or inserts removes the hashes that no row has. `table add` refuses while a key column has one.

**Cost.** One row for each generated value of a seed row until `table add`, and a scan of the table when a later migration inserts or deletes.

**Test.** `ScriptEffectsIT.refusesToAddATableUntilEachSeedRowWithAGeneratedKeyIsDeleted` and `refusesToAddATableWhoseSeedRowsGotTheirKeysLater`.

**Open.** A constant that the script computes, such as `md5('a')::uuid`, still counts as generated. A value that an `UPDATE` gives an earlier column does not.
