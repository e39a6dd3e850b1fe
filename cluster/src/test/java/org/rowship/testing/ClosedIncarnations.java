package org.rowship.testing;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Random;
import org.rowship.cluster.ProcessKind;
import org.rowship.core.Samples;
import org.rowship.core.version.VersionVector;
import org.rowship.storage.log.VersionVectorStore;

/** Gives a cluster the version vector of many earlier database starts. */
public final class ClosedIncarnations {
  private ClosedIncarnations() {}

  /** Restarts every agent, and returns once the offices have converged. */
  public static void addIncarnations(TestCluster cluster, int incarnationCount)
      throws IOException, SQLException {
    VersionVector closed = Samples.createIncarnations(new Random(1), incarnationCount);
    for (String office : cluster.getOfficeNames()) {
      cluster.kill(office, ProcessKind.AGENT);
      try (Connection connection = cluster.connectAsAdmin(office)) {
        VersionVectorStore.APPLIED.append(connection, closed);
        VersionVectorStore.LOG_START.append(connection, closed);
      }
    }
    for (String office : cluster.getOfficeNames()) {
      cluster.start(office, ProcessKind.AGENT);
    }
    cluster.waitUntilConverged();
  }
}
