package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.cluster.ProcessKind;
import org.rowship.core.segment.Mark;
import org.rowship.platform.database.Sql;
import org.rowship.testing.FlushBlocker;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** Log entries that an office has shipped, but that exist only in its server's WAL buffers. */
@Timeout(400)
@SuppressWarnings("try") // Some resources act only by being open.
class UnflushedLogIT {
  private static final int HEAD_ID = 1;
  private static final int HUB_ID = 2;
  private static final int OTHER_HUB_ID = 4;
  private static final int PAYLOAD_BYTES = 500_000;
  private static final int MAX_ATTEMPT_COUNT = 8;

  /** The long timeout keeps a checkpoint from flushing the WAL. */
  @RegisterExtension
  static final TestCluster cluster =
      Fixtures.createCluster(TestCluster.CHAIN + "hub-2: {id: 4, parent: head}\n", "")
          .withPostgresSetting("wal_buffers", "32MB")
          .withPostgresSetting("checkpoint_timeout", "1h");

  /** A crash of one backend keeps the office's incarnation, and a crash of the server does not. */
  @ParameterizedTest
  @CsvSource({
    "hub-1, true, 100",
    "hub-1, false, 200",
    "head, true, 300",
    "depot-1, true, 400",
    "depot-1, false, 500"
  })
  void lostEntriesAreAppliedOnceAndInOrder(String office, boolean isBackendCrash, int firstId)
      throws Exception {
    repeatUntilLost(firstId, id -> crashWhileRelaying(office, isBackendCrash, id));
  }

  @Test
  void originIsNotSentTheChangesThatItCapturesAgain() throws Exception {
    repeatUntilLost(600, UnflushedLogIT::crashAfterLargeChange);
  }

  /** Any other commit flushes the WAL, so an attempt can lose nothing. */
  private static void repeatUntilLost(int firstId, Attempt attempt) throws Exception {
    for (int index = 0; index < MAX_ATTEMPT_COUNT; index++) {
      if (attempt.run(firstId + 10 * index)) {
        return;
      }
    }
    throw new AssertionError("no entry was lost in " + MAX_ATTEMPT_COUNT + " crashes");
  }

  private static boolean crashWhileRelaying(String office, boolean isBackendCrash, int id)
      throws Exception {
    cluster.waitUntilConverged();
    boolean isLost;
    try (FlushBlocker blocker = new FlushBlocker(cluster, office)) {
      cluster.execute("depot-1", "INSERT INTO event VALUES (" + id + ")");
      cluster.execute("depot-1", "INSERT INTO event VALUES (" + (id + 1) + ")");
      Fixtures.waitUntilAppliedInOrder(cluster, "hub-2", id, id + 1);
      isLost = blocker.crashServer(isBackendCrash);
    }
    cluster.execute("depot-1", "INSERT INTO event VALUES (" + (id + 2) + ")");
    cluster.start(office, ProcessKind.AGENT);
    cluster.waitUntilConverged();
    for (String receiver : new String[] {"hub-1", "head", "hub-2"}) {
      Fixtures.waitUntilAppliedInOrder(cluster, receiver, id, id + 1, id + 2);
    }
    assertThat(cluster.queryLong("depot-1", "SELECT count(*) FROM audit")).as("echoes").isZero();
    for (String name : cluster.getOfficeNames()) {
      assertThat(cluster.queryStrings(name, "SELECT kind FROM rowship.halt")).as(name).isEmpty();
      assertThat(cluster.queryLong(name, "SELECT count(*) FROM rowship.conflict")).isZero();
    }
    return isLost;
  }

  /** The open transaction makes the depot decode much WAL, so its hello precedes the capturing. */
  private static boolean crashAfterLargeChange(int id) throws Exception {
    boolean isLost;
    byte[] payload = new byte[PAYLOAD_BYTES];
    new Random(1).nextBytes(payload);
    cluster.execute("depot-1", "INSERT INTO event VALUES (" + id + ")");
    cluster.waitUntilConverged();
    try (Connection unused =
            Fixtures.beginTransaction(
                cluster, "depot-1", "INSERT INTO audit SELECT generate_series(1, 1500000)");
        FlushBlocker blocker = new FlushBlocker(cluster, "depot-1");
        Connection writer = cluster.connect("depot-1")) {
      Sql.update(writer, "INSERT INTO event VALUES (?, NULL, ?)", id + 1, payload);
      Fixtures.waitUntilAppliedInOrder(cluster, "hub-1", id, id + 1);
      isLost = blocker.crashServer(true);
    }
    cluster.start("depot-1", ProcessKind.AGENT);
    cluster.waitUntilConverged();
    assertThat(
            cluster.queryLong(
                "depot-1", "SELECT count(*) FROM rowship.part WHERE source = ?", HUB_ID))
        .as("echoed parts")
        .isZero();
    return isLost;
  }

  /** Each change passes the other hub's mark, which shows that the head office stores marks. */
  @Test
  void markDoesNotPassWhatThePeerHasNotFlushed() throws Exception {
    cluster.waitUntilConverged();
    long flushedPosition = readChannelEnd();
    try (FlushBlocker unused = new FlushBlocker(cluster, "hub-1")) {
      for (int id = 1; id <= 3; id++) {
        cluster.execute("head", "INSERT INTO item VALUES (" + id + ", 7)");
        cluster.waitUntilValue("depot-1", Fixtures.selectAmount(id), 7);
        waitUntilMarkAtChannelEnd(OTHER_HUB_ID);
      }
      assertThat(readMarkPosition(HUB_ID)).isLessThanOrEqualTo(flushedPosition);
    }
    waitUntilMarkAtChannelEnd(HUB_ID);
  }

  private static void waitUntilMarkAtChannelEnd(int peerId) {
    Waits.waitUntilAsserted(() -> assertThat(readMarkPosition(peerId)).isEqualTo(readChannelEnd()));
  }

  private static long readChannelEnd() throws SQLException {
    return cluster.queryLong(
        "head", "SELECT coalesce(max(position), 0) FROM rowship.segment WHERE lane = ?", HEAD_ID);
  }

  private static long readMarkPosition(int peerId) throws SQLException {
    try (Connection connection = cluster.connectAsAdmin("head")) {
      return Sql.queryOne(
              connection,
              "SELECT encoded FROM rowship.mark WHERE reader_id = ?",
              row -> Mark.decode(row.getBytes(1)),
              peerId)
          .getPosition(HEAD_ID)
          .position();
    }
  }

  /** Crashes an office, checks the outcome and returns whether the office lost log entries. */
  private interface Attempt {
    boolean run(int firstId) throws Exception;
  }
}
