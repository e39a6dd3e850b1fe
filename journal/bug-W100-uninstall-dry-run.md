# W100: `uninstall --dry-run` passed where the real run failed

**Found by** a tester, as a lead: a view on a stamp column or on the schema `rowship` stopped only the real run.

**Cause.** The dry run returned before the statements that find such objects.

**Fix.** It reads them from `pg_depend` (`uninstall_obstacles.sql`), except those that the real run drops or rewrites.

**Rejected.** A rolled-back real run would lock all tables and stop the agent, and its `setval` calls would stay.

**Test.** `UninstallIT.turnsACopyOnTheSameServerIntoAPlainDatabase`.
