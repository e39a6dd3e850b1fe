package org.rowship.cluster.bench;

import static com.google.common.base.Preconditions.checkState;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import org.rowship.platform.database.Sql;

/** Two offices increment one protected row in turn, so that each increment needs a handoff. */
final class TokenProbe {
  private static final Set<String> REPEATED_SQL_STATES = Set.of("RS001", "RS002");

  private final BenchOffice first;
  private final BenchOffice second;
  private final StallSeries series = new StallSeries();
  private final CountDownLatch ended = new CountDownLatch(1);
  private volatile boolean stopped;
  private int handoffCount;

  TokenProbe(BenchOffice first, BenchOffice second) {
    this.first = first;
    this.second = second;
  }

  String getName() {
    return first.name() + " and " + second.name();
  }

  /** A stall is the time between two increments. */
  StallSeries getSeries() {
    return series;
  }

  void alternateUntilStopped() throws SQLException, InterruptedException {
    try (Connection firstConnection = first.connect();
        Connection secondConnection = second.connect()) {
      long id =
          Sql.queryLong(
              secondConnection,
              "INSERT INTO rate VALUES (rowship.next_key(), 0, 0, 1) RETURNING id");
      for (long lastNanos = System.nanoTime();
          !stopped;
          Thread.sleep(Heartbeats.INTERVAL.toMillis())) {
        if (incrementRow(handoffCount % 2 == 0 ? firstConnection : secondConnection, id)) {
          long nowNanos = System.nanoTime();
          series.addStall(lastNanos, nowNanos);
          lastNanos = nowNanos;
        }
      }
    }
    ended.countDown();
  }

  void requestStop() {
    stopped = true;
  }

  /** Returns the number of saved increments. */
  int waitUntilStopped() throws InterruptedException {
    ended.await();
    return handoffCount;
  }

  private boolean incrementRow(Connection connection, long id) throws SQLException {
    try {
      Sql.update(
          connection, "CALL rowship.acquire_token('rate', ?::jsonb)", "{\"id\": " + id + "}");
      int revision =
          Sql.queryInt(
              connection,
              "UPDATE rate SET revision = revision + 1 WHERE id = ? RETURNING revision",
              id);
      checkState(
          revision == ++handoffCount,
          "wrong result: rate %s has revision %s after %s increments by %s",
          id,
          revision,
          handoffCount,
          getName());
      return true;
    } catch (SQLException e) {
      if (!REPEATED_SQL_STATES.contains(String.valueOf(e.getSQLState()))) {
        throw e;
      }
      return false;
    }
  }
}
