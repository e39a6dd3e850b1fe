# S3: the agent's role, and so any table's owner, became a superuser

- **Found by** the tester of access control.
- **How it showed.** The agent's role replaced a function that the DDL guard calls. That code ran as the guard's role, which
  owned `guard_ddl`, and made it `SECURITY INVOKER`. The next DDL of a superuser ran the code as the superuser.
- **Siblings, found while fixing.** The replaced function could also leave a `search_path` or a deferred trigger in the
  superuser's session. A deferred trigger on `rowship.catalog_change` needed no replaced function. And `CREATE OR REPLACE`
  keeps the owner, so the agent could create a superuser's function before the upgrade that introduces it.
- **Fix.** An `ENABLE ALWAYS` event trigger refuses all DDL of the guard's role. Each guard function ends with an exception
  that it catches, which rolls back settings, temporary objects and queued triggers. The two writes that must persist are
  restricted: a migration's columns to the session that holds the migration's lock, and `catalog_change` to a plain table.
  The superuser's scripts first drop functions of their names that another role owns.
- **Rejected.** The suggested wrapper that a superuser owns: the owner of the inner function makes that one an invoker, and
  any longer chain falls in the same way. Giving `catalog_change` to the guard needs an exclusive lock beside a running agent.
- **Tests.** `RoleIsolationIT`: `agentsCodeHasNoEffectOnASuperusersDdl`, `guardCannotAlterItselfInAMigration` and
  `superusersDdlFiresNoTriggerOfTheAgent`.
- **Cost.** A subtransaction and one more event trigger for each DDL statement. It takes effect with `rowship upgrade`.

## What remains of the privilege limits

| Limit | Why it stays |
|---|---|
| A table's owner runs code as the agent | Applying a row must evaluate the owner's constraints and indexes. One transaction spans tables of several owners, and SQL cannot drop a session's privileges irreversibly. `database-roles.md` has the three designs |
| The agent's code runs in a superuser's session that writes a replicated table, or runs `uninstall` | Any owner's trigger does that in plain PostgreSQL |
| The rollback does not undo `PREPARE`, or the compilation of a PL/pgSQL function | PostgreSQL keeps both outside transactions. It matters only if the same superuser's session later uses that statement or function. Closing it needs a guard that reads no table of the agent |
| Any office can write the membership and pass on migrations | Offices replicate offline as peers. Restricting that needs signed changes, which is a new protocol |
| Keys do not rotate, and a rebuild revokes no certificate | Retiring the office revokes its ID. Revocation by certificate is a new feature, and was not attempted |
| A retired office's late edits are accepted by default | Refusing them loses saved rows, so the operator decides with `--refuse-late-edits` |
