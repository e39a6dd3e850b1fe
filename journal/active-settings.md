# The server's active settings

Covers A2.

**Problem.** Applied rows must get the time zone and date order of an application that sets neither. The JDBC driver replaces both at login, so
0.3.0 read `pg_file_settings`. That view omits the command line, and includes edits that were never reloaded.

| Option | Result |
|---|---|
| Log in without those parameters | Exact, but by reading, the driver has no such option, and TLS prevents filtering its packet |
| Ignore files that are newer than `pg_conf_load_time()` | An unrelated `ALTER SYSTEM` would hide the active value in the same file, and file times have whole seconds |
| **Read `postmaster.opts`, then the files, once after each load, and store the result** | Chosen |

A session that began after the load has the exact date order in its reset value, so that comes first.

**What remains.** The agent records the values at its start, and within 5 s of a reload. If the time zone is edited between a load and that
moment, and not reloaded, the edit is taken for the active value until the next load. PostgreSQL shows no other trace of the loaded value to such a session.

## The time zone comes from psql (the rest of A2)

The window was larger than 5 s: it lasted from the server's start to the agent's. Only a login without the driver's parameters shows the loaded
value, and `psql` is such a login. `ActiveSettings` runs it once after each load, before the agent first reads the settings and before each refresh.

| Option | Why not |
|---|---|
| Rename `TimeZone` in the driver's start-up packet | It needs a delegating `SSLSocket` around each user's `sslfactory`, and does not cover GSS encryption |
| Reload the server if its files are newer than the load | That would activate an operator's unfinished edits |

The files remain the source if `psql` is missing or cannot log in, as with a key format that only the driver reads. The package recommends
`postgresql-client`. They are also the source for a migration or a resolution in the up to 10 s between a reload and the next record. The cost of
the process was not measured. Test: `TableSettingsIT.ignoresATimeZoneThatWasEditedBeforeTheAgentStarted`.
