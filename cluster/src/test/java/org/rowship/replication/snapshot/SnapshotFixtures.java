package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.cluster.ProcessKind;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.log.VersionVectorStore;
import org.rowship.storage.store.VisibleVersionVector;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** Makes a depot catch up by a snapshot transfer from the head office. */
public final class SnapshotFixtures {
  static final String OFFICES = "head: {id: 1}\ndepot: {id: 2, parent: head}\n";

  private static final String LEFTOVER_COUNT =
      "SELECT (SELECT count(*) FROM pg_class WHERE relnamespace = 'rowship_shadow'::regnamespace) + (SELECT count(*) FROM pg_trigger WHERE tgname LIKE 'rowship_mirror%')";

  private SnapshotFixtures() {}

  /**
   * Runs {@code script} at the head office, and raises its log start beyond those changes. The
   * depot's agent stays down.
   */
  static void withholdChanges(TestCluster cluster, String script) throws Exception {
    cluster.kill("depot", ProcessKind.AGENT);
    raiseLogStart(cluster, script);
  }

  static void raiseLogStart(TestCluster cluster, String script) throws Exception {

    raiseLogStart(cluster, "head", script);
  }

  public static void raiseLogStart(TestCluster cluster, String office, String script)
      throws Exception {
    cluster.execute(office, script);
    try (Connection connection = cluster.connectAsAdmin(office)) {
      VersionVector saved = VisibleVersionVector.readVersionVector(connection);
      Waits.waitUntilAsserted(
          () ->
              assertThat(VersionVectorStore.APPLIED.read(connection).containsAll(saved)).isTrue());
    }
    cluster.kill(office, ProcessKind.AGENT);
    cluster.executeAsAdmin(
        office,
        "INSERT INTO rowship.knowledge SELECT 'floor', encoded FROM rowship.knowledge WHERE kind <> 'floor'");
    cluster.start(office, ProcessKind.AGENT);
  }

  /**
   * Waits until the copies are equal and no shadow is left, and returns the log line of the last
   * merge.
   */
  static String waitUntilMerged(TestCluster cluster) throws Exception {
    cluster.waitUntilConverged();
    cluster.waitUntilValue("depot", LEFTOVER_COUNT, 0);
    return cluster
        .readAgentLog("depot")
        .lines()
        .filter(line -> line.contains("merged a snapshot"))
        .reduce("", (first, second) -> second);
  }

  static void checkStorage(TestCluster cluster) throws SQLException {
    cluster.executeAsAdmin(
        "depot",
        """
        CREATE EXTENSION IF NOT EXISTS amcheck;
        SELECT public.bt_index_check(oid, true) FROM pg_class WHERE relkind = 'i' AND relam = 403 AND oid > 16384
        """);
    assertThat(
            cluster.queryStrings(
                "depot",
                "SELECT msg FROM pg_class c, public.verify_heapam(c.oid, check_toast => true) WHERE relkind = 'r' AND relnamespace = 'public'::regnamespace"))
        .isEmpty();
    assertThat(
            cluster.queryStrings(
                "depot",
                "SELECT t.relname FROM pg_class c JOIN pg_class t ON t.oid = c.reltoastrelid WHERE (t.relname, t.relowner) <> ('pg_toast_' || c.oid, c.relowner)"))
        .as("TOAST tables that pg_upgrade would refuse")
        .isEmpty();
  }
}
