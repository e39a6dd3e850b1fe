package org.rowship.platform.database;

import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;
import org.rowship.platform.task.ThreadPools;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the server end a transaction of a paused agent or command, which would keep its locks. A
 * running one can wait longer inside a transaction, so it sends empty queries meanwhile.
 */
public final class SessionKeepalive {
  public static final Duration IDLE_TIMEOUT = Duration.ofSeconds(45);

  private static final Logger LOG = LoggerFactory.getLogger(SessionKeepalive.class);
  private static final Duration INTERVAL = Duration.ofSeconds(10);

  private static final String IN_FAILED_TRANSACTION = "25P02";

  private SessionKeepalive() {}

  /** Sends the queries until {@code connection} is closed. Each waits for a running statement. */
  static void scheduleQueries(BaseConnection connection) {
    CompletableFuture.delayedExecutor(
            INTERVAL.toMillis(), TimeUnit.MILLISECONDS, ThreadPools.getBackgroundPool())
        .execute(
            () -> {
              if (!connection.getQueryExecutor().isClosed()) {
                if (connection.getTransactionState() != TransactionState.IDLE) {
                  sendEmptyQuery(connection);
                }
                scheduleQueries(connection);
              }
            });
  }

  /** The driver begins no transaction for it. */
  private static void sendEmptyQuery(BaseConnection connection) {
    try {
      Sql.execute(connection, "");
    } catch (SQLException e) {
      LOG.debug("a keepalive query failed", e);
      // If this query has aborted the transaction, its user's commit would silently roll back.
      if (!IN_FAILED_TRANSACTION.equals(e.getSQLState())) {
        connection.getQueryExecutor().abort();
      }
    }
  }
}
