package org.rowship.coordination.recovery;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Predicate;
import org.rowship.coordination.adoption.RowStaging;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.replication.ship.LinkException;
import org.rowship.storage.catalog.LocalState;
import org.rowship.storage.log.VersionVectorStore;

/**
 * Changes whose IDs a neighbor claims: this office's own without proof that it has the same
 * changes, and relayed ones that it contradicts. Anti-entropy compares the copies by content. A
 * snapshot merge could replace such a change before that, so its row is first staged, and published
 * as a conflict if it has been replaced.
 */
record UnprovenHistory(Connection connection, int peerId) {
  private record Request(long id, VersionVector changes, boolean needsStaging) {}

  /**
   * The discarded copy may have shipped {@code changes} to each neighbor but the one that halted
   * it.
   */
  static void recordDiscardedChanges(Connection connection, Halt halt, VersionVector changes)
      throws SQLException {
    for (int peerId : readPeerIds(connection)) {
      if (peerId != halt.peerId()) {
        new UnprovenHistory(connection, peerId).recordChanges(changes, /* needsStaging= */ true);
      }
    }
  }

  /** Returns the present and former neighbors. */
  static List<Integer> readPeerIds(Connection connection) throws SQLException {
    return Sql.queryInts(
        connection,
        "SELECT reader_id FROM rowship.mark WHERE reader_id <> rowship.get_office_id()");
  }

  VersionVector readChanges() throws SQLException {
    return readRequests().stream()
        .map(Request::changes)
        .reduce(VersionVector.EMPTY, VersionVector::union);
  }

  void recordChanges(VersionVector changes, boolean needsStaging) throws SQLException {
    VersionVector newChanges = changes.subtract(readChanges());
    if (!newChanges.isEmpty()) {
      Sql.update(
          connection,
          "INSERT INTO rowship.comparison_request (peer_id, is_urgent, unproven, needs_staging) VALUES (?, true, ?, ?)",
          peerId,
          VersionVectorStore.encode(newChanges),
          needsStaging);
    }
  }

  /**
   * Deletes the requests and staged rows that a later hello has brought a sample for, and returns
   * their changes.
   */
  VersionVector withdrawRequests(Predicate<VersionVector> hasSample) throws SQLException {
    VersionVector withdrawn = VersionVector.EMPTY;
    for (Request request : readRequests()) {
      if (hasSample.test(request.changes())) {
        withdrawn = withdrawn.union(request.changes());
        Sql.update(
            connection,
            """
            WITH request AS (DELETE FROM rowship.comparison_request WHERE request_id = ? RETURNING staged_origin)
            DELETE FROM rowship.adopted_row WHERE origin IN (TABLE request)
            """,
            request.id());
      }
    }
    return withdrawn;
  }

  /** Stages the heads whose unproven IDs are in {@code claimed}. */
  void stageRows(VersionVector claimed) throws SQLException {
    for (Request request : readRequests()) {
      VersionVector shared = request.changes().intersect(claimed);
      if (!request.needsStaging() || shared.isEmpty()) {
        continue;
      } else if (!LocalState.hasRows(connection)) {
        throw new LinkException(
            "office %d may have reused change IDs, so this office takes its first copy from the neighbor that halted it"
                .formatted(peerId));
      }

      long stagedOrigin = RowStaging.copyUnprovenRows(connection, shared);
      Sql.update(
          connection,
          """
          UPDATE rowship.comparison_request SET needs_staging = false,
            staged_origin = (SELECT origin FROM rowship.adopted_row WHERE origin = ? LIMIT 1)
          WHERE request_id = ?
          """,
          stagedOrigin,
          request.id());
    }
  }

  private List<Request> readRequests() throws SQLException {
    return Sql.query(
        connection,
        "SELECT request_id, unproven, needs_staging FROM rowship.comparison_request WHERE peer_id = ? AND unproven IS NOT NULL",
        row ->
            new Request(
                row.getLong(1), VersionVectorStore.decode(row.getBytes(2)), row.getBoolean(3)),
        peerId);
  }
}
