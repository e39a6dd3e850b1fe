# N22: a delete of one seed row disabled the refusal of `table add`

**Found by** the tester of clients, as a gap in the fix of Q7. Each remaining seed row then existed once for each office, and `verify` passed. So did rows that got their key in a later migration.

**Cause.** One flag for each table recorded generated keys, and any delete cleared it.

**Fix.** `rowship.generated_value` has a hash of each generated value of the key, or of any column while there is no key, also one that a later migration adds. A migration that
deletes or inserts removes the hashes that no row has. `table add` refuses while a key column has one.

**The first version had a regression**, which a tester of the fixes found. It took the application's rows that a migration had updated or rewritten for seed rows, so a valid
`table add` stayed refused. It also recorded 90 MB for three UUID columns of a 30 MB table. SQL cannot tell an updated row from an inserted one, so such values
are now marked, and any delete clears them, as it cleared the flag. A partial delete thus still ends the refusal in that case.

**Cost.** Up to 10,000 rows for each key column and migration until `table add`, and a scan of the table when a later migration inserts or deletes.

**Test.** `ScriptEffectsIT.refusesToAddATableUntilEachSeedRowWithAGeneratedKeyIsDeleted` and `refusesToAddATableWhoseSeedRowsGotTheirKeysLater`.

**Open.** A constant that the script computes, such as `md5('a')::uuid`, still counts as generated. A value that an `UPDATE` gives an earlier column does not.
