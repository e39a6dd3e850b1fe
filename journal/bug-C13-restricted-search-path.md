# C13: a migration of an older PostgreSQL blocked offices with version 17

**Found by** the tester of clients: a script created two functions, of which one called the other by its bare name, and an index on
that. The hub retried it forever with "function does not exist".

**Cause.** From version 17, an index or a materialized view is built under a restricted search path. `IndexFunctions` pins a
function's path only after the script.

**Fix.** If a script fails there with an undefined name, the office runs it statement by statement. Each function in the context of
such an error gets the script's search path, and the statement runs again. This also ends a block that 0.2.0 left.

**Rejected.** A refusal at the head office would not help an office that is already blocked, and would refuse valid scripts in
networks without version 17.

**Test.** `MigrationReplayIT.buildsAnIndexAndAViewWhoseFunctionsHaveUnqualifiedNames`, with the second PostgreSQL version.

**Cost.** Such a function keeps the setting at that office, so it is no longer inlined.

**In a `DO` block.** A block that creates both the function and the index gets the correction inserted, as for
[C111](bug-C111-attached-identity.md), and has the same test.

**Open.** A function that creates both, and a function that the script's role does not own.
The case `function_creates_function_and_index` shows the first.

**At the head office.** A run of that test with PostgreSQL 18 at every office failed, because only the other offices gave a function the
search path. The head office now does too.
