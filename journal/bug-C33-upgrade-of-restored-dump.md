# C33: a restored dump of 0.2.0 could not be upgraded

**Found by** the tester of the core, in a rolling upgrade under faults.

**Symptom.** The agent repeated "permission denied for database", and the office replicated nothing.

**Cause.** `CREATE SCHEMA IF NOT EXISTS` checks the privilege before the existence, and a dump lacks the database's privileges.

**Fix.** The script tests for the schema first.

**Test.** `RestoredDumpUpgradeIT.upgradesWithoutThePrivilegeToCreateSchemas`.

**Cost.** None.
