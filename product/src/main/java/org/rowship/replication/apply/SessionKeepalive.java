package org.rowship.replication.apply;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.rowship.platform.database.Sql;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the server end a transaction of a paused agent, which would keep its row locks. A running
 * agent can wait longer inside a transaction, so it sends empty queries meanwhile.
 */
final class SessionKeepalive implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SessionKeepalive.class);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(45);
  private static final Duration INTERVAL = Duration.ofSeconds(10);

  private final Connection connection;
  private final CountDownLatch closed = new CountDownLatch(1);
  private volatile boolean isActive;

  /** Takes an auto-commit connection. */
  SessionKeepalive(Connection connection) throws SQLException {
    this.connection = connection;
    Sql.execute(connection, "SET idle_in_transaction_session_timeout = " + IDLE_TIMEOUT.toMillis());
  }

  void setActive(boolean isActive) {
    this.isActive = isActive;
  }

  /** Runs until {@link #close}. It needs its own thread, since it waits for running statements. */
  void sendQueries() throws InterruptedException {
    while (!closed.await(INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
      if (isActive) {
        sendEmptyQuery();
      }
    }
  }

  /** The driver begins no transaction for it. */
  private void sendEmptyQuery() {
    try {
      Sql.execute(connection, "");
    } catch (SQLException e) {
      // The transaction is aborted or the connection is lost, which its user handles.
      LOG.debug("a keepalive query failed", e);
    }
  }

  @Override
  public void close() {
    closed.countDown();
  }
}
