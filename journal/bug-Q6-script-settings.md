# Q6: a script changed the agent's session

**Found by** the design reviewer and the tester of public reports. `SET lock_timeout = 0`, as in each dump, blocked a hub's writers for as long as a reader
ran. `RESET ROLE` gave later objects to the agent. `SET DateStyle = German` closed the driver's connection.

**Cause.** The script ran in the agent's session, whole at most offices, and the settings were restored only after it.

**Fix.** `ScriptSession` runs each statement at each office, and then reads `pg_settings`. It restores the agent's timeouts, and gives a reset setting or role
the script's initial value. By reading, `RESET TimeZone` used to select each agent's own zone. `rowship.run_script` applies a date format only while the
statement runs, and restores the client encoding. The path that ran a whole script is gone.

That was not enough for the reviewer's case, which my test had not mirrored: a new column's default was printed in the script's date format, and parsed again
in the agent's. `rowship.record_migration_columns` now has fixed formats.

A tester of the fixes found that a script with `SET client_encoding`, now accepted, blocked each office of release 0.4.0. While one exists, the head office refuses a
script for which it had to restore the encoding, the date format, the role or a reset setting.

**Test.** `ScriptEffectsIT.restoresTheSessionAfterEachStatement` and `addsColumnsWhoseDefaultsUseTheScriptsFormats`.

**Cost.** Two round trips for each statement at each office.

**Open.** Inside one block at the head office, a `SET lock_timeout` holds until the block's first execution ends. An office of release 0.4.0 does not restore its lock timeout. If a head office of that release issues `RESET ROLE`, the later objects get another owner at the offices that are upgraded.
