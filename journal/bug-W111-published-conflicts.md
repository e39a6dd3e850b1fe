# W111: migrations did not convert replicated conflict entries

**Found by** the tester of the core. After `RENAME price TO price_euros` and `ADD price`, keeping a loser at an office that had joined later
wrote its price into the new column.

**Cause.** That office has the entry only as replicated JSON by column name, and a migration converts only the local log.

**Fix.** The JSON has its schema version, and the view converts it through the stored steps. A step now also stores the JSON of its added
columns' values.

**Not built.** Rewriting the JSON in the migration would miss the entries that offline offices publish.

**Test.** `PublishedConflictIT`.

**Cost.** A read of such an entry looks up each later step; not measured. A step that 0.2.0 stored adds no columns to the entry.
