# W40: `LIKE ... INCLUDING ALL` copied a planner check

**Found by** the tester of the migration fixes: `uninstall` then refused.

**Cause.** The checks of moved rows and of the first copy are statistics objects, which `LIKE` copies into the new table's schema.

**Fix.** A migration drops the copies that it has made. The agent drops others within a minute if it has their owner's privileges, and
`uninstall` drops the rest.

**Test.** `MigrationReplayIT.leavesNoCheckOnATableThatIsCreatedLikeAPartitionWithMovedRows`.

**Cost.** One catalog query for each migration, and one each minute.
