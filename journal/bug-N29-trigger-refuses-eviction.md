# N29: a replica trigger that refuses a migration's eviction blocks it (open)

**Found by** a tester of [N20's fix](bug-N20-eviction-skips-replica-trigger.md), in one run. Release 0.4.0 blocks too.

**How it showed.** An `ENABLE ALWAYS` trigger raises an error for each delete. An offline depot inserts a duplicate, and the head office adds `UNIQUE`. The depot's migration keeps failing with the trigger's error.
`status` advises `conflict set-aside`, which answers that no row blocks.

**Cause, by reading.** `TriggeredEvictions.evictRows` passes the error on as the migration's failure, which records no blocking row. No fix was tried, and it has no test yet.
