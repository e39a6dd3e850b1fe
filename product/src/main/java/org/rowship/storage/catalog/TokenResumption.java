package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.platform.database.Sql;

/** The row of {@code rowship.token_resumption} for the running incarnation. */
public final class TokenResumption {
  private TokenResumption() {}

  public static boolean areTokensUsable(Connection connection) throws SQLException {
    return Sql.queryBoolean(connection, "SELECT rowship.are_tokens_usable()");
  }

  /** Returns whether the office has all changes of its earlier incarnations. */
  public static boolean areTokensResumed(Connection connection) throws SQLException {
    return Sql.queryBoolean(connection, "SELECT rowship.are_tokens_resumed()");
  }

  /**
   * Returns whether this is the head office, and has not been replaced before its database started.
   */
  public static boolean isHeadConfirmed(Connection connection) throws SQLException {
    return Sql.queryBoolean(connection, "SELECT rowship.is_confirmed_head_office()");
  }

  /** Has no effect until the suspension has stored its pending offices. */
  public static void confirmHead(Connection connection) throws SQLException {
    Sql.update(
        connection,
        "UPDATE rowship.token_resumption SET is_head_confirmed = true WHERE origin = rowship.get_origin()");
  }

  /** Suspends all tokens, also those that the current incarnation has used or received. */
  public static void suspendTokens(Connection connection) throws SQLException {
    Sql.execute(
        connection,
        "SELECT setval('rowship.unproven_origin', rowship.get_origin()); DELETE FROM rowship.token_resumption; DELETE FROM rowship.token_watermark");
  }

  /**
   * Makes the tokens usable, once the head office has stored a fence. That does not cover the
   * return of a table token, so its holder stays suspended.
   *
   * @param ignoresRestore whether the office is known to have all own changes that have left it
   */
  public static void resumeBehindFence(Connection connection, boolean ignoresRestore)
      throws SQLException {
    Sql.update(
        connection,
        """
        UPDATE rowship.token_resumption SET is_fenced = true
        WHERE origin = rowship.get_origin() AND (? OR EXISTS (TABLE rowship.current_disk)) AND NOT EXISTS (TABLE rowship.halt)
          AND NOT EXISTS (SELECT FROM rowship.tombstone_%d WHERE token_holder = rowship.get_office_id())
        """
            .formatted(TokenSql.TABLE_TOKEN_ID),
        ignoresRestore);
  }

  public static boolean wasDiskCurrent(Connection connection) throws SQLException {
    return Sql.queryBoolean(connection, "SELECT EXISTS (TABLE rowship.current_disk)");
  }

  public static void recordCurrentDisk(Connection connection) throws SQLException {
    Sql.update(
        connection,
        "INSERT INTO rowship.current_disk SELECT true WHERE rowship.are_tokens_usable() ON CONFLICT DO NOTHING");
  }

  /** Rules out {@link #resumeBehindFence} until the tokens have resumed, also after a restart. */
  public static void recordRestore(Connection connection) throws SQLException {
    Sql.update(connection, "DELETE FROM rowship.current_disk");
  }

  /** Stores that the current incarnation's tokens are usable, unless the office is halted. */
  public static void resumeTokens(Connection connection) throws SQLException {
    Sql.execute(
        connection,
        "INSERT INTO rowship.token_resumption SELECT rowship.get_origin(), '{}' WHERE NOT EXISTS (TABLE rowship.halt)"
            + " ON CONFLICT (origin) DO UPDATE SET pending_ids = '{}', is_caught_up = true");
  }
}
