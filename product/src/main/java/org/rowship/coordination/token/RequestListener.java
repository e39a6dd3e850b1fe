package org.rowship.coordination.token;

import com.google.common.base.Stopwatch;
import com.google.common.primitives.Ints;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.postgresql.PGConnection;
import org.rowship.platform.database.Sql;
import org.rowship.platform.task.Signal;

/**
 * Waits for an application's token request or a signal, on the connection that also serves the
 * request. The driver's wait cannot be interrupted, so the signal is polled.
 */
final class RequestListener {
  private static final int MAX_POLL_MILLIS = 8;

  /** Beyond the first millisecond, polling adds at most 1/128 of the preceding idle time. */
  private static final int IDLE_TIME_DIVISOR = 128;

  private final PGConnection connection;
  private final Signal signal;

  RequestListener(Connection connection, Signal signal) throws SQLException {
    Sql.execute(connection, "LISTEN rowship_token_request");
    this.connection = connection.unwrap(PGConnection.class);
    this.signal = signal;
  }

  void awaitEvent(Duration timeout) throws SQLException {
    Stopwatch idleTime = Stopwatch.createStarted();
    int pollMillis = 1;
    while (!signal.clear()
        && idleTime.elapsed().compareTo(timeout) < 0
        && connection.getNotifications(pollMillis).length == 0) {
      pollMillis =
          Ints.constrainToRange(
              (int) idleTime.elapsed().toMillis() / IDLE_TIME_DIVISOR, 1, MAX_POLL_MILLIS);
    }
    // The next step reads the requests of the notifications that the driver has queued.
    connection.getNotifications();
  }
}
