package org.rowship.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.database.Sql;
import org.rowship.testing.TestCluster;

/** The assumptions on which the capture triggers save work, and the checks of restamped rows. */
final class CaptureTriggersIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}\ndepot: {id: 2, parent: head}",
          "item: {}\nline: {}\nseat: {}",
          """
          CREATE TABLE item (id int PRIMARY KEY, has_transaction_id boolean);
          CREATE FUNCTION record_transaction_id() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN NEW.has_transaction_id := pg_current_xact_id_if_assigned() IS NOT NULL; RETURN NEW; END';
          CREATE TRIGGER record_transaction_id BEFORE UPDATE ON item FOR EACH ROW EXECUTE FUNCTION record_transaction_id();
          CREATE TABLE zone (id int, code text, PRIMARY KEY (id, code)) PARTITION BY RANGE (id);
          CREATE TABLE zone_low PARTITION OF zone FOR VALUES FROM (0) TO (10);
          CREATE TABLE zone_high PARTITION OF zone FOR VALUES FROM (10) TO (20);
          INSERT INTO zone VALUES (1, 'a');
          CREATE TABLE line (id int PRIMARY KEY, item_id bigint REFERENCES item, zone_id int, zone_code varchar(3),
            FOREIGN KEY (zone_id, zone_code) REFERENCES zone MATCH FULL DEFERRABLE INITIALLY DEFERRED);
          CREATE TABLE seat (id int PRIMARY KEY, seat_number int UNIQUE DEFERRABLE, padding text);
          ALTER TABLE seat ALTER padding SET STORAGE PLAIN;
          """);

  /** Its insert is stamped before its delete has a tombstone, so the row is restamped. */
  private static final String REINSERT =
      "WITH deleted AS (DELETE FROM line WHERE id = 1 RETURNING id) INSERT INTO line SELECT id, %s FROM deleted";

  @ParameterizedTest
  @ValueSource(strings = {"-1, NULL, NULL", "NULL, 1, 'b'", "NULL, 1, NULL"})
  void restampedRowMustSatisfyItsForeignKeys(String values) throws SQLException {
    cluster.execute("head", "INSERT INTO line VALUES (1) ON CONFLICT DO NOTHING");
    assertThatThrownBy(() -> cluster.execute("head", REINSERT.formatted(values)))
        .hasMessageContaining("violates the foreign key constraint line_");
  }

  /** Two versions of the longer row do not fit one page. */
  @ParameterizedTest
  @CsvSource({"1, duplicate key", "5000, cannot check the deferrable constraints"})
  void restampedRowCannotBreakADeferrableConstraint(int paddingLength, String expectedError)
      throws SQLException {
    cluster.execute("head", "DELETE FROM seat; INSERT INTO seat VALUES (1, 1), (2, 2)");
    String statement =
        "WITH deleted AS (DELETE FROM seat WHERE id = 1 RETURNING id) INSERT INTO seat SELECT id, 2, repeat('x', %d) FROM deleted"
            .formatted(paddingLength);
    assertThatThrownBy(() -> cluster.execute("head", statement))
        .hasMessageContaining(expectedError);
  }

  @Test
  void restampedRowLocksTheRowsThatItReferences() throws SQLException {
    cluster.execute(
        "head", "INSERT INTO item VALUES (50); INSERT INTO line VALUES (1) ON CONFLICT DO NOTHING");
    cluster.execute("head", REINSERT.formatted("NULL, NULL, NULL"));
    try (Connection connection = cluster.connect("head")) {
      connection.setAutoCommit(false);
      Sql.execute(connection, REINSERT.formatted("50, 1, 'a'"));
      assertThatThrownBy(
              () -> cluster.execute("head", "SELECT FROM item WHERE id = 50 FOR UPDATE NOWAIT"))
          .hasMessageContaining("could not obtain lock");
      connection.commit();
    }
    cluster.waitUntilValue("depot", "SELECT item_id FROM line WHERE id = 1", 50);
  }

  @Test
  void updateHasATransactionIdBeforeItIsStamped() throws SQLException {
    cluster.execute("head", "INSERT INTO item VALUES (1)");
    cluster.execute("head", "UPDATE item SET has_transaction_id = false WHERE id = 1");
    assertThat(cluster.queryString("head", "SELECT has_transaction_id FROM item WHERE id = 1"))
        .isEqualTo("t");
  }

  @Test
  void cachedPlanFollowsHasRows() throws SQLException {
    try (Connection connection = cluster.connect("head")) {
      Sql.execute(connection, "INSERT INTO item SELECT generate_series(10, 19)");
      cluster.executeAsAdmin("head", "UPDATE rowship.local_state SET has_rows = false");
      try {
        assertThatThrownBy(() -> Sql.execute(connection, "INSERT INTO item VALUES (20)"))
            .hasMessageContaining("first copy");
      } finally {
        cluster.executeAsAdmin("head", "UPDATE rowship.local_state SET has_rows = true");
      }
      Sql.execute(connection, "INSERT INTO item VALUES (20)");
    }
    cluster.waitUntilValue("depot", "SELECT count(*) FROM item WHERE id BETWEEN 10 AND 20", 11);
  }

  /** With enable_seqscan = off, PostgreSQL 15 would run the JIT compiler for each such scan. */
  @ParameterizedTest
  @ValueSource(strings = {"head", "depot"})
  void insertScansNoTableSequentially(String office) throws SQLException {
    cluster.waitUntilConverged();
    try (Connection connection = cluster.connect(office)) {
      connection.setAutoCommit(false);
      Sql.execute(connection, "INSERT INTO item VALUES (30)");
      assertThat(
              Sql.query(
                  connection,
                  "SELECT relname FROM pg_stat_xact_user_tables WHERE seq_scan > 0",
                  row -> row.getString(1)))
          .isEmpty();
      connection.rollback();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE item SET id = 40 WHERE id = 40",
        "INSERT INTO item (id, _counter) VALUES (41, -1)"
      })
  void refusesARowWithoutAFreshStamp(String statement) throws SQLException {
    cluster.execute("head", "INSERT INTO item VALUES (40) ON CONFLICT DO NOTHING");
    try (Connection connection = cluster.connectAsAdmin("head")) {
      connection.setAutoCommit(false);
      Sql.execute(
          connection,
          "SET LOCAL session_replication_role = replica; ALTER TABLE item DISABLE TRIGGER \"~rowship_stamp\";"
              + " SET LOCAL session_replication_role = origin");
      assertThatThrownBy(() -> Sql.execute(connection, statement))
          .hasMessageContaining("changed or skipped the stamp");
      connection.rollback();
    }
  }
}
