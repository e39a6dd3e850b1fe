# S1: `join` ran users' text as SQL

- **Found by** the tester of access control. A read-only role stored `public;ALTER/**/ROLE/**/reader/**/SUPERUSER` as its
  search path, or named a view's column `rowship_agent_a;ALTER ROLE ...`, and was a superuser at the next office that joined.
  A default of `'rowship_agent_down'` and a line in a function's body were rewritten too.
- **Causes.** `SchemaDump` copied `search_path` without quotes. `DumpRestorer` and `PgDump` edited the whole script with
  regular expressions, which removed the quotes around a name.
- **Fix.** The search path is a literal, set with `set_config` and stored with `FROM CURRENT`. `DumpScript` splits the script
  into tokens with the JDBC driver's scanner, and replaces a name only where a statement expects a role or a database.
- **Rejected.** Renaming this server's roles for the duration of the restore needs no edit of the script, but clears MD5
  passwords, and fails if two of the head office's roles map to one here.
- **Siblings.** With `standard_conforming_strings = off` at the head office, literals got doubled backslashes; `pg_dump` now
  runs with it on. `LibpqLogin` replaces the regular expression on the URL, which put `?password=` into the arguments of
  `pg_dump` (part of S7) and passed it JDBC properties (part of C10). The restore runs in the replica role, so the
  application's event triggers no longer fail it (part of C10).
- **What remains.** The inviting office writes the script and the joining office edits it, so both need the fix. As with any
  `pg_restore`, PostgreSQL can evaluate an immutable function of a generated column as the restoring superuser;
  `docs/security.md` states that `join` trusts the schema.
- **Tests.** `DumpScriptTest`; `JoinPrivilegesIT.settingsStayText` and `namesLiteralsAndBodiesStayText`.
- **Cost.** None for replication.
