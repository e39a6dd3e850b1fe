package org.rowship.coordination.enrolment;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** An invited office that has not joined switches off no protection of the other offices. */
class OpenInvitationIT {
  private static final String MARKER_COUNT = "SELECT count(*) FROM rowship.history_marker";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(TestCluster.CHAIN, "item: {}", "CREATE TABLE item (id int PRIMARY KEY)");

  @Test
  void createsHistoryMarkersWhileAnOfficeIsInvited(@TempDir Path directory) throws Exception {
    cluster
        .runCommand(
            "office",
            "invite",
            "depot-9",
            "--id=9",
            "--parent=hub-1",
            "--output=" + directory.resolve("invitation"))
        .assertSuccess();
    for (String office : cluster.getOfficeNames()) {
      cluster.waitUntilValue(office, "SELECT count(*) FROM rowship.office WHERE id = 9", 1);
      cluster.waitUntilValue(office, "SELECT rowship.get_outdated_offices()", "{}");
    }
    long markerCount = readMarkerCount();

    cluster.kill("depot-1", ProcessKind.AGENT);
    cluster.execute("depot-1", "INSERT INTO item VALUES (1)");
    cluster.start("depot-1", ProcessKind.AGENT);
    cluster.waitUntilValue("head", "SELECT count(*) FROM item", 1);

    Waits.waitUntilAsserted(() -> assertThat(readMarkerCount()).isGreaterThan(markerCount));
    cluster.runCommand("office", "retire", "depot-9").assertSuccess();
  }

  /** A restored office's tokens would wait for that hub. */
  @Test
  void invitedSecondHubIsNoFallback(@TempDir Path directory) throws Exception {
    cluster.waitUntilValue("head", "SELECT rowship.get_outdated_offices()", "{}");

    cluster
        .runCommand(
            "office",
            "invite",
            "hub-2",
            "--id=8",
            "--parent=head",
            "--address=127.0.0.1:1",
            "--output=" + directory.resolve("invitation"))
        .assertSuccess();
    // A retirement stores the default fallbacks in its own transaction.
    cluster
        .runCommand(
            "office",
            "invite",
            "depot-7",
            "--id=7",
            "--parent=hub-1",
            "--output=" + directory.resolve("other"))
        .assertSuccess();
    cluster.runCommand("office", "retire", "depot-7").assertSuccess();

    assertThat(cluster.queryLong("head", "SELECT count(*) FROM rowship.office_fallback")).isZero();
    cluster.runCommand("office", "retire", "hub-2").assertSuccess();
  }

  private static long readMarkerCount() throws Exception {
    try (Connection connection = cluster.connectAsAdmin("head")) {
      return Sql.queryLong(connection, MARKER_COUNT);
    }
  }
}
