# Migrations: a list of accepted statements, and blocks that run only at the head office

Covers L18, C11, C13, C111, C260 and W210.

**Problem.** Every office reran a migration's procedural code on its own rows, catalog and PostgreSQL version. 0.3.0 tried to predict
that by reading the text of blocks, functions, views and triggers (615 lines in four classes), and to correct blocks by inserting code.
Each of the six issues was a form that the prediction or the correction missed: SQL stored in a table, a function instead of a block, or
two statements that need different treatment inside one block.

## Options

| Option | Result |
|---|---|
| Refuse `DO`, `CALL` and calls, and print their DDL | Smallest, but guarded blocks are ordinary in Flyway files |
| Accept a grammar of guarded blocks, and run it everywhere | C13, C111 and C260 remain, because the office still sees one statement |
| Ship the effects | `pg_ddl_command` has no text output |
| Trace statements with `debug_print_parse` | Not tried. By reading, it reports a cached plan once, and fills the server's log |
| **Record the DDL at the head office, and ship that** | Chosen |

An event trigger reads each inner statement from `PG_CONTEXT`, and appends it to a setting. A notice would not do: it survives the
rollback of `EXCEPTION WHEN duplicate_object`, and a setting does not. The head office then rolls the block back and runs the recorded
statements, so it cannot differ from the others even if the context was misread. It compares both runs: the same command tags, and no more
writes or scans of local tables in the block than in its DDL. That one comparison finds dynamic DML, `TRUNCATE` and `setval`, none of which fires an event trigger.
Offices with 0.3.0 get plain statements, so the format is unchanged.

A branch that the head office does not take is omitted everywhere. For DDL that is the purpose. For rows and refreshes it would silently
drop what the author meant for other offices, so a `DO` block with such a keyword at a statement's start is refused, as is a call that ran no DDL.

## What remains at the other offices

A local table's trigger can still read replicated rows during plain DML. `AbsentRows` repeats such a statement with the held rows put back,
instead of failing it. An unpopulated view is now populated after its sources.

`BlockCorrections` stays (65 lines): a block that 0.3.0 issued must still run at an upgraded office on PostgreSQL 17. Such an old block gets no
text analysis any more. If it runs DDL and also copies absent rows through SQL that only that office reaches, it copies too few, which 0.3.0 caught in some forms.

## Token conditions

Probing each branch of a PL/pgSQL function cannot reach SQL that depends on the row. Requiring SQL-standard bodies at set-up would have broken
existing networks. Instead, a migration is refused if it changes an object that a string body names, or any object if the body has `EXECUTE`.
The remedy is possible within the same migration. The rule refuses some harmless scripts, such as widening a column that the body names.

## Wrong guesses

- `REINDEX` under a restricted search path passed for a function that PostgreSQL 18 then failed to build. The check now creates the index again.
  The likely cause is that the relation cache has the expression with the function inlined.
- Summing the access statistics over locked relations counts a rolled-back attempt again when the lock returns. They are now compared for each relation.

**Cost.** A block runs twice at the head office, and its index builds with it. Two more event triggers run for each DDL statement, and return at once outside a migration. Neither was measured.
