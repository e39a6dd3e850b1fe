# A migration tool may not change the head office's schema directly (W331)

**Problem.** `flyway migrate` or `manage.py migrate` at the head office created a table there alone. The replicated history row then told
every office that it had the table. The DDL guard had no objection, because no replicated table changed.

| Option | Why not |
|---|---|
| Refuse the history row of a transaction that ran DDL | Flyway can insert it on a second connection. Django commits a model with a foreign key first, so the table would stay |
| Recognize each tool: Flyway by its advisory lock, Django by its earlier read of the history | Two guesses about their internals, and the second needs a planner hook. Not built |
| Ship the DDL that an event trigger records | It bypasses the checks of `schema apply`, which need the whole script before it runs |
| **Refuse direct DDL unless it is declared as local** | Chosen |

The rule is as narrow as it can be without guessing. It holds only at the head office, only while a history table is replicated, and only for roles
that can insert into it. Neither tool runs as `psql`, `pg_restore` or pgAdmin, so those need no declaration, and nor do the remedies that Rowship prints.
`CONCURRENTLY` is refused at its start, because it commits in steps.

**Cost.** Another program that creates permanent tables at such a head office needs `rowship.local_ddl`, which is an upgrade step.

**Not covered.** At another office, Django's `migrate` can commit a model before its history row is refused. That is an error and no wrong answer,
and the same rule there would affect the programs of every office.

**Test.** `MigrationRecipesIT`, with both tools.
