# W38 to W41: open finds

Each has a case in `known_issues/cases/clients.py`. No fix was tried.

| ID | Found by | Symptom | Cause |
|---|---|---|---|
| W39 | The tester of clients | A valid `DO` block is refused in a migration | The check of [L18](bug-L18-migration-reads-missing-rows.md) counts the index build as a read of replicated rows |
| W40 | The tester of the migration fixes | `LIKE ... INCLUDING ALL` copies a check | `MovedRowGuard` uses a statistics object |
| W41 | The same tester | "prepared statement does not exist". Release 0.2.0 passes the case | Inside `run_script`, the driver does not see that its statements are deallocated |
