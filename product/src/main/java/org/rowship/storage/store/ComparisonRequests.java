package org.rowship.storage.store;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.Office;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.storage.log.VersionVectorStore;

/**
 * Asks anti-entropy to compare this office's copy with its neighbors', in the caller's transaction.
 */
public final class ComparisonRequests {
  private ComparisonRequests() {}

  /** Requests a comparison with each neighbor, after rows arrived by another path than the log. */
  public static void requestComparison(Connection connection) throws SQLException {
    insertRequests(connection, Office.NONE, null, null);
  }

  /** Requests a comparison with each neighbor that {@code rowship wait} waits for. */
  public static void requestUrgentComparison(Connection connection) throws SQLException {
    insertRequests(connection, Office.NONE, VersionVectorStore.encode(VersionVector.EMPTY), null);
  }

  /**
   * Must commit before gaps among {@code changeIds} are closed without proof, and before a link
   * opens.
   */
  public static void recordClosedGaps(Connection connection, VersionVector changeIds)
      throws SQLException {
    insertRequests(connection, Office.NONE, null, VersionVectorStore.encode(changeIds));
  }

  /**
   * Returns the change IDs that the peer may have and this office only claims. A peer whose first
   * hello has {@code claimed} none of the closed gaps has no change under them, which ends that
   * request.
   */
  public static VersionVector findHiddenChanges(
      Connection connection, int peerId, VersionVector claimed) throws SQLException {
    for (Map.Entry<Long, VersionVector> request :
        Sql.query(
            connection,
            "SELECT request_id, closed_gaps FROM rowship.comparison_request WHERE peer_id = ? AND closed_gaps IS NOT NULL",
            row ->
                Map.entry(
                    row.getLong(1), VersionVectorStore.decode(row.getBytes(2)).intersect(claimed)),
            peerId)) {
      if (request.getValue().isEmpty()) {
        Sql.update(
            connection,
            "DELETE FROM rowship.comparison_request WHERE request_id = ?",
            request.getKey());
      } else {
        Sql.update(
            connection,
            "UPDATE rowship.comparison_request SET closed_gaps = NULL, hidden = ? WHERE request_id = ?",
            VersionVectorStore.encode(request.getValue()),
            request.getKey());
      }
    }
    return readUnion(connection, "hidden", "peer_id = " + peerId);
  }

  /**
   * Counts rows that got {@code changeIds} from {@code sourceId}. The other neighbors may lack
   * those too.
   */
  public static void recordRepair(
      Connection connection, int sourceId, int rowCount, VersionVector changeIds)
      throws SQLException {
    Sql.update(
        connection,
        "UPDATE rowship.anti_entropy SET repaired_row_count = repaired_row_count + ?",
        rowCount);
    insertRequests(connection, sourceId, VersionVectorStore.encode(changeIds), null);
  }

  /** Returns whether anti-entropy has ever repaired a row of this database. */
  public static boolean hasRepairedRows(Connection connection) throws SQLException {
    return Sql.queryBoolean(connection, "SELECT repaired_row_count > 0 FROM rowship.anti_entropy");
  }

  /** Returns the change IDs that may name different changes here and at a neighbor. */
  public static VersionVector readUnproven(Connection connection) throws SQLException {
    return readUnion(connection, "unproven", "true");
  }

  /**
   * Returns the change IDs that this office or a neighbor may claim without having the change. A
   * snapshot's merge must not drop the heads under those IDs as ancestors of its rows.
   */
  public static VersionVector readDoubtfulClaims(Connection connection) throws SQLException {
    return readUnion(connection, "hidden", "true");
  }

  /**
   * Returns the IDs of repaired rows that {@code peerId} may still claim and lack. The merge of its
   * snapshot must not drop the heads under those IDs.
   */
  public static VersionVector readRepairedChanges(Connection connection, int peerId)
      throws SQLException {
    return readUnion(connection, "hidden", "is_repair AND peer_id = " + peerId);
  }

  private static VersionVector readUnion(Connection connection, String expression, String condition)
      throws SQLException {
    VersionVector.Builder union = new VersionVector.Builder();
    Sql.forEachRow(
        connection,
        "SELECT %1$s FROM rowship.comparison_request WHERE %1$s IS NOT NULL AND %2$s"
            .formatted(expression, condition),
        row -> union.add(VersionVectorStore.decode(row.getBytes(1))));
    return union.build();
  }

  /** A request with change IDs is urgent, and is served even if anti-entropy is turned off. */
  private static void insertRequests(
      Connection connection,
      int excludedId,
      byte @Nullable [] repaired,
      byte @Nullable [] closedGaps)
      throws SQLException {
    Sql.update(
        connection,
        """
        INSERT INTO rowship.comparison_request (peer_id, is_urgent, is_repair, hidden, closed_gaps)
        SELECT peer.id, ?, ?, ?::bytea, ?::bytea
        FROM rowship.office own JOIN rowship.office peer ON peer.parent_id = own.id OR peer.id = own.parent_id
        WHERE own.id = rowship.get_office_id() AND NOT peer.retired AND peer.id <> ?
        """,
        repaired != null || closedGaps != null,
        repaired != null,
        repaired,
        closedGaps,
        excludedId);
  }
}
