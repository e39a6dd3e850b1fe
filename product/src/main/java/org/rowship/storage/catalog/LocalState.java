package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.platform.database.Sql;

/** Reads {@code rowship.local_state}. */
public final class LocalState {
  private LocalState() {}

  /** Returns whether this office has its first copy of the rows. */
  public static boolean hasRows(Connection connection) throws SQLException {
    return Sql.queryBoolean(connection, "SELECT has_rows FROM rowship.local_state");
  }
}
