package org.rowship.cluster.bench;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.rowship.cluster.LocalCluster;
import org.rowship.cluster.LocalOffice;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.process.Commands;
import org.rowship.cluster.proxy.LinkConditions;
import org.rowship.platform.database.Sql;

/** The faults that {@code bench failover} can inject into a local cluster. */
public enum LocalFault {
  KILL,
  PAUSE,
  PAUSE_DATABASE,
  /** All that the office sends to the others is lost. */
  ONE_WAY_CUT,
  /** The head office is killed, and the first hub replaces it. */
  PROMOTION;

  /** Returns the name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Injects the fault, and repairs it after {@code duration}. */
  public void injectAndRepair(LocalCluster cluster, String officeName, Duration duration)
      throws IOException, InterruptedException, SQLException {
    LocalOffice office = cluster.getOffice(officeName);
    List<LocalOffice> peers =
        cluster.getOffices().stream().filter(peer -> !peer.equals(office)).toList();
    switch (this) {
      case KILL, PROMOTION -> office.kill(ProcessKind.BOTH);
      case PAUSE -> office.pause(ProcessKind.BOTH);
      case PAUSE_DATABASE -> office.pause(ProcessKind.DATABASE);
      case ONE_WAY_CUT -> {
        for (LocalOffice peer : peers) {
          cluster.cutLink(officeName, peer.getName(), LinkConditions.Direction.UP);
        }
      }
    }
    Thread.sleep(duration.toMillis());
    switch (this) {
      case KILL -> cluster.start(officeName, ProcessKind.BOTH);
      case PAUSE, PAUSE_DATABASE -> office.resume(ProcessKind.BOTH);
      case ONE_WAY_CUT -> {
        for (LocalOffice peer : peers) {
          cluster.healLink(officeName, peer.getName());
        }
      }
      case PROMOTION -> promoteOffice(cluster, peers.get(0));
    }
  }

  private static void promoteOffice(LocalCluster cluster, LocalOffice hub)
      throws IOException, SQLException {
    try (Connection connection = hub.connectAsAdmin()) {
      Sql.execute(connection, "INSERT INTO promotion_start DEFAULT VALUES");
    }
    List<String> command =
        Commands.buildJavaCommand(
            List.of(),
            "org.rowship.app.cli.Main",
            "office",
            "promote",
            "--old-head-destroyed",
            "--directory=" + cluster.getDirectory(),
            "--office=" + hub.getName());
    Commands.runCommand("rowship office promote", new ProcessBuilder(command), "");
  }
}
