package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.replication.Fixtures.startThread;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** SIGKILL of agents and databases under load. */
@Timeout(400)
class CrashIT {
  @RegisterExtension
  static final TestCluster cluster = Fixtures.createCluster(TestCluster.CHAIN, "");

  /** The load keeps capturing, applying and acknowledging in progress at each kill. */
  @ParameterizedTest
  @EnumSource(names = {"AGENT", "DATABASE"})
  void eachSavedChangeIsAppliedOnceAndInOrder(ProcessKind kind) throws Exception {
    int firstId = kind == ProcessKind.AGENT ? 0 : 10_000_000;
    AtomicBoolean isStopped = new AtomicBoolean();
    Future<List<String>> writer = startThread(() -> insertEvents(firstId, isStopped));
    String range = " BETWEEN %d AND %d".formatted(firstId, firstId + 9_999_999);
    try {
      for (String office : List.of("hub-1", "head", "depot-1", "hub-1")) {
        String count = "SELECT count(*) FROM event WHERE id" + range;
        long previousCount = cluster.queryLong("depot-1", count);
        cluster.waitUntilValue("head", "SELECT (" + count + ") > " + (previousCount + 20), "t");
        cluster.kill(office, kind);
        cluster.start(office, kind);
      }
    } finally {
      isStopped.set(true);
    }
    List<String> savedIds = writer.get();
    cluster.waitUntilConverged();
    List<String> committedIds =
        cluster.queryStrings("depot-1", "SELECT id FROM event WHERE id" + range + " ORDER BY id");
    assertThat(new HashSet<>(committedIds).containsAll(savedIds))
        .as("all saved rows exist")
        .isTrue();
    for (String office : List.of("hub-1", "head")) {
      assertThat(
              cluster.queryStrings(
                  office,
                  "SELECT event_id FROM audit WHERE event_id" + range + " ORDER BY position"))
          .isEqualTo(committedIds);
    }
    assertThat(cluster.queryLong("depot-1", "SELECT count(*) FROM audit")).as("echoes").isZero();
  }

  /** A fast shutdown waits for the replication stream's client. */
  @Test
  void agentLetsItsDatabaseShutDownAndThenResumes() throws Exception {
    long agentPid = cluster.getOffice("depot-1").getAgent().getPid();
    cluster.execute("depot-1", "INSERT INTO event VALUES (-11)");
    var server = cluster.getOffice("depot-1").getServer().process();
    server.stop("INT", TestCluster.TIMEOUT);
    assertThat(server.readLogTail(1000)).contains("database system is shut down");
    cluster.start("depot-1", ProcessKind.DATABASE);
    cluster.execute("depot-1", "INSERT INTO event VALUES (-10)");
    Fixtures.waitUntilAppliedInOrder(cluster, "head", -11, -10);
    assertThat(cluster.getOffice("depot-1").getAgent().getPid()).isEqualTo(agentPid);
  }

  @Test
  void lostReplicationSlotLosesNoChange() throws Exception {
    cluster.kill("depot-1", ProcessKind.AGENT);
    cluster.execute("depot-1", "INSERT INTO event VALUES (-2)");
    cluster.execute("depot-1", "INSERT INTO event VALUES (-3)");
    Waits.waitUntilAsserted(
        () ->
            cluster.executeAsAdmin(
                "depot-1", "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots"));
    cluster.start("depot-1", ProcessKind.AGENT);
    cluster.execute("depot-1", "INSERT INTO event VALUES (-1)");
    Fixtures.waitUntilAppliedInOrder(cluster, "head", -2, -3, -1);
  }

  /** Returns the IDs whose commits were confirmed. */
  private static List<String> insertEvents(int firstId, AtomicBoolean isStopped)
      throws InterruptedException {
    List<String> savedIds = new ArrayList<>();
    int id = firstId;
    while (!isStopped.get()) {
      try (Connection connection = cluster.connect("depot-1")) {
        while (!isStopped.get()) {
          Sql.update(connection, "INSERT INTO event VALUES (?)", ++id);
          savedIds.add(String.valueOf(id));
          Thread.sleep(5);
        }
      } catch (SQLException e) {
        // The database is down, and the last commit's outcome is unknown.
        Thread.sleep(20);
      }
    }
    return savedIds;
  }
}
