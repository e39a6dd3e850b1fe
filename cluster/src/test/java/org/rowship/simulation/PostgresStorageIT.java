package org.rowship.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.process.Commands;
import org.rowship.coordination.recovery.PostgresHistoryStore;
import org.rowship.coordination.token.PostgresResumptionStore;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.replication.snapshot.OutgoingSnapshots;
import org.rowship.storage.log.PostgresLogAppender;
import org.rowship.storage.log.PostgresSegmentStore;
import org.rowship.storage.log.VersionVectorStore;
import org.rowship.testing.TestCluster;

/** Runs the simulation's storage contract on an office whose agent is stopped. */
final class PostgresStorageIT extends StorageContract {
  private static final String OFFICE = "head";
  private static final String WAITING_COMMITS =
      " FROM pg_stat_activity WHERE wait_event = 'SyncRep'";

  /** It is no extension, which would start the agent again after each test. */
  private static final TestCluster cluster =
      new TestCluster("head: {id: 1}", "item: {}", "CREATE TABLE item (id bigint PRIMARY KEY)")
          .withPostgresSetting("synchronous_commit", "local");

  private Connection connection;
  private Connection writer;
  private FutureTask<Void> commit;

  @BeforeAll
  static void startDatabase() throws Exception {
    cluster.start();
    cluster.kill(OFFICE, ProcessKind.AGENT);
    for (String sql :
        List.of(
            "SELECT pg_create_logical_replication_slot('contract', 'pgoutput')",
            "ALTER SYSTEM SET synchronous_standby_names = 'absent'",
            "SELECT pg_reload_conf()")) {
      cluster.executeAsAdmin(OFFICE, sql);
    }
    cluster.waitUntilValue(OFFICE, "SHOW synchronous_standby_names", "absent");
    // The checkpointer publishes the setting to committing backends.
    cluster.executeAsAdmin(OFFICE, "CHECKPOINT");
  }

  @AfterAll
  static void destroyCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void openEmptyLog() throws SQLException {
    openStores();
    Sql.execute(
        connection,
        "DELETE FROM rowship.segment; DELETE FROM rowship.part; DELETE FROM rowship.outgoing_state; DELETE FROM rowship.token_resumption; DELETE FROM rowship.history_sample; DELETE FROM rowship.own_history");
  }

  @AfterEach
  void closeConnections() throws SQLException {
    connection.close();
    writer.close();
  }

  private void openStores() throws SQLException {
    connection = cluster.connectAsAdmin(OFFICE);
    writer = cluster.connectAsAdmin(OFFICE);
    segments = new PostgresSegmentStore(connection);
    appender = new PostgresLogAppender(writer);
    snapshots = new OutgoingSnapshots(connection);
    history = new PostgresHistoryStore(connection);
    resumption = new PostgresResumptionStore(connection, readOrigin());
  }

  @Override
  VersionVector readApplied() throws SQLException {
    return VersionVectorStore.APPLIED.read(connection);
  }

  @Override
  void crashDatabase() throws Exception {
    long origin = readOrigin();
    String pid = Sql.queryOne(writer, "SELECT pg_backend_pid()", row -> row.getString(1));
    Commands.runCommand("kill", "-KILL", pid);
    cluster.waitUntilValue(OFFICE, "SELECT count(*) FROM pg_stat_activity WHERE pid = " + pid, 0);
    closeConnections();
    openStores();
    assertThat(readOrigin()).isEqualTo(origin);
  }

  @Override
  int commitInvisibly() throws SQLException {
    commit =
        new FutureTask<>(
            () -> {
              cluster.execute(
                  OFFICE, "SET synchronous_commit = on; INSERT INTO item VALUES (txid_current())");
              return null;
            });
    new Thread(commit).start();
    cluster.waitUntilValue(OFFICE, "SELECT count(*)" + WAITING_COMMITS, 1);
    return (int) cluster.queryLong(OFFICE, "SELECT backend_xid" + WAITING_COMMITS);
  }

  /** Cancelling the wait for the standby completes the commit. */
  @Override
  void publishCommit() throws Exception {
    cluster.executeAsAdmin(OFFICE, "SELECT pg_cancel_backend(pid)" + WAITING_COMMITS);
    commit.get();
  }

  @Override
  boolean isDecoded(int transactionId) throws SQLException {
    return Sql.queryBoolean(
        connection,
        "SELECT count(*) > 0 FROM pg_logical_slot_peek_binary_changes('contract', NULL, NULL, 'proto_version', '1', 'publication_names', 'rowship_outbox') WHERE xid::text::int8 = ?",
        transactionId);
  }

  @Override
  boolean isRowVisible(int transactionId) throws SQLException {
    return Sql.queryBoolean(
        connection, "SELECT count(*) > 0 FROM item WHERE id = ?", transactionId);
  }

  @Override
  void stageRows(long requestId, VersionVector ids) throws SQLException {
    connection.setAutoCommit(false);
    super.stageRows(requestId, ids);
    connection.setAutoCommit(true);
  }

  private long readOrigin() throws SQLException {
    return Sql.queryOne(connection, "SELECT rowship.get_origin()", row -> row.getLong(1));
  }
}
