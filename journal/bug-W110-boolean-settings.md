# W110: `SET rowship.backfill = true` was ignored

**Found by** a tester, as a lead. The backfill then outranked offline edits, which became losers. `rowship.force_edit` had the same fault.

**Cause.** PostgreSQL stores a custom setting as it was spelled, and the stamp trigger compared it with `on`.

**Fix.** `get_boolean_setting` casts it, so each spelling of a boolean works, and any other value fails the `UPDATE`.

**Test.** `MigrationRecipesIT.settingsAcceptEachFormOfABoolean`.

**Cost.** Not measured. The function is inlined, and a session without the setting runs no cast.
