package org.rowship.coordination.token;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** What applications can and cannot write, with and without a token. */
class TokenGuardIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN,
              """
              rate: {token: true}
              '"Rate Card"': {token: true}
              parcel: {token: true, token_condition: "doubled > 200 AND base <> 'x'"}
              audit: {}
              toll: {token: true, token_condition: "price > 0"}
              tariff: {token: true, token_condition: "price > 0"}
              """,
              """
              CREATE TABLE rate (id bigint PRIMARY KEY, value int NOT NULL DEFAULT 0);
              CREATE TABLE "Rate Card" (holder text, n numeric(6,2), value int, PRIMARY KEY (holder, n));
              CREATE TABLE parcel (id bigint PRIMARY KEY, price int, base text DEFAULT '',
                doubled int GENERATED ALWAYS AS (2 * price) STORED);
              CREATE TABLE audit (id bigint PRIMARY KEY, rate_id bigint);
              CREATE TABLE toll (id bigint PRIMARY KEY, price int, audit_id bigint REFERENCES audit);
              CREATE TABLE tariff (id bigint PRIMARY KEY, price int) PARTITION BY RANGE (id);
              CREATE TABLE tariff_low PARTITION OF tariff FOR VALUES FROM (0) TO (100);
              CREATE TABLE tariff_high (price int, id bigint NOT NULL);
              ALTER TABLE tariff ATTACH PARTITION tariff_high FOR VALUES FROM (100) TO (200);
              """)
          .withSeed(
              """
              INSERT INTO rate SELECT generate_series(1, 100);
              INSERT INTO parcel VALUES (1, 10), (2, 500);
              """);

  private final TokenClient head = new TokenClient(cluster, "head");
  private final TokenClient depot = new TokenClient(cluster, "depot-1");

  @AfterEach
  void assertNoConflicts() throws SQLException {
    cluster.waitUntilConverged();
    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryLong(office, "SELECT count(*) FROM rowship.conflict")).isZero();
    }
  }

  @Test
  void holderReplacesItsRowsInOneStatement() throws Exception {
    for (String table : List.of("rate", "tariff")) {
      head.execute("INSERT INTO %s VALUES (171, 1), (172, 1), (173, 1)".formatted(table));
      depot.acquire(table, TokenClient.formatKeys(171, 172, 174));
      cluster.waitUntilConverged();
      String replace =
          "WITH d AS (DELETE FROM %1$s WHERE id IN (%2$s) RETURNING id) INSERT INTO %1$s SELECT id + %3$s, 5 FROM d";
      for (String level : List.of("READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE")) {
        for (String ids : List.of("171", "171, 172")) {
          depot.execute(
              "BEGIN ISOLATION LEVEL %s; %2$s; %2$s; COMMIT"
                  .formatted(level, replace.formatted(table, ids, 0)));
        }
      }
      depot.execute(
          "WITH u AS (UPDATE %1$s SET id = 174 WHERE id = 171 RETURNING id) INSERT INTO %1$s SELECT 171, 6 FROM u"
              .formatted(table));
      depot.assertRefused(replace.formatted(table, "172, 173", 0), "head holds");
      depot.assertRefused(replace.formatted(table, "172", 10), "head holds");
      cluster.waitUntilConverged();

      String query =
          "SELECT to_jsonb(t) - '_counter' - '_source' FROM %s t WHERE id BETWEEN 171 AND 174 ORDER BY id"
              .formatted(table);
      assertThat(cluster.queryStrings("head", query))
          .hasSize(4)
          .isEqualTo(cluster.queryStrings("depot-1", query));
      head.assertRefused(replace.formatted(table, "171", 0), "depot-1 holds");
      head.acquire(table, TokenClient.formatKeys(171, 172, 174));
      head.execute("DELETE FROM %s WHERE id BETWEEN 171 AND 174".formatted(table));
    }
  }

  @Test
  void refusesEachStatementAtEachIsolationLevel() {
    for (String level : List.of("READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE")) {
      for (String statement :
          List.of(
              "UPDATE rate SET value = 1 WHERE id = 1",
              "UPDATE rate SET _token_holder = 3, _token_epoch = 9 WHERE id = 1",
              "UPDATE rate SET id = rowship.next_key() WHERE id = 1",
              "DELETE FROM rate WHERE id = 1",
              "WITH d AS (DELETE FROM rate WHERE id = 1 RETURNING 1) SELECT * FROM d",
              "INSERT INTO rate VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET value = 1",
              "MERGE INTO rate USING (SELECT 1 AS id) s USING_CLAUSE UPDATE SET value = 1",
              "MERGE INTO rate USING (SELECT 1 AS id) s USING_CLAUSE DELETE")) {
        depot.assertRefused(
            "BEGIN ISOLATION LEVEL %s; %s; COMMIT"
                .formatted(
                    level,
                    statement.replace("USING_CLAUSE", "ON rate.id = s.id WHEN MATCHED THEN")),
            "row {\"id\": 1} of public.rate: head holds its token; request it with CALL rowship.acquire_token(");
      }
    }
  }

  @Test
  void refusesOneRowOfABulkStatementWithoutPrintingTheCaptureQuery() throws SQLException {
    String ownRows = "INSERT INTO rate VALUES (rowship.next_key(), -1), (rowship.next_key(), -1)";
    depot.execute(ownRows);
    for (String statement :
        List.of(
            ownRows + ", (5000, 0)",
            ownRows + ", ((2::int8 << 51) + 1, 0)",
            "UPDATE rate SET value = -2 WHERE value = -1 OR id = 1",
            "DELETE FROM rate WHERE value = -1 OR id = 1")) {
      assertThatThrownBy(() -> depot.execute(statement))
          .hasMessageContaining("holds its token")
          .hasMessageNotContaining("FROM");
    }
    depot.execute("DELETE FROM rate WHERE value = -1");
  }

  @Test
  void movesTheTokenWithTheLatestRow() throws SQLException {
    head.execute("UPDATE rate SET value = 1 WHERE id = 2");
    depot.acquire("rate", "{\"id\": 2}");
    depot.execute("UPDATE rate SET value = value + 1 WHERE id = 2");
    head.assertRefused("UPDATE rate SET value = 0 WHERE id = 2", "depot-1 holds");
    TokenClient hub = new TokenClient(cluster, "hub-1");
    hub.acquire("rate", "{\"id\": 2}");
    hub.execute("UPDATE rate SET value = value + 1 WHERE id = 2");
    depot.assertRefused("UPDATE rate SET value = 0 WHERE id = 2", "holds its token");
    cluster.waitUntilValue("head", "SELECT value FROM rate WHERE id = 2", 3);
  }

  @Test
  void oldSnapshotCannotWriteAfterTheRelease() throws SQLException {
    try (Connection old = cluster.connect("head")) {
      Sql.execute(old, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE rate");
      depot.acquire("rate", "[{\"id\": 3}, {\"id\": 1003}]");
      for (String statement :
          List.of("UPDATE rate SET value = 1 WHERE id = 3", "INSERT INTO rate VALUES (1003)")) {
        Sql.execute(old, "SAVEPOINT before_write");
        assertThatThrownBy(() -> Sql.execute(old, statement)).hasMessageContaining("serialize");
        Sql.execute(old, "ROLLBACK TO before_write");
      }
    }
  }

  @Test
  void naturalKeyStartsWithTheManagerAndItsTombstoneKeepsTheHolder() throws SQLException {
    String insert = "INSERT INTO \"Rate Card\" VALUES ('O''Neil é', 7, 1)";
    String key = "{\"holder\": \"O'Neil é\", \"n\": 7}";
    depot.assertRefused(insert, "head holds");
    depot.acquire("\"Rate Card\"", key);
    head.assertRefused(insert, "depot-1 holds");
    depot.execute(insert + "; DELETE FROM \"Rate Card\"");
    cluster.waitUntilValue(
        "head",
        "SELECT max(version) FROM rowship.replicated_table, rowship.find_tombstone(table_id, record_send(ROW(convert_to('O''Neil é', 'UTF8'), 7.00)))",
        3);
    head.assertRefused(insert, "depot-1 holds");
    head.acquire("\"Rate Card\"", key);
    depot.assertRefused(insert, "head holds");
    head.execute(insert);
    cluster.waitUntilValue("depot-1", "SELECT _version FROM \"Rate Card\"", 5);
  }

  @Test
  void generatedKeyStartsWithItsHomeOffice() throws SQLException {
    long inserted = cluster.queryLong("depot-1", "SELECT rowship.next_key()");
    long unused = cluster.queryLong("depot-1", "SELECT rowship.next_key()");
    depot.execute(
        "INSERT INTO rate VALUES (%d); UPDATE rate SET value = 1 WHERE id = %1$d"
            .formatted(inserted));
    head.assertRefused("INSERT INTO rate VALUES (" + unused + ")", "depot-1 holds");
    head.acquire("rate", "[{\"id\": %d}, {\"id\": %d}]".formatted(inserted, unused));
    depot.assertRefused("INSERT INTO rate VALUES (" + unused + ")", "head holds");
    head.execute("INSERT INTO rate VALUES (" + unused + ")");
    assertThat(cluster.queryLong("head", "SELECT value FROM rate WHERE id = ?", inserted)).isOne();
  }

  @Test
  void keyUpdateNeedsBothTokens() throws SQLException {
    depot.acquire("rate", "{\"id\": 4}");
    depot.assertRefused("UPDATE rate SET id = 1004 WHERE id = 4", "{\"id\": 1004}");
    depot.acquire("rate", "{\"id\": 1004}");
    depot.execute("UPDATE rate SET id = 1004 WHERE id = 4");
  }

  @Test
  void insertThatRacesADeleteKeepsTheEpoch() throws Exception {
    depot.acquire("rate", "{\"id\": 5}");
    try (Connection deleter = cluster.connect("depot-1")) {
      Sql.execute(deleter, "BEGIN; DELETE FROM rate WHERE id = 5");
      CompletableFuture<Void> insert = depot.executeAsync("INSERT INTO rate VALUES (5, 9)");
      cluster.waitUntilValue(
          "depot-1",
          "SELECT count(*) FROM pg_locks WHERE NOT granted AND locktype = 'transactionid'",
          1);
      Sql.execute(deleter, "COMMIT");
      insert.get();
    }
    cluster.waitUntilValue(
        "head", "SELECT (value, _token_holder, _token_epoch) FROM rate WHERE id = 5", "(9,3,1)");
  }

  @Test
  void protectedOrphanTakesTheKeyOfAnUnprotectedRow() throws SQLException {
    head.execute("INSERT INTO toll VALUES (1, 0, NULL), (2, 0, NULL)");
    cluster.waitUntilConverged();
    depot.assertRefused("UPDATE toll SET id = id - 1, price = id - 1", "head holds");

    head.execute(
        "INSERT INTO audit VALUES (-1); INSERT INTO toll VALUES (11, 0, NULL), (12, 5, -1)");
    // The parent is absent only inside this transaction, so no office reports the orphan.
    cluster.executeAsAdmin(
        "head",
        """
        BEGIN; SET LOCAL session_replication_role = replica;
        CREATE TEMP TABLE parent AS SELECT * FROM audit WHERE id = -1; DELETE FROM audit WHERE id = -1;
        SET LOCAL session_replication_role = origin;
        UPDATE toll SET id = id - 1 WHERE id > 10;
        SET LOCAL session_replication_role = replica;
        INSERT INTO audit TABLE parent; COMMIT""");

    cluster.waitUntilValue(
        "depot-1",
        "SELECT concat_ws(' ', price, _version, _token_holder, _token_epoch) FROM toll WHERE id = 11",
        "5 3 1 1");
    head.execute("DELETE FROM toll; DELETE FROM audit WHERE id = -1");
  }

  @Test
  void conditionDecidesAtInsert() throws SQLException {
    depot.execute("UPDATE parcel SET price = 900 WHERE id = 1; INSERT INTO parcel VALUES (3, 1)");
    depot.acquire("parcel", "{\"id\": 1}");
    depot.assertRefused("UPDATE parcel SET price = 1 WHERE id = 2", "head holds");
    depot.assertRefused("INSERT INTO parcel VALUES (4, 500)", "head holds");
    depot.execute("INSERT INTO parcel VALUES (rowship.next_key(), 500)");
    cluster.waitUntilValue(
        "head", "SELECT array_agg(_token_holder ORDER BY id) FROM parcel", "{0,1,0,3}");
  }

  @Test
  void partitionsShareTheGuardOfTheirTable() throws SQLException {
    head.execute("INSERT INTO tariff VALUES (1, 5), (101, 5), (102, 0)");
    depot.acquire("tariff", "{\"id\": 1}");
    depot.assertRefused(
        "UPDATE tariff_high SET price = 6 WHERE id = 101", "of public.tariff: head");
    depot.assertRefused("UPDATE tariff SET id = 103 WHERE id = 1", "{\"id\": 103}");
    depot.acquire("tariff", "{\"id\": 103}");
    depot.execute("UPDATE tariff SET id = 103 WHERE id = 1; DELETE FROM tariff WHERE id = 102");
  }

  @Test
  void transferFiresNoTriggerAndNoTriggerForgesOne() throws SQLException {
    head.execute(
        """
        CREATE FUNCTION forge() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO audit VALUES (rowship.next_key(), NEW.id);
          NEW.value := -1; NEW._token_holder := 3; RETURN NEW;
        END $$;
        CREATE TRIGGER forge BEFORE UPDATE ON rate FOR EACH ROW WHEN (NEW.id IN (6, 7)) EXECUTE FUNCTION forge()
        """);
    head.execute("UPDATE rate SET value = 1 WHERE id = 6");
    assertThat(cluster.queryLong("head", "SELECT _token_holder FROM rate WHERE id = 6")).isOne();
    depot.acquire("rate", "{\"id\": 7}");
    assertThat(cluster.queryLong("depot-1", "SELECT value FROM rate WHERE id = 7")).isZero();
    assertThat(cluster.queryStrings("head", "SELECT rate_id FROM audit")).containsExactly("6");
    for (String statement :
        List.of(
            "DELETE FROM rowship.token_resumption",
            "INSERT INTO rowship.token_watermark VALUES (1, 1, 1)",
            "UPDATE rowship.token_request SET is_granted = true")) {
      assertThatThrownBy(() -> head.execute(statement)).hasMessageContaining("permission denied");
    }
  }

  @Test
  void badCallsNameTheCause() throws SQLException {
    assertCallFails(
        "BEGIN; CALL rowship.acquire_token('rate', '{\"id\": 8}', '1s')", "transaction block");
    assertCallFails(
        "CALL rowship.acquire_token('rate', '{\"no\": 8}', '1s')", "primary key columns");
    assertCallFails("CALL rowship.acquire_token('rate', NULL, '1s')", "primary key columns");
    assertCallFails("CALL rowship.acquire_token('rate', '{\"id\": \"x\"}', '1s')", "bigint");
    assertCallFails("CALL rowship.acquire_token('rate', '{\"id\": 8}', '-1s')", "not negative");
    assertCallFails(
        "CALL rowship.acquire_token('pg_class', '{\"oid\": 8}', '1s')", "not replicated");
    assertCallFails(
        "CALL rowship.acquire_token('rate', '[%s{}]', '1s')".formatted("{}, ".repeat(1000)),
        "at most 1000");
    depot.acquire("audit", "{\"id\": 1}");
    cluster.executeAsAdmin("depot-1", "CREATE ROLE reader; GRANT SELECT ON rate TO reader");
    try (Connection connection = cluster.connectAsAdmin("depot-1")) {
      Sql.execute(connection, "SET ROLE reader");
      assertThatThrownBy(
              () -> Sql.execute(connection, "CALL rowship.acquire_token('rate', '{\"id\": 8}')"))
          .hasMessageContaining("needs INSERT, UPDATE or DELETE");
    }
  }

  @Test
  void acquiresWhateverTheDefaultIsolationLevel() throws SQLException {
    try (Connection connection = cluster.connect("depot-1")) {
      Sql.execute(connection, "SET default_transaction_isolation = serializable");
      Sql.execute(
          connection,
          "CALL rowship.acquire_tokens('{\"rate\": [{\"id\": 9}], \"parcel\": {\"id\": 9}}', '1 min')");
      Sql.execute(connection, "UPDATE rate SET value = 1 WHERE id = 9");
    }
  }

  private void assertCallFails(String statement, String expectedMessage) {
    assertThatThrownBy(() -> depot.execute(statement)).hasMessageContaining(expectedMessage);
  }
}
