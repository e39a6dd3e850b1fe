# W51: a temporary table named `parameters` or `office` made writes fail with 42501

**Found by** reading the check of `bug-S2-code-as-the-agent.md`.

**Cause.** It refused the name of any permanent relation, also one in `information_schema` or `rowship`. A function names those with
their schema, so a temporary relation cannot hide them.

**Fix.** Those two schemas count only if a function has them in its own `search_path`.

**Test.** `RoleIsolationIT.acceptsATemporaryTableWhoseNameIsInNoSearchPath`.

**Cost.** A scan of the users' functions in a session that has such a table.

**A related lead is no bug.** The name guard refuses an untrusted role's `CREATE TYPE mode`. With such a type, PostgreSQL takes
`mode() WITHIN GROUP (ORDER BY a_text)` for a cast and fails, so the type can break a table's function.
