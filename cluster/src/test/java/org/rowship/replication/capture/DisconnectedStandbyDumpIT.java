package org.rowship.replication.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.rowship.replication.capture.StandbyDumpIT.INSERT_2_MB;
import static org.rowship.replication.capture.StandbyDumpIT.OUTBOX_FILES;
import static org.rowship.replication.capture.StandbyDumpIT.createCluster;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.process.Commands;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.testing.Standby;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** A dump that would lack outbox entries fails. */
class DisconnectedStandbyDumpIT {
  /** The primary has no sign of the standby, whose snapshot precedes the capture of the rows. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsDumpOfDisconnectedStandbyAcrossTruncation(boolean hasLocalSnapshot) throws Exception {
    try (TestCluster primary = createCluster().start()) {
      primary.kill("head", ProcessKind.AGENT);
      // Only an outbox of 32 MiB is truncated beside a local snapshot.
      for (int index = 0; index < (hasLocalSnapshot ? 17 : 1); index++) {
        primary.execute("head", INSERT_2_MB);
      }
      try (Connection reader = primary.connect("head");
          Standby standby = Standby.start(primary, "head");
          Connection admin = new Database(standby.server().getAdminUrl()).connect();
          Connection exporter = new Database(standby.server().getAdminUrl()).connect()) {
        if (hasLocalSnapshot) {
          Sql.execute(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM item LIMIT 1");
        }
        Sql.execute(exporter, "BEGIN ISOLATION LEVEL REPEATABLE READ");
        String snapshot = Sql.queryString(exporter, "SELECT pg_export_snapshot()");
        String files = primary.queryString("head", OUTBOX_FILES);
        Sql.execute(admin, "ALTER SYSTEM SET max_standby_streaming_delay = 0");
        setPrimaryUrl(admin, "");
        primary.waitUntilValue(
            "head", "SELECT count(*) FROM pg_stat_replication WHERE replay_lsn IS NOT NULL", 0);
        primary.start("head", ProcessKind.AGENT);
        primary.waitUntilValue("head", "SELECT (" + OUTBOX_FILES + ") = '" + files + "'", "f");
        setPrimaryUrl(admin, primary.getOffice("head").getServer().getAdminUrl());
        Waits.waitUntilAsserted(
            () -> {
              // The replay can end any session that has a snapshot.
              try (Connection observer = new Database(standby.server().getAdminUrl()).connect()) {
                assertThat(Sql.queryString(observer, OUTBOX_FILES)).isNotEqualTo(files);
              }
            });

        ProcessBuilder dump =
            new ProcessBuilder(
                standby.server().installation().getProgram("pg_dump"),
                "--schema-only",
                "--snapshot=" + snapshot,
                standby.server().getAdminUrl());
        assertThatThrownBy(() -> Commands.runCommand("pg_dump", dump, ""))
            .hasMessageMatching("(?s).*(outbox_guard_0|snapshot).*");
        assertThat(
                primary.queryString("head", "SELECT to_regclass('rowship.outbox_guard_0') IS NULL"))
            .isEqualTo(hasLocalSnapshot ? "t" : "f");
      }
    }
  }

  private static void setPrimaryUrl(Connection standby, String url) throws SQLException {
    Sql.execute(standby, "ALTER SYSTEM SET primary_conninfo = " + Sql.quoteLiteral(url));
    Sql.execute(standby, "SELECT pg_reload_conf()");
  }
}
