package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.process.Commands;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** An application learns whether its transactions have reached the parent or the head office. */
@Timeout(300)
class ReceiptIT {
  @RegisterExtension
  static final TestCluster cluster =
      Fixtures.createCluster(TestCluster.CHAIN, "")
          .withPostgresOf("head", "ROWSHIP_OLD_POSTGRES_BIN");

  private static final String HAS_REACHED = "SELECT rowship.has_reached('parent', ?)";
  private static final String WAIT = "SELECT rowship.wait_until_reached(?, ?::interval, ?)";

  @Test
  void receiptIsConfirmedHopByHop() throws Exception {
    cluster.waitUntilConverged();
    cluster.cutLink("hub-1");
    cluster.cutLink("depot-1");
    try (Connection connection = cluster.connect("depot-1")) {
      Sql.execute(connection, "INSERT INTO item VALUES (1, 7)");
      String receipt =
          Sql.queryOne(connection, "SELECT rowship.create_receipt()", row -> row.getString(1));
      assertThat(Sql.queryBoolean(connection, WAIT, "parent", "1 s", receipt)).isFalse();
      cluster.kill("depot-1", ProcessKind.AGENT);
      cluster.healLink("depot-1");
      cluster.start("depot-1", ProcessKind.AGENT);
      assertThat(Sql.queryBoolean(connection, WAIT, "parent", "2 min", receipt)).isTrue();
      assertThat(cluster.queryLong("hub-1", Fixtures.selectAmount(1))).isEqualTo(7);
      assertThat(Sql.queryBoolean(connection, WAIT, "head", "1 s", receipt)).isFalse();
      cluster.healLink("hub-1");
      assertThat(Sql.queryBoolean(connection, WAIT, "head", "2 min", receipt)).isTrue();
      assertThat(cluster.queryLong("head", Fixtures.selectAmount(1))).isEqualTo(7);
    }
  }

  /** A backend outlives the checkpointer for a moment in a crash, which this simulates. */
  @Test
  void waitWithoutACheckpointerReturnsNull() throws Exception {
    try (Connection connection = cluster.connectAsAdmin("hub-1")) {
      connection.setAutoCommit(false);
      Sql.execute(
          connection,
          "SET LOCAL session_replication_role = replica; CREATE OR REPLACE FUNCTION rowship.get_crash_epoch() RETURNS bigint LANGUAGE sql STABLE RETURN NULL::bigint");
      assertThat(Sql.queryBoolean(connection, "SELECT rowship.wait_until_reached('head') IS NULL"))
          .isTrue();
      connection.rollback();
    }
  }

  @Test
  void waitNeedsNoReceiptAtAnyLevel() throws Exception {
    for (String office : cluster.getOfficeNames()) {
      int id = 10 + cluster.getOffice(office).getId();
      try (Connection connection = cluster.connect(office)) {
        Sql.update(connection, "INSERT INTO item VALUES (?, 1)", id);
        assertThat(
                Sql.queryBoolean(connection, "SELECT rowship.wait_until_reached('head', '2 min')"))
            .isTrue();
      }
      assertThat(cluster.queryLong("head", Fixtures.selectAmount(id))).isOne();
    }
  }

  @Test
  void receiptOfATransactionThatARestoreLostIsNeverConfirmed() throws Exception {
    Path backup = cluster.copyDisk("depot-1");
    cluster.start("depot-1", ProcessKind.DATABASE);
    cluster.execute("depot-1", "INSERT INTO item VALUES (20)");
    String receipt = cluster.queryString("depot-1", "SELECT rowship.create_receipt()");
    cluster.restoreDisk("depot-1", backup);
    cluster.start("depot-1", ProcessKind.BOTH);
    assertThat(
            cluster.queryString("depot-1", "SELECT rowship.wait_until_reached('parent', '2 min')"))
        .isEqualTo("t");
    assertThat(cluster.queryString("depot-1", "SELECT rowship.has_reached('parent', ?)", receipt))
        .isNull();
  }

