package org.rowship.coordination.adoption;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.Table;

/**
 * The rows of an added table that are set aside because this office may have published them before
 * a restore. Once it has all its earlier changes, those show whether it has.
 */
public final class PendingPublications {
  /** An office's tokens resume when it has applied all changes of its earlier incarnations. */
  private static final String APPROVE_FIRST_RUNS =
      """
      WITH decided AS (
        SELECT origin, EXISTS (SELECT FROM rowship.adopted_row a WHERE a.origin = p.origin) AND NOT EXISTS (
          SELECT FROM rowship.schema_version s
          WHERE s.version = p.version AND s._origin >> 48 = p.run_origin >> 48 AND s._origin <> p.run_origin) AS is_due
        FROM rowship.pending_publication p WHERE rowship.are_tokens_resumed()),
      ended AS (DELETE FROM rowship.pending_publication WHERE origin IN (SELECT origin FROM decided WHERE NOT is_due))
      INSERT INTO rowship.approved_adoption SELECT origin FROM decided WHERE is_due ON CONFLICT DO NOTHING
      """;

  private PendingPublications() {}

  /** Sets the rows of {@code table} aside, in the transaction of the migration {@code version}. */
  public static void deferRows(Connection connection, Table table, int version)
      throws SQLException {
    Sql.update(
        connection,
        "INSERT INTO rowship.pending_publication VALUES (?, ?, rowship.get_origin())",
        RowStaging.moveRows(connection, table),
        version);
  }

  /**
   * Returns whether the agent may still publish rows or their dropped values without an operator.
   */
  public static boolean hasPendingRows(Connection connection) throws SQLException {
    return Sql.queryBoolean(connection, "SELECT EXISTS (TABLE rowship.pending_publication)")
        || DroppedValues.canPublishValues(connection);
  }

  /** Approves the rows of first runs, and leaves the others to {@code rowship office adopt}. */
  static void approveFirstRuns(Connection connection) throws SQLException {
    if (hasPendingRows(connection)) {
      Sql.update(connection, APPROVE_FIRST_RUNS);
    }
  }
}
