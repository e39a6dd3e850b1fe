package org.rowship.testing;

import org.rowship.cluster.ProcessKind;

/** Reads PostgreSQL's cumulative statistics. */
public final class ServerStatistics {
  private ServerStatistics() {}

  /** A backend publishes its counters at the latest when it ends. */
  public static long readHeadCounter(TestCluster cluster, String query) throws Exception {
    cluster.waitUntilConverged();
    cluster.kill("head", ProcessKind.AGENT);
    cluster.waitUntilValue(
        "head",
        "SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()",
        0);
    long count = cluster.queryLong("head", query);
    cluster.start("head", ProcessKind.AGENT);
    return count;
  }
}
