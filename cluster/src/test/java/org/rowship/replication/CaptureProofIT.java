package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.replication.Fixtures.beginTransaction;
import static org.rowship.replication.Fixtures.startScript;
import static org.rowship.replication.Fixtures.waitUntilAppliedInOrder;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.cluster.ProcessKind;
import org.rowship.coordination.membership.Backups;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.database.Sql;
import org.rowship.storage.store.VisibleVersionVector;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** A version vector claims a captured change only if it is visible, and the slot skips none. */
@Timeout(300)
class CaptureProofIT {
  private static final String ORIGIN = "depot-1";

  @RegisterExtension
  static final TestCluster cluster =
      Fixtures.createCluster("head: {id: 1}\ndepot-1: {id: 2, parent: head}", "")
          .withOtherPostgres(ORIGIN);

  private static final Backups BACKUPS = new Backups(cluster, ORIGIN);
  private static final String TRUNCATE_OUTBOX =
      "TRUNCATE rowship.outbox_0, rowship.outbox_1, rowship.outbox_2";

  /** The wildcard matches the agent, which must not release the commit as if it were a standby. */
  @Test
  void decodedCommitIsNotClaimedUntilItIsVisible() throws Exception {
    cluster.waitUntilConverged();
    try (Connection writer =
        beginTransaction(
            cluster, ORIGIN, "SET synchronous_commit = on; INSERT INTO event VALUES (1)")) {
      ChangeId id =
          Sql.queryOne(
              writer,
              "SELECT _origin, _origin_counter FROM event WHERE id = 1",
              row -> new ChangeId(row.getLong(1), row.getLong(2)));
      Future<Boolean> commit;
      try {
        Fixtures.setServerSetting(cluster, ORIGIN, "synchronous_standby_names", "*");
        // The checkpointer publishes the setting to committing backends.
        cluster.executeAsAdmin(ORIGIN, "CHECKPOINT");
        commit = startScript(writer, "COMMIT");
        cluster.waitUntilValue(
            ORIGIN,
            "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND application_name NOT LIKE 'rowship%'",
            1);
        cluster.waitUntilValue(
            ORIGIN,
            "SELECT sent_lsn >= '%s' FROM pg_stat_replication"
                .formatted(cluster.queryString(ORIGIN, "SELECT pg_current_wal_flush_lsn()")),
            "t");
        // The log writer handles this row after the decoded commit.
        cluster.execute("head", "INSERT INTO event VALUES (2)");
        waitUntilAppliedInOrder(cluster, ORIGIN, 2);
        try (Connection reader = cluster.connectAsAdmin(ORIGIN)) {
          assertThat(VisibleVersionVector.beginSnapshot(reader).contains(id)).isFalse();
        }
        Waits.waitUntilAsserted(
            () ->
                assertThat(cluster.runCommand("status").stdout())
                    .contains("a commit waits for a synchronous standby", "pg_reload_conf()"));
        assertThat(commit).isNotDone();
        assertThat(cluster.queryString(ORIGIN, "SELECT flush_lsn FROM pg_stat_replication"))
            .isNull();
      } finally {
        Fixtures.setServerSetting(cluster, ORIGIN, "synchronous_standby_names", "");
      }
      commit.get();
    }
    waitUntilAppliedInOrder(cluster, "head", 1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          10 | DROP PUBLICATION rowship_outbox | SELECT
          12 | ALTER PUBLICATION rowship_outbox SET (publish = '') | ALTER PUBLICATION rowship_outbox SET (publish = 'insert')
          14 | ALTER PUBLICATION rowship_outbox SET TABLE rowship.outbox_0 WHERE (table_id = 0) | SELECT
          16 | ALTER PUBLICATION rowship_outbox ADD TABLE event | SELECT
          """)
  void changedPublicationLosesAndReordersNothing(int id, String change, String reversal)
      throws Exception {
    cluster.waitUntilConverged();
    cluster.pause(ORIGIN, ProcessKind.AGENT);
    cluster.executeAsAdmin(ORIGIN, change);
    insertEvent(id);
    cluster.executeAsAdmin(ORIGIN, reversal);
    insertEvent(id + 1);
    cluster.resume(ORIGIN, ProcessKind.AGENT);
    waitUntilAppliedInOrder(cluster, "head", id, id + 1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          20 | pg_replication_slot_advance(slot_name, pg_current_wal_lsn())
          22 | pg_drop_replication_slot(slot_name), pg_create_logical_replication_slot(slot_name, 'pgoutput')
          """)
  void slotThatSkippedChangesIsReplaced(int id, String calls) throws Exception {
    stopAgent();
    insertEvent(id);
    for (String call : Splitter.onPattern(", (?=pg_create)").split(calls)) {
      cluster.executeAsAdmin(ORIGIN, "SELECT " + call + " FROM rowship.local_state");
    }
    insertEvent(id + 1);
    cluster.start(ORIGIN, ProcessKind.AGENT);
    waitUntilAppliedInOrder(cluster, "head", id, id + 1);
  }

  /** The old primary of a switchback still has its slot when it is promoted again. */
  @Test
  void slotOfAnEarlierTimelineIsReplaced() throws Exception {
    stopAgent();
    insertEvent(27);
    cluster.kill(ORIGIN, ProcessKind.DATABASE);
    Files.createFile(
        cluster.getOffice(ORIGIN).getServer().dataDirectory().resolve("standby.signal"));
    cluster.start(ORIGIN, ProcessKind.DATABASE);
    cluster.executeAsAdmin(ORIGIN, "SELECT pg_promote()");
    insertEvent(28);
    cluster.start(ORIGIN, ProcessKind.AGENT);
    waitUntilAppliedInOrder(cluster, "head", 27, 28);
    cluster.waitUntilValue(
        ORIGIN, "SELECT max(left(fingerprint, 8)) FROM rowship.slot_state", "00000002");
  }

  @Test
  void slotThatFailsToDecodeIsReplaced() throws Exception {
    stopAgent();
    cluster.executeAsAdmin(
        ORIGIN,
        """
        SELECT pg_copy_logical_replication_slot(slot_name, 'spare', true) FROM rowship.local_state;
        SELECT pg_drop_replication_slot(slot_name) FROM rowship.local_state;
        SELECT pg_copy_logical_replication_slot('spare', slot_name, false, 'test_decoding') FROM rowship.local_state
        """);
    insertEvent(25);
    cluster.start(ORIGIN, ProcessKind.AGENT);
    waitUntilAppliedInOrder(cluster, "head", 25);
  }

  @Test
  void restoredOfficeReplicatesWhileAPreparedTransactionDelaysItsSlot() throws Exception {
    stopAgent();
    cluster.execute(ORIGIN, "BEGIN; INSERT INTO event VALUES (30); PREPARE TRANSACTION 'open'");
    BACKUPS.restoreBaseBackup(BACKUPS.createBaseBackup());
    cluster.start(ORIGIN, ProcessKind.BOTH);
    insertEvent(31);
    cluster.execute("head", "INSERT INTO event VALUES (39)");
    cluster.waitUntilConverged();
    cluster.execute(ORIGIN, "COMMIT PREPARED 'open'");
    insertEvent(32);
    cluster.waitUntilValue(ORIGIN, "SELECT slot_name IS NOT NULL FROM rowship.local_state", "t");
    insertEvent(33);
    waitUntilAppliedInOrder(cluster, "head", 31, 30, 32, 33);
  }

  /**
   * The truncation stands for one that a standby replays between a dump's snapshot and its locks.
   */
  @ParameterizedTest
  @CsvSource({"100, false", "200, true"})
  void dumpWithoutOutboxRowsLosesNoChangeAndLogsNoConflict(int id, boolean isShippedAfterDump)
      throws Exception {
    cluster.execute(
        ORIGIN, "INSERT INTO item SELECT generate_series(%s, %s)".formatted(id, id + 2));
    stopAgent();
    for (String statement :
        List.of(
            "UPDATE item SET amount = 1 WHERE id IN (%1$s, %1$s + 1)",
            "UPDATE item SET amount = 2 WHERE id = %s",
            "DELETE FROM item WHERE id = %s + 2",
            "INSERT INTO item VALUES (%s + 3, 4)")) {
      cluster.execute(ORIGIN, statement.formatted(id));
    }
    Path dump = BACKUPS.createDump();
    if (isShippedAfterDump) {
      cluster.start(ORIGIN, ProcessKind.AGENT);
      cluster.waitUntilConverged();
    }
    BACKUPS.restoreDump(dump);
    cluster.executeAsAdmin(ORIGIN, TRUNCATE_OUTBOX);
    cluster.execute(ORIGIN, "UPDATE item SET amount = 3 WHERE id = " + (id + 1));
    cluster.start(ORIGIN, ProcessKind.AGENT);
    cluster.waitUntilConverged();
    for (String office : cluster.getOfficeNames()) {
      assertThat(
              cluster.queryStrings(
                  office, "SELECT amount FROM item WHERE id / 100 = ? ORDER BY id", id / 100))
          .containsExactly("2", "3", "4");
      assertThat(cluster.queryStrings(office, "SELECT row_key FROM rowship.conflict_entry"))
          .as(office)
          .isEmpty();
    }
  }

  private static void insertEvent(int id) throws SQLException {
    cluster.execute(ORIGIN, "INSERT INTO event VALUES (" + id + ")");
  }

  private static void stopAgent() throws IOException {
    cluster.waitUntilConverged();
    cluster.waitUntilValue(ORIGIN, "SELECT slot_name IS NOT NULL FROM rowship.local_state", "t");
    cluster.kill(ORIGIN, ProcessKind.AGENT);
    cluster.waitUntilValue(ORIGIN, "SELECT count(*) FROM pg_replication_slots WHERE active", 0);
  }
}
