package org.rowship.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.platform.database.Sql;
import org.rowship.testing.CommandResult;
import org.rowship.testing.TestCluster;

/** The DDL guard finds the tables that a statement affects, and refuses before any effect. */
final class DdlGuardIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}",
              "item: {}\ncustomer: {}\nother: {}\n'\"Odd;\".\"a\"\" /* b\"': {}",
              """
              CREATE DOMAIN positive AS int CONSTRAINT is_positive CHECK (VALUE > 0);
              CREATE TABLE address (number positive);
              CREATE TABLE item (id int PRIMARY KEY) PARTITION BY RANGE (id);
              CREATE TABLE item_low PARTITION OF item FOR VALUES FROM (0) TO (100);
              CREATE TABLE other (id int PRIMARY KEY, code text, addresses address[]);
              CREATE UNIQUE INDEX by_code ON other (code);
              CREATE FUNCTION trim_email(text) RETURNS text IMMUTABLE RETURN btrim($1);
              CREATE FUNCTION fold_email(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower(public.trim_email($1))';
              CREATE FUNCTION get_length(text) RETURNS int IMMUTABLE RETURN length($1);
              CREATE TABLE customer (id int PRIMARY KEY, email varchar(80) UNIQUE, name text, length int GENERATED ALWAYS AS (get_length(name)) STORED);
              CREATE UNIQUE INDEX ON customer (fold_email(email));
              CREATE SCHEMA "Odd;";
              CREATE TABLE "Odd;"."a"" /* b" (id int PRIMARY KEY, code text);
              """)
          .withSeed("INSERT INTO item VALUES (1)")
          .withPostgresSetting("track_functions", "pl");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE item DETACH PARTITION item_low CONCURRENTLY",
        "/* it's /* \" */ nested */ alter\ttable if exists only (item)detach-- '\npartition\"public\" . ITEM_LOW/**/concurrently;",
        "ALTER TABLE item DETACH PARTITION U&\"item_l\\006fw\" CONCURRENTLY",
        "CREATE UNIQUE INDEX CONCURRENTLY ON other(lower(code))",
        "CREATE UNIQUE INDEX CONCURRENTLY IF NOT EXISTS \"on\" ON ONLY item_low USING btree ((-id))",
        "CREATE UNIQUE INDEX CONCURRENTLY online ON \"a\"\" /* b\" (code)",
        "DROP INDEX CONCURRENTLY IF EXISTS by_code RESTRICT",
        "DROP INDEX by_code",
        "ALTER DOMAIN positive DROP CONSTRAINT is_positive",
        "ALTER DOMAIN positive RENAME CONSTRAINT is_positive TO renamed",
        "ALTER TABLE address ADD street text",
        "ALTER TABLE customer ALTER email TYPE varchar(80) COLLATE \"C\"",
        "ALTER TABLE customer ADD UNIQUE (email) DEFERRABLE",
        "CREATE OR REPLACE FUNCTION trim_email(text) RETURNS text IMMUTABLE RETURN $1",
        "CREATE OR REPLACE FUNCTION get_length(text) RETURNS int IMMUTABLE RETURN 0",
        "CREATE TABLE parent (LIKE other) PARTITION BY RANGE (id); ALTER TABLE parent ATTACH PARTITION other DEFAULT"
      })
  void refusedStatementChangesNothing(String statement) throws SQLException {
    try (Connection connection = cluster.connect("head")) {
      Sql.execute(connection, "SET search_path = public, \"Odd;\"");
      assertThatThrownBy(() -> Sql.execute(connection, statement))
          .isInstanceOfSatisfying(
              SQLException.class,
              e -> assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo("0A000"));
    }
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM item")).isOne();
    assertThat(
            cluster.queryStrings(
                "head", "SELECT indexrelid::regclass FROM pg_index WHERE NOT indisvalid"))
        .isEmpty();
  }

  @Test
  void allowsConcurrentStatementsWithLocalEffects() throws SQLException {
    for (String statement :
        List.of(
            "CREATE INDEX CONCURRENTLY plain ON other (code)",
            "DROP INDEX CONCURRENTLY plain",
            "CREATE TABLE local (id int) PARTITION BY LIST (id); CREATE TABLE local_1 PARTITION OF local FOR VALUES IN (1)",
            "CREATE UNIQUE INDEX CONCURRENTLY by_id ON local_1 (id)",
            "DROP INDEX CONCURRENTLY by_id",
            "ALTER TABLE local DETACH PARTITION local_1 CONCURRENTLY")) {
      cluster.execute("head", statement);
    }
    assertThat(cluster.queryString("head", "SELECT pg_partition_root('local_1')")).isNull();
  }

  @ParameterizedTest
  @CsvSource({
    "CREATE TABLE unrelated (id int PRIMARY KEY); DROP TABLE unrelated, 0",
    "CREATE INDEX ON other (code), 1"
  })
  void describesOnlyTheAffectedTables(String script, int expectedCount) throws SQLException {
    try (Connection connection = cluster.connect("head")) {
      connection.setAutoCommit(false);
      Sql.execute(connection, script);
      int count =
          Sql.queryOne(
              connection,
              "SELECT pg_stat_get_xact_function_calls('rowship.describe_table'::regproc)",
              row -> row.getInt(1));
      assertThat(count).isEqualTo(expectedCount);
    }
  }

  @Test
  void ignoresTheCopiesOfACancelledReindex() throws SQLException {
    try (Connection reader = cluster.connect("head");
        Connection owner = cluster.connect("head")) {
      Sql.execute(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      Sql.execute(owner, "SET lock_timeout = '2s'");
      assertThatThrownBy(() -> Sql.execute(owner, "REINDEX INDEX CONCURRENTLY other_pkey"))
          .hasMessageContaining("lock timeout");
    }
    cluster.execute(
        "head", "CREATE INDEX plain ON other (code); DROP INDEX plain, other_pkey_ccnew");
  }

  @Test
  void refusesASubscriptionToAReplicatedTable() throws SQLException {
    cluster.executeAsAdmin("head", "CREATE PUBLICATION feed FOR TABLE item");
    String statement =
        "CREATE SUBSCRIPTION feed CONNECTION '%s' PUBLICATION feed WITH (create_slot = false)"
            .formatted(cluster.getOffice("head").getServer().getAdminUrl());
    assertThatThrownBy(() -> cluster.executeAsAdmin("head", statement))
        .hasMessageContaining("public.item would not reach");
  }

  @Test
  void refusesAnOwnerWhosePrivilegesTheAgentLacks() {
    assertThatThrownBy(
            () ->
                cluster.executeAsAdmin(
                    "head", "CREATE ROLE new_owner; ALTER TABLE other OWNER TO new_owner"))
        .hasMessageContaining("GRANT new_owner");
  }

  @Test
  void migrationAddsAnIndexWhoseFunctionHasAnUnqualifiedName() throws Exception {
    CommandResult result =
        cluster.applyMigration(
            """
        CREATE FUNCTION fold(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower($1)';
        CREATE FUNCTION normalize_code(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT fold($1)';
        ALTER TABLE other ADD alias text;
        CREATE INDEX by_alias ON other (normalize_code(alias))
        """);
    if (cluster.queryLong("head", "SHOW server_version_num") >= 170000) {
      // From that version, PostgreSQL builds each index with a restricted search path.
      result.assertFailure("function fold(text) does not exist");
    } else {
      result.assertSuccess();
      cluster.execute("head", "DROP INDEX by_alias");
    }
  }

  @Test
  void migrationReplacesAFunctionOnlyTogetherWithItsUniqueIndex() throws Exception {
    String replacement =
        "CREATE OR REPLACE FUNCTION trim_email(text) RETURNS text IMMUTABLE RETURN rtrim(ltrim($1));";
    cluster.applyMigration(replacement).assertFailure("the index public.customer_fold_email_idx");
    cluster
        .applyMigration(
            "DROP INDEX customer_fold_email_idx;"
                + replacement
                + "CREATE UNIQUE INDEX ON customer (fold_email(email))")
        .assertSuccess();
    assertThat(cluster.queryString("head", "SELECT pg_get_functiondef('trim_email'::regproc)"))
        .contains("ltrim");
  }

  @Test
  void migrationDoesNotLockOtherTables() throws Exception {
    cluster.execute("head", "CREATE TABLE local_log (id serial)");
    // With statistics, a condition on pg_attrdef can run before the one that selects the table.
    cluster.executeAsAdmin("head", "ANALYZE pg_attrdef");
    try (Connection connection = cluster.connect("head")) {
      Sql.execute(connection, "BEGIN; LOCK TABLE item, local_log");
      cluster.applyMigration("ALTER TABLE other ADD note text").assertSuccess();
    }
  }

  @Test
  void migrationChecksATableThatItDoesNotName() throws Exception {
    cluster
        .applyMigration(
            "DO $$ BEGIN EXECUTE 'ALTER TABLE ot' || 'her ALTER code TYPE varchar(3)'; END $$")
        .assertFailure("not a supported widening");
    cluster
        .applyMigration("DO $$ BEGIN EXECUTE 'ALTER TABLE it' || 'em ADD weight int'; END $$")
        .assertSuccess();
    assertThat(
            cluster.queryStrings(
                "head",
                "SELECT relation FROM rowship.replicated_table WHERE definition <> rowship.describe_table(relation)"))
        .isEmpty();
  }
}
