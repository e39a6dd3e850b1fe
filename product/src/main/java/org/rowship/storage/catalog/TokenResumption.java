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

  /** Suspends all tokens, also those that the current incarnation has used or received. */
  public static void suspendTokens(Connection connection) throws SQLException {
    Sql.execute(
        connection,
        "SELECT setval('rowship.unproven_origin', rowship.get_origin()); DELETE FROM rowship.token_resumption; DELETE FROM rowship.token_watermark");
  }

  /** Stores that the current incarnation's tokens are usable, unless the office is halted. */
  public static void resumeTokens(Connection connection) throws SQLException {
    Sql.execute(
        connection,
        "INSERT INTO rowship.token_resumption SELECT rowship.get_origin(), '{}' WHERE NOT EXISTS (TABLE rowship.halt)"
            + " ON CONFLICT (origin) DO UPDATE SET pending_ids = '{}', is_caught_up = true");
  }
}
