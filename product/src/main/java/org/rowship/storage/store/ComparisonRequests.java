package org.rowship.storage.store;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.core.codec.Decoder;
import org.rowship.core.topology.Office;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;

/**
 * Asks anti-entropy to compare this office's copy with its neighbors', in the caller's transaction.
 */
public final class ComparisonRequests {
  private ComparisonRequests() {}

  /** Requests a comparison with each neighbor, after rows arrived by another path than the log. */
  public static void requestComparison(Connection connection) throws SQLException {
    insertRequests(connection, Office.NONE, false);
  }

  /** Requests a comparison with each neighbor that runs even if anti-entropy is turned off. */
  public static void requestUrgentComparison(Connection connection) throws SQLException {
    insertRequests(connection, Office.NONE, true);
  }

  public static boolean hasUrgentRequest(Connection connection, int peerId) throws SQLException {
    return Sql.queryBoolean(
        connection,
        "SELECT EXISTS (SELECT FROM rowship.comparison_request WHERE peer_id = ? AND is_urgent AND unproven IS NULL)",
        peerId);
  }

  /**
   * Counts rows that were repaired from {@code sourceId}, which the other neighbors may lack too.
   */
  public static void recordRepair(Connection connection, int sourceId, int rowCount)
      throws SQLException {
    Sql.update(
        connection,
        "UPDATE rowship.anti_entropy SET repaired_row_count = repaired_row_count + ?",
        rowCount);
    insertRequests(connection, sourceId, true);
  }

  /** Returns the change IDs that may name different changes here and at a neighbor. */
  public static VersionVector readUnproven(Connection connection) throws SQLException {
    VersionVector.Builder unproven = new VersionVector.Builder();
    Sql.forEachRow(
        connection,
        "SELECT unproven FROM rowship.comparison_request WHERE unproven IS NOT NULL",
        row -> unproven.add(new Decoder(row.getBytes(1)).readVersionVector()));
    return unproven.build();
  }

  private static void insertRequests(Connection connection, int excludedId, boolean isUrgent)
      throws SQLException {
    Sql.update(
        connection,
        """
        INSERT INTO rowship.comparison_request (peer_id, is_urgent)
        SELECT peer.id, ? FROM rowship.office own JOIN rowship.office peer ON peer.parent_id = own.id OR peer.id = own.parent_id
        WHERE own.id = rowship.get_office_id() AND NOT peer.retired AND peer.id <> ?
        """,
        isUrgent,
        excludedId);
  }
}
