package org.rowship.app.agent;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.database.Sql;
import org.rowship.platform.task.Deadline;

/**
 * Queries the connection that holds the {@link DatabaseClaim}. Losing the claim, or a server that
 * has stopped answering for good, fails the session. A shorter silence only sends the children to
 * their fallbacks.
 */
final class ClaimCheck {
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(3);

  private final Connection connection;
  private volatile @Nullable Deadline responseDeadline;

  ClaimCheck(Connection connection) {
    this.connection = connection;
  }

  void run() throws SQLException {
    responseDeadline = Deadline.after(RESPONSE_TIMEOUT);
    Sql.queryBoolean(connection, "SELECT true");
    responseDeadline = null;
  }

  boolean isDatabaseResponsive() {
    Deadline deadline = responseDeadline;
    return deadline == null || !deadline.isExpired();
  }
}
