package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.testing.Standby;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** What applications see while a table exchange runs. */
class ExchangeIsolationIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(SnapshotFixtures.OFFICES, AccountClients.TABLES, AccountClients.SCHEMA)
          .withSeed(AccountClients.SEED);

  @Test
  void keepsEachReadAndWriteRight() throws Exception {
    SnapshotFixtures.withholdChanges(cluster, AccountClients.REMOTE_TRANSFER);
    AccountClients clients = new AccountClients(cluster);
    try (clients) {
      cluster.start("depot", ProcessKind.AGENT);
      waitUntilTransferIsVisible();
    }
    assertThat(clients.getWrongReadCount()).isZero();
    assertThat(SnapshotFixtures.waitUntilMerged(cluster)).contains("by a table exchange");
    String conflicts =
        "SELECT (conflict_id, losing_row)::text FROM rowship.conflict WHERE state = 'open' ORDER BY 1";
    assertThat(cluster.queryStrings("depot", conflicts))
        .isNotEmpty()
        .isEqualTo(cluster.queryStrings("head", conflicts));
    SnapshotFixtures.checkStorage(cluster);
  }

  @Test
  void readersDetectHalfOfTransfer() throws Exception {
    try (AccountClients clients = new AccountClients(cluster)) {
      cluster.execute("depot", "UPDATE account SET balance = balance + 1 WHERE id = 20000");
      Waits.waitUntilAsserted(() -> assertThat(clients.getWrongReadCount()).isPositive());
    }
    cluster.execute("depot", "UPDATE account SET balance = balance - 1 WHERE id = 20000");
    cluster.waitUntilConverged();
  }

  @Test
  void waitsForLongReportUntilEditsStop() throws Exception {
    SnapshotFixtures.withholdChanges(cluster, AccountClients.REMOTE_TRANSFER);
    try (Connection report = cluster.connect("depot")) {
      Sql.execute(
          report,
          "BEGIN ISOLATION LEVEL REPEATABLE READ; SET application_name = 'monthly report'; SELECT 1");
      try (AccountClients clients = new AccountClients(cluster)) {
        cluster.start("depot", ProcessKind.AGENT);
        waitUntilStatusContains("exchanging", "waiting for client backend", "monthly report");
        Waits.waitUntilAsserted(ExchangeIsolationIT::assertMetricsOfDelayedExchange);
        assertThat(clients.getWrongReadCount()).isZero();
      }
      assertThat(SnapshotFixtures.waitUntilMerged(cluster))
          .contains("in place, because nobody is writing");
      assertThat(
              Sql.queryBoolean(
                  report, AccountClients.IS_CONSISTENT.formatted(AccountClients.ACCOUNT_SUM)))
          .isTrue();
    }
  }

  /** The snapshot has 37,600 rows, and as many losers as the earlier tests' clients have left. */
  private static void assertMetricsOfDelayedExchange() throws Exception {
    String metrics = cluster.sendGet("depot", "/metrics").body();
    assertThat(metrics)
        .containsPattern("state_transfer_phase.*phase=.exchanging.*} 1")
        .containsPattern("state_transfer_waiting.*} 1");
    Matcher mergedRows = Pattern.compile("state_transfer_merged_rows.*} ([0-9]+)").matcher(metrics);
    assertThat(mergedRows.find()).isTrue();
    long loserCount = cluster.queryLong("head", "SELECT count(*) FROM rowship.conflict_entry");
    assertThat(Long.parseLong(mergedRows.group(1))).isBetween(37_600L, 38_000 + loserCount);
  }

  /** The test replays the delete itself, so that it certainly falls into the exchange. */
  @Test
  void replayedDeleteThatSnapshotReplacesIsNoConflict() throws Exception {
    cluster.waitUntilConverged();
    cluster.kill("depot", ProcessKind.AGENT);
    String tombstones =
        cluster.queryString(
            "head",
            "SELECT 'rowship.tombstone_' || table_id FROM rowship.replicated_table WHERE relation = 'account'::regclass");

    String insert = "INSERT INTO account VALUES (30000, 0);";
    cluster.execute("head", insert);
    cluster.execute("head", "DELETE FROM account WHERE id = 30000");
    String tombstone =
        cluster.queryString(
            "head", "SELECT t::text FROM " + tombstones + " t WHERE compact_key = int8send(30000)");

    // A transfer needs each key in both tables.
    SnapshotFixtures.raiseLogStart(
        cluster,
        insert + "INSERT INTO reserve VALUES (30000, 0);" + AccountClients.REMOTE_TRANSFER);
    try (Connection report = cluster.connect("depot");
        AccountClients clients = new AccountClients(cluster)) {
      Sql.execute(report, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      cluster.start("depot", ProcessKind.AGENT);
      waitUntilStatusContains("exchanging", "waiting for client backend");
      cluster.executeAsAdmin(
          "depot",
          "SET session_replication_role = replica; SELECT setval('rowship_shadow.mirror_deadline', 9999999999); INSERT INTO %1$s SELECT (%2$s::%1$s).*"
              .formatted(tombstones, Sql.quoteLiteral(tombstone)));
      Sql.execute(report, "COMMIT");
      waitUntilTransferIsVisible();
      assertThat(clients.getWrongReadCount()).isZero();
    }
    assertThat(
            cluster.queryLong(
                "depot", "SELECT count(*) FROM rowship.conflict WHERE row_key ->> 'id' = '30000'"))
        .isZero();
    assertThat(SnapshotFixtures.waitUntilMerged(cluster)).contains("by a table exchange");
  }

  @Test
  void detectsWriteSkewAcrossExchange() throws Exception {
    SnapshotFixtures.waitUntilMerged(cluster);
    cluster.kill("depot", ProcessKind.AGENT);
    String shadow =
        cluster.queryString("depot", "SELECT rowship.get_shadow_name('account'::regclass)");
    cluster.executeAsAdmin(
        "depot",
        "CREATE TABLE %1$s (LIKE public.account INCLUDING INDEXES); INSERT INTO %1$s TABLE public.account ORDER BY id DESC"
            .formatted(shadow));
    try (Connection second = cluster.connect("depot")) {
      Sql.execute(
          second, "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT note FROM reserve WHERE id = 3000");
      cluster.execute(
          "depot",
          "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT note FROM account WHERE id = 3000; UPDATE reserve SET note = 'skew' WHERE id = 3000; COMMIT");
      cluster.executeAsAdmin(
          "depot", "SELECT rowship.exchange_files('public.account'); DROP TABLE " + shadow);
      assertThatThrownBy(
              () -> Sql.execute(second, "UPDATE account SET note = 'skew' WHERE id = 3000; COMMIT"))
          .hasMessageContaining("read/write dependencies");
    }
  }

  /** The test deletes the exchange's marker itself, so that the reader certainly spans that. */
  @Test
  void refusesConflictLogToReaderThatSpansExchange() throws Exception {
    String query = "SELECT count(*) FROM rowship.conflict WHERE conflict_id = 0";
    cluster.waitUntilConverged();
    cluster.kill("depot", ProcessKind.AGENT);
    cluster.executeAsAdmin("depot", "INSERT INTO rowship.exchanged_snapshot VALUES ('\\x00')");
    try (Connection reader = cluster.connect("depot")) {
      Sql.execute(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; " + query);
      cluster.executeAsAdmin("depot", "DELETE FROM rowship.exchanged_snapshot");
      assertThatThrownBy(() -> Sql.execute(reader, query))
          .hasMessageContaining("has replaced the conflict log");
      Sql.execute(reader, "ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; " + query);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesConflictLogOnlyToAReadCommittedQueryWithAnOlderSnapshot(boolean isStable)
      throws Exception {
    String query = "SELECT count(*) FROM rowship.conflict WHERE conflict_id = 0";
    cluster.waitUntilConverged();
    cluster.kill("depot", ProcessKind.AGENT);
    cluster.executeAsAdmin("depot", "INSERT INTO rowship.exchanged_snapshot VALUES ('\\x00')");
    try (Connection reader = cluster.connect("depot");
        Connection exchange = cluster.connectAsAdmin("depot")) {
      Sql.execute(
          reader,
          "CREATE FUNCTION pg_temp.count_conflicts() RETURNS bigint LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (%s); END'"
              .formatted(query));
      Sql.execute(
          exchange,
          "BEGIN; LOCK TABLE rowship.conflict_entry; DELETE FROM rowship.exchanged_snapshot");
      FutureTask<Long> count =
          new FutureTask<>(
              () -> Sql.queryLong(reader, isStable ? "SELECT pg_temp.count_conflicts()" : query));
      new Thread(count).start();
      cluster.waitUntilValue("depot", "SELECT count(*) FROM pg_locks WHERE NOT granted", 1);
      Sql.execute(exchange, "COMMIT");
      if (isStable) {
        assertThatThrownBy(count::get).hasMessageContaining("has replaced the conflict log");
      } else {
        assertThat(count.get()).isZero();
      }
    }
  }

  @Test
  void keepsStandbyRight() throws Exception {
    SnapshotFixtures.withholdChanges(cluster, AccountClients.REMOTE_TRANSFER);
    try (Standby standby = Standby.start(cluster, "depot")) {
      String isConsistent = AccountClients.IS_CONSISTENT.formatted(AccountClients.ACCOUNT_SUM);
      try (Connection reader =
              new Database(standby.server().getApplicationUrl()).connectWithDefaults();
          AccountClients clients = new AccountClients(cluster)) {
        Sql.execute(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
        cluster.start("depot", ProcessKind.AGENT);
        waitUntilStatusContains("waiting for walsender");
        assertThat(Sql.queryBoolean(reader, isConsistent)).isTrue();
        Sql.execute(reader, "COMMIT");
        waitUntilTransferIsVisible();
        String isReplayed =
            "SELECT pg_relation_filenode('account') = "
                + cluster.queryString("depot", "SELECT pg_relation_filenode('account')");
        Waits.waitUntilAsserted(() -> assertThat(Sql.queryBoolean(reader, isReplayed)).isTrue());
        assertThat(Sql.queryBoolean(reader, isConsistent)).isTrue();
        assertThat(clients.getWrongReadCount()).isZero();
      }
    }
    assertThat(SnapshotFixtures.waitUntilMerged(cluster)).contains("by a table exchange");
  }

  @Test
  void refusesStandbyReaderThatSpansExchangeWithoutLocks() throws Exception {
    SnapshotFixtures.withholdChanges(
        cluster, "UPDATE account SET note = 'exchanged'; UPDATE reserve SET note = 'exchanged'");
    String count = "SELECT count(*) FROM account WHERE note = 'exchanged'";
    try (Standby standby = Standby.start(cluster, "depot")) {
      Database database = new Database(standby.server().getApplicationUrl());
      try (Connection first = database.connectWithDefaults();
          Connection second = database.connectWithDefaults()) {
        cluster.start("depot", ProcessKind.AGENT);
        // The two transactions overlap, so one of them spans the exchange.
        List<Connection> readers = Arrays.asList(first, second);
        Waits.waitUntilAsserted(
            () -> {
              cluster.execute("depot", "UPDATE account SET balance = balance WHERE id = 1");
              Collections.reverse(readers);
              Connection reader = readers.get(0);
              Sql.execute(reader, "ROLLBACK");
              Sql.execute(
                  reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1; SAVEPOINT report");
              long rowCount;
              try {
                rowCount = Sql.queryLong(reader, count);
              } catch (SQLException e) {
                assertThat(e.getSQLState()).isEqualTo(SqlStates.SERIALIZATION_FAILURE);
                return;
              }
              Sql.execute(reader, "ROLLBACK TO report");
              assertThat(rowCount).isPositive();
            });
        assertCopiedCheckAllowsUninstall();
        assertThatThrownBy(() -> Sql.queryLong(readers.get(1), count))
            .hasMessageContaining("a table exchange has replaced the rows");
      }
      cluster.waitUntilValue("depot", "SELECT count(*) FROM pg_statistic_ext", 0);
    }
    assertThat(SnapshotFixtures.waitUntilMerged(cluster)).contains("by a table exchange");
  }

  /** The agent is stopped meanwhile, because it drops such a copy. */
  private static void assertCopiedCheckAllowsUninstall() throws Exception {
    SnapshotFixtures.waitUntilMerged(cluster);
    cluster.kill("depot", ProcessKind.AGENT);
    cluster.execute("depot", "CREATE TABLE account_copy (LIKE account INCLUDING ALL)");
    assertThat(
            cluster.queryLong(
                "depot",
                "SELECT count(*) FROM pg_statistic_ext WHERE stxrelid = 'account_copy'::regclass"))
        .isOne();
    String url = cluster.getOffice("depot").getServer().getAdminUrl();
    // The killed agent's backends can last a moment longer.
    Waits.waitUntilAsserted(
        () ->
            cluster
                .runCommand("uninstall", "--dry-run", "--force", "--database", url)
                .assertSuccess());
    cluster.start("depot", ProcessKind.AGENT);
  }

  private static void waitUntilStatusContains(String... texts) {
    Waits.waitUntilAsserted(
        () -> assertThat(cluster.runCommand("status").toString()).contains(texts));
  }

  private static void waitUntilTransferIsVisible() throws SQLException {
    String balance = "SELECT balance FROM account WHERE id = 19999";
    cluster.waitUntilValue("depot", balance, cluster.queryString("head", balance));
  }
}
