# C15: after the restore of a dump, the next migration blocked

**Found by** the tester of operator tools: "permission denied for schema public", after a restore into an empty database.

**Cause.** Without `--create`, a dump lacks the database's owner, privileges and settings. The tables' owner could create objects in
`public` only as the database's owner. A database's `search_path`, `TimeZone` and `DateStyle` were lost in the same way.

**Fix.** The agent calls a superuser's function at its start and every 5 seconds. It records the owner, the `CREATE` privileges and
those three settings in a table that only the superuser can write. In another database than the recorded one, it first adds those
that are missing. It replaces only an owner that is a superuser, and no setting that exists.

**Rejected.** Requiring `--create` would not help with existing backup scripts or a new database name.

**Test.** `RestoredEditsIT.restoredDumpRegainsDatabaseOwnerAndSettings`.

**Second fix.** The same tester ran `rowship upgrade` between the restore and the agent's start, which created the table again.
The command now keeps a table that a superuser owns. `RestoredDumpUpgradeIT.upgradeCommandKeepsTheRecordedOwner` shows it.

**Third fix.** The tester of these fixes revoked `SUPERUSER` from the role that had run `rowship upgrade`. The function then failed at each
start of the agent. That failure is now logged, and replication continues. The same test class shows it.

**Limit.** A dump from before `rowship upgrade` has no record. `ALTER DATABASE ... OWNER TO` lets its migration continue. The case is
`dump_from_before_upgrade`.

That limit has no safe fix. Release 0.2.0 stores the owner nowhere inside the database, and a dump without `--create` omits it. So a database that
belongs to the tables' owner, and one that a superuser keeps from that role on purpose, restore to the same state. Guessing would give
that role `CREATE` in `public` and the right to drop the database in the second case. A neighbor cannot tell either, since owners may differ between offices.
