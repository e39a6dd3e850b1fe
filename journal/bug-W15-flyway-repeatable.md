# W15: the Flyway recipe recorded a repeatable migration that ran nowhere

**Found by** the tester of clients: after a change of an `R__` file, all offices kept the old function, and `flyway validate` passed.

**Cause.** `-skipExecutingMigrations` records pending repeatable migrations whatever the target, and the recipe passed only versioned
ones to Rowship.

**Fix.** The recipe applies each pending repeatable migration with `schema apply` first. The product did not change, so the tester's
case, which follows the old recipe, still fails.

**Test.** `MigrationRecipesIT.flywayKeepsItsHistory`.
