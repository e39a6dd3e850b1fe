# L21: a migration acted differently at each office

**Found by** the tester of schemas (a semicolon in a comment hid `USING`, so offline rows were converted only at their origin) and the
tester of reports (pg_partman created other partitions at a hub).

**Cause.** A regular expression took each semicolon for the end of a statement. Offices compared only the column conversions.

**Fix.** `ScriptText` removes comments and quoted tokens, and also searches dynamic SQL and the functions that the script calls. A
migration lists the head office's new partitions, and each office drops its other new ones and creates the missing ones.

**Rejected.** Failing where the partitions differ would block that office permanently.

**Tests.** `MigrationReplayIT`, `ScriptTextTest`.

**Cost.** A partition that the correction creates has only what it inherits from its parent. An office of 0.2.0 relays a migration
without the list.
