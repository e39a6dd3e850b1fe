# N1: a concurrent refresh was refused at a head office with a replicated migration history

**Found by** a tester of clients.

**How it showed.** With a replicated `flyway_schema_history` or `django_migrations`, an application's `REFRESH MATERIALIZED VIEW CONCURRENTLY` failed at the head office with
"ALTER TABLE is refused". `psql` is exempt, so a manual check passed.

**Cause.** At a command's start, the guard of migration tools refused each `ALTER TABLE` whose query had the word `concurrently`. PostgreSQL's concurrent refresh runs an
`ALTER TABLE` on a temporary table.

**Fix.** The only `ALTER TABLE` that commits in steps is `DETACH PARTITION ... CONCURRENTLY`, so the guard requires `DETACH` too. The check at the command's end is unchanged.

**Test.** `MigrationRecipesIT.assertOnlyLocalDdlIsAccepted`.
