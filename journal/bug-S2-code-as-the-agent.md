# S2: an ordinary role ran code as the agent's role

- **Found by** the tester of access control.
- **How it showed.** A role with only DML privileges set `session_replication_role` from its own function, and then updated a
  protected row without its token. The update never replicated. With `CREATE` on `public`, a role without any table
  privilege read the log after an operator's `conflict resolve`.

## Causes and fixes

| Way in | Fix |
|---|---|
| The restamp fires each trigger whose name sorts among PostgreSQL's constraint triggers | Those names are a table problem, so the DDL guard refuses them. The upgrade renames existing ones |
| The restamp, the mirror of an exchange, a `token_condition` and a domain key run the owner's functions as the agent, in the application's session. PL/pgSQL keeps a variable's type from the first call, so a temporary domain named `text` ran there | `check_session_objects` precedes all four. It refuses an untrusted session that owns a domain with a constraint or a type with a cast. The mirror then leaves the key to the agent |
| A function with `SET search_path = public` searches `pg_temp` first, so a temporary view replaces its table (found while fixing) | The same check refuses a temporary relation with a permanent one's name |
| A resolution used `search_path TO DEFAULT`, and so an overload of `format` in a writable `public` | It uses the checked path of `bug-L9-users-settings.md` |

Tables with such functions now always look up a new key's tombstone, so only a statement that deletes and inserts one key,
or a race with a concurrent delete, still restamps and can be refused.

## Argued and not built

| Option | Why not |
|---|---|
| Restamp as a role without privileges | The replica role is the larger prize: the injected code calls a `SECURITY DEFINER` function of its own role, and writes without capture |
| `ALTER FUNCTION ... SET search_path` on the tables' functions | The catalog does not show what a PL/pgSQL body calls, and the nested function can be compiled first |
| Cast token keys to the base type | An office of 0.2.0 casts to the domain, so a token for a key outside it would block that office |

## What remains

The check is exact for temporary objects, which only their session can change. A role that owns a permanent type can race
it from a second session, and the manual promises nothing for such a role. A role with `TRIGGER` runs code as each writer of
that table, as in plain PostgreSQL; the manual now says so. By reading, PostgreSQL 18 runs a deferred trigger as the role that queued
it, so the recheck of a deferred exclusion constraint on a function still runs as the agent after a restamp.

- **Tests.** `RoleIsolationIT`, `TableSettingsIT`, `PrivilegeUpgradeIT.triggerWithAReservedNameIsRenamed`.
- **Cost.** Not measured: catalog queries in each restamp, in each mirrored statement, and for each insert under a
  `token_condition` that calls a function; a tombstone lookup for each insert into a table with functions.
