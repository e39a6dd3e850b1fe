package org.rowship.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.database.Sql;
import org.rowship.testing.TestCluster;

/** The assumptions on which the capture triggers save work. */
final class CaptureTriggersIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}\ndepot: {id: 2, parent: head}",
          "item: {}",
          """
          CREATE TABLE item (id int PRIMARY KEY, has_transaction_id boolean);
          CREATE FUNCTION record_transaction_id() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN NEW.has_transaction_id := pg_current_xact_id_if_assigned() IS NOT NULL; RETURN NEW; END';
          CREATE TRIGGER record_transaction_id BEFORE UPDATE ON item FOR EACH ROW EXECUTE FUNCTION record_transaction_id();
          """);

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
