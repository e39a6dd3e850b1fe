# The settings under which users' SQL runs

The agent ran everything in UTC with `search_path = pg_catalog`. A `CHECK` that compares a time with a date, or whose function calls
another by its bare name, then rejected a saved row at every other office.

| Option | Result |
|---|---|
| The database's settings on every connection | Built first, and dropped. A connection from before `table add` kept the old settings and blocked one office. The search path also changes `format_type`, from which schema version IDs are hashed |
| `ALTER FUNCTION ... SET search_path` on all such functions | Could break an application that sets its own path. Kept only for index functions that fail a probe, because the planner inlines those in every query |
| **`SET LOCAL` in the transactions that write rows** | Chosen. No statement is sent unless a table has such SQL |

A schema in the path lets its creators overload built-in functions in the agent's statements. So it must be writable only by
administrators and the tables' owners, whose functions already run there. The JDBC driver always sends a time zone at login, so the
server's own is read from `pg_file_settings`. Text forms that contain a `timestamptz` stay in UTC through `rowship.format_in_utc`.
