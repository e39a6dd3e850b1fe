package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.platform.database.Sql;

/** The row of {@code rowship.token_resumption} for the running incarnation. */
public final class TokenResumption {
  private TokenResumption() {}

  public static boolean areTokensResumed(Connection connection) throws SQLException {
    return Sql.queryBoolean(connection, "SELECT rowship.are_tokens_resumed()");
  }

  /** Stores that the current incarnation's tokens are usable. */
  public static void resumeTokens(Connection connection) throws SQLException {
    Sql.execute(
        connection,
        "INSERT INTO rowship.token_resumption VALUES (rowship.get_origin(), '{}')"
            + " ON CONFLICT (origin) DO UPDATE SET pending_ids = '{}', is_caught_up = true");
  }
}