  @Test
  void receiptThatWasUnconfirmedWhenABackendCrashedIsNeverConfirmed() throws Exception {
    cluster.kill("depot-1", ProcessKind.AGENT);
    String receipt;
    try (Connection connection = cluster.connect("depot-1")) {
      receipt = Sql.queryString(connection, "SELECT rowship.create_receipt()");
      Commands.runCommand("kill", "-KILL", Sql.queryString(connection, "SELECT pg_backend_pid()"));
    }
    Waits.waitUntilAsserted(
        () -> assertThat(cluster.queryString("depot-1", HAS_REACHED, receipt)).isNull());
    cluster.start("depot-1", ProcessKind.AGENT);
    assertThat(cluster.queryString("depot-1", WAIT, "parent", "2 min", null)).isEqualTo("t");
    assertThat(cluster.queryString("depot-1", HAS_REACHED, receipt)).isNull();
  }

  @Test
  void headOfficeConfirmsAnAsynchronousCommitOnceItIsFlushed() throws Exception {
    cluster.kill("head", ProcessKind.AGENT);
    try (Connection connection = cluster.connect("head")) {
      Sql.execute(connection, "SET synchronous_commit = off");
      for (int id = 500; id < 510; id++) {
        String insertLsn =
            Sql.queryString(
                connection,
                "INSERT INTO item VALUES (?) RETURNING pg_current_wal_insert_lsn()",
                id);
        assertThat(Sql.queryBoolean(connection, WAIT, "head", "2 min", null)).isTrue();
        assertThat(
                Sql.queryBoolean(
                    connection, "SELECT pg_current_wal_flush_lsn() > ?::pg_lsn", insertLsn))
            .isTrue();
      }
    }
  }

  @Test
  void headOfficeWithoutAnAgentConfirmsBesideAnOpenTransaction() throws Exception {
    cluster.kill("head", ProcessKind.AGENT);
    cluster.waitUntilValue("head", "SELECT rowship.is_agent_running()", "f");
    try (Connection writer = cluster.connect("head")) {
      Sql.execute(writer, "BEGIN");
      for (int id = 600; id < 605; id++) {
        Sql.update(writer, "INSERT INTO item VALUES (?)", id);
        assertThat(cluster.queryString("head", WAIT, "head", "0 s", null)).isEqualTo("t");
      }
    }
  }

  @Test
  void newReceiptIgnoresWhatTheHeadOfficeHadBeforeItsRestore() throws Exception {
    cluster.execute("head", "INSERT INTO item VALUES (40, 1)");
    cluster.waitUntilConverged();
    Path backup = cluster.copyDisk("head");
    cluster.start("head", ProcessKind.BOTH);
    cluster.execute("depot-1", "UPDATE item SET amount = 2 WHERE id = 40");
    assertThat(cluster.queryString("depot-1", WAIT, "head", "2 min", null)).isEqualTo("t");
    cluster.restoreDisk("head", backup);
    assertThat(cluster.queryString("depot-1", WAIT, "head", "3 s", null)).isEqualTo("f");
    cluster.start("head", ProcessKind.BOTH);
    assertThat(cluster.queryString("depot-1", WAIT, "head", "2 min", null)).isEqualTo("t");
  }

  @Test
  void receiptIsConfirmedOverARoundTripOfSeveralSeconds() throws Exception {
    cluster.waitUntilConverged();
    cluster.slowLink("hub-1", 1400, 100);
    cluster.slowLink("depot-1", 1400, 100);
    cluster.execute("depot-1", "INSERT INTO item VALUES (50, 1)");
    assertThat(cluster.queryString("depot-1", WAIT, "head", "1 min", null)).isEqualTo("t");
    cluster.healLink("hub-1");
    cluster.healLink("depot-1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          BEGIN; INSERT INTO item VALUES (30); SELECT rowship.wait_until_reached('head') | uncommitted changes
          INSERT INTO item VALUES (31) RETURNING rowship.create_receipt() | uncommitted changes
          BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT rowship.wait_until_reached('head') | READ COMMITTED
          SELECT rowship.wait_until_reached('hub-1') | expected 'parent' or 'head'
          SELECT rowship.wait_until_reached('head', NULL) | timeout is NULL
          SELECT rowship.has_reached('head', '1/1') | at this office
          """)
  void misuseIsRefused(String script, String expectedError) {
    assertThatThrownBy(() -> cluster.execute("depot-1", script))
        .hasMessageContaining(expectedError);
  }
}
