package org.rowship.replication.constraint;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.rowship.platform.database.Sql;

/** Reads {@code rowship.rejection_policy}. */
public final class RejectionPolicy {
  private RejectionPolicy() {}

  /** Returns for how long a direct constraint or a list of writers may block changes. */
  public static Duration readDelay(Connection connection) throws SQLException {
    return Duration.ofSeconds(
        Sql.queryLong(
            connection,
            "SELECT extract(epoch FROM set_aside_delay)::bigint FROM rowship.rejection_policy"));
  }
}
