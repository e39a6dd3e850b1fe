# L9: users' expressions ran under another DateStyle or search path

- **Found by** the tester who replayed other systems' bug reports.
- **How it showed.** With `DateStyle = 'ISO, DMY'` at all servers, a generated column held 3 April at the origin and 4 March
  elsewhere, and a `CHECK` blocked its channel. So did a migration's literal and a resolution's trigger. With a writable
  `public`, `LIKE` on `citext` silently became that of `text`. An index on `ll_to_earth()` made the agent restart continuously.

## Causes and fixes

- **The field order was fixed to MDY.** Rowship's text forms are ISO, which reads alike in each order. Triggers and routines
  now set only `ISO`. `ApplicationSettings` carries the order, and a migration starts with `SET LOCAL DateStyle`, which
  offices of earlier releases execute too. The session's own order stays MDY, so old migrations replay as before.
- **The test for "needs the time zone" missed expressions.** Any `CHECK` or function now counts.
- **A schema that other roles can write was left out of the path.** Adding it would let them overload `format` in the
  agent's statements, and refusing such databases would break a promise and help no existing network. An object is dangerous
  only if it has a trusted object's name, so the schema is in the path unless `list_name_collisions` finds one, and the event
  trigger `rowship_guard_names` refuses new ones. Without that trigger, before `rowship upgrade`, the schema stays out.
- **The agent could not pin an extension's function.** A superuser's function does that now, to the extension's schemas only.
  `join` repeats that before it creates the indexes.
- **Key lookups cast to the key's domain**, and so ran its constraint under the fixed path in `verify`, snapshots and token
  reads. They cast to the base type. A `token_condition` that calls a function gets the path, as it did at set-up.

## What remains

- `IntervalStyle`, `lc_monetary`, `bytea_output` and the output style of dates stay fixed for applied rows, because the same
  statement parses and prints Rowship's text forms. A function's own `SET` clause overrides them.
- A transaction that creates an overload while no table uses a function, and commits after one does, passes the event
  trigger. The agent omits the schema at its next reading, within 10 s.

- **Tests.** `TableSettingsIT`.
- **Cost.** Not measured: one more statement in each apply transaction of a server outside UTC or MDY whose tables have a
  `CHECK`, and a catalog query after each DDL statement.
