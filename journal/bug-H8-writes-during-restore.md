# H8: edits during `pg_restore` never replicated

**Found by** the tester of operator tools. An application that owned its tables reconnected during a restore. 41 of its 64 inserts never arrived, and `wait` passed.

**Cause.** A dump creates triggers after all rows and indexes. Until then, a replicated table is a plain table.

**Options.** Only the last was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| A stamp default that fails | Refuses only inserts, and `LIKE` copies it to local tables |
| A `CHECK` on each table | Refuses no delete, and needs a scan of each table at the upgrade, since a dump adds a `NOT VALID` one late |
| Row security, rules, a publication without a replica identity | A dump creates them after the rows too |
| A `CHECK` on one of Rowship's tables, which installs triggers when its row is loaded | Rows are loaded by schema name or by size, so the user's tables can come first |
| The same in a domain's default | Chosen. PostgreSQL checks an array literal's elements when it parses the literal, and a dump creates types before tables |

**Fix.** `routines/83_restore_guard.sql`. The domain's check creates an event trigger, which gives each table with stamp columns a refusing trigger in the transaction that creates it. The restore's own
sessions pass. The refresh of a materialized view is a dump's last step, also with `--jobs`, and removes the guard. The check does nothing in an installation, an upgrade or `pg_upgrade`.

**Test.** `RestoreGuardIT` restores section by section, in parallel and from `INSERT` statements, and tries each kind of write in between.

**A fault of this fix.** The tester of the fix restored a dump without its view refresh, and ran `uninstall`. The remaining triggers were idle only while the DDL guard existed, so each write then failed.
`uninstall` now drops them, which `uninstallRemovesTheGuardOfARestoreThatRefreshedNoView` shows.

**Cost.** None in operation. The end of a restore locks the tables once more, so it waits for their readers.

**Remainder.** Dumps of earlier releases have no guard, and neither has a restore by a role that is no superuser. After a restore that refreshes no view, the idle triggers stay, and later dumps have no working guard.
