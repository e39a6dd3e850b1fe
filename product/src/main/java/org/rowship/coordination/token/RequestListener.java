package org.rowship.coordination.token;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.postgresql.PGConnection;
import org.postgresql.core.BaseConnection;
import org.rowship.platform.database.Sql;
import org.rowship.platform.task.Deadline;
import org.rowship.platform.task.Signal;

/**
 * Waits for an application's token request or a signal. A signal cannot interrupt the driver's
 * wait, so while tokens move, a second connection turns requests into signals. Otherwise the
 * worker's own connection listens, and the signal is polled.
 */
final class RequestListener {
  private static final int SIGNAL_POLL_MILLIS = 5;
  private static final int IDLE_CHECK_MILLIS = 1000;
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);

  private final TokenContext context;
  private final BaseConnection workerConnection;
  private final Signal signal;
  private final AtomicBoolean hasTask = new AtomicBoolean();
  private volatile boolean isForwarding;
  private volatile Deadline idleDeadline = Deadline.now();

  RequestListener(TokenContext context, Connection connection, Signal signal) throws SQLException {
    this.context = context;
    this.signal = signal;
    workerConnection = startListening(connection);
  }

  void awaitEvent(Duration timeout, boolean hasActiveKeys)
      throws SQLException, InterruptedException {
    if (hasActiveKeys) {
      idleDeadline = Deadline.after(IDLE_TIMEOUT);
      if (hasTask.compareAndSet(false, true)) {
        context.tasks().start("token-requests", this::forwardRequests);
      }
    }
    if (isForwarding) {
      signal.await(timeout);
    } else {
      Deadline deadline = Deadline.after(timeout);
      while (!signal.clear() && !deadline.isExpired()) {
        if (workerConnection.getNotifications(SIGNAL_POLL_MILLIS).length > 0) {
          return;
        }
      }
    }
    // The next step reads the requests of the notifications that the driver has queued. The
    // connection's own method would also wait 1 ms for the socket.
    workerConnection.getQueryExecutor().getNotifications();
  }

  private void forwardRequests() throws SQLException, InterruptedException {
    try (Connection connection = context.database().tryConnect(context.tasks())) {
      if (connection == null) {
        Thread.sleep(IDLE_TIMEOUT.toMillis());
        return;
      }
      PGConnection listener = startListening(connection);
      isForwarding = true;
      while (!idleDeadline.isExpired()) {
        signal.notifyWaiter();
        listener.getNotifications(IDLE_CHECK_MILLIS);
      }
    } finally {
      isForwarding = false;
      hasTask.set(false);
      signal.notifyWaiter();
    }
  }

  private static BaseConnection startListening(Connection connection) throws SQLException {
    Sql.execute(connection, "LISTEN rowship_token_request");
    return connection.unwrap(BaseConnection.class);
  }
}
