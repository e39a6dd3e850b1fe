package org.rowship.operations.antientropy;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.database.Sql;

/** The schedule and the results of anti-entropy. */
record ComparisonStore(Connection connection) {
  /**
   * The child runs the periodic comparison, and the parent only if the child does not. One that
   * found differences is repeated soon, so that the status follows a manual repair. Requests wait
   * until disputed rows are published, because a comparison skips a row with a change in transit.
   */
  private static final String NEIGHBORS =
      """
      SELECT peer_id, r.is_urgent,
        r.is_urgent OR (a.run_interval IS NOT NULL AND (r.request_ids <> '{}'
          OR (c.origin, c.format_version) IS DISTINCT FROM (rowship.get_origin(), s.format_version)
          OR now() - c.completed_at > least(a.run_interval, CASE WHEN c.differences <> '{}' THEN interval '1 minute' END)
            * CASE WHEN peer_id = ? THEN 1 ELSE 1.25 END)),
        r.request_ids, extract(epoch FROM now() - c.completed_at)::bigint, c.differing_row_count, coalesce(c.differences, '{}'),
        ARRAY(SELECT entry_id FROM rowship.absent_base)
      FROM rowship.anti_entropy a, rowship.local_state s, unnest(?::int[]) p (peer_id) LEFT JOIN rowship.comparison c USING (peer_id),
        LATERAL (SELECT coalesce(bool_or(is_urgent), false) AS is_urgent, coalesce(array_agg(request_id), '{}') AS request_ids
          FROM rowship.comparison_request q WHERE q.peer_id = p.peer_id AND NOT EXISTS (TABLE rowship.disputed_adoption)) r
      """;

  /** What a complete comparison could not repair. */
  record Result(long differingRowCount, List<String> differences) {}

  record Neighbor(
      int peerId,
      boolean isUrgent,
      boolean isDue,
      List<Long> requestIds,
      @Nullable Long ageSeconds,
      Result lastResult,
      List<Long> absentBaseEntryIds) {}

  List<Neighbor> readNeighbors(List<Integer> neighborIds, int parentId) throws SQLException {
    return Sql.query(
        connection,
        NEIGHBORS,
        row ->
            new Neighbor(
                row.getInt(1),
                row.getBoolean(2),
                row.getBoolean(3),
                List.of((Long[]) row.getArray(4).getArray()),
                row.getObject(5, Long.class),
                new Result(row.getLong(6), Sql.getStrings(row, 7)),
                List.of((Long[]) row.getArray(8).getArray())),
        parentId,
        Ints.toArray(neighborIds));
  }

  long readRepairedRowCount() throws SQLException {
    return Sql.queryLong(connection, "SELECT repaired_row_count FROM rowship.anti_entropy");
  }

  /**
   * Returns whether an urgent comparison or a dispute, or the publication that follows it, has not
   * ended.
   */
  boolean hasUrgentWork(List<Integer> neighborIds) throws SQLException {
    return Sql.queryBoolean(
        connection,
        "SELECT EXISTS (SELECT FROM rowship.comparison_request WHERE is_urgent AND (peer_id = ANY (?) OR peer_id < 0)) OR EXISTS (TABLE rowship.approved_adoption)",
        (Object) Ints.toArray(neighborIds));
  }

  void writeResult(int peerId, Result result) throws SQLException {
    Sql.update(
        connection,
        """
        INSERT INTO rowship.comparison VALUES (?, now(), ?, ?) ON CONFLICT (peer_id) DO UPDATE
        SET completed_at = now(), differing_row_count = excluded.differing_row_count, differences = excluded.differences
        """,
        peerId,
        result.differingRowCount(),
        result.differences().toArray(String[]::new));
  }

  /**
   * Ends the requests that this office's comparison has served. Adoption then publishes each row
   * that they staged as a conflict, unless the table still has its values.
   */
  void completeRequests(Neighbor neighbor) throws SQLException {
    Sql.update(
        connection,
        """
        WITH served AS (DELETE FROM rowship.comparison_request WHERE request_id = ANY (?) RETURNING staged_origin),
          approved AS (INSERT INTO rowship.approved_adoption SELECT * FROM served WHERE staged_origin IS NOT NULL ON CONFLICT DO NOTHING)
        UPDATE rowship.comparison SET origin = rowship.get_origin(), format_version = s.format_version
        FROM rowship.local_state s WHERE peer_id = ?
        """,
        Longs.toArray(neighbor.requestIds()),
        neighbor.peerId());
  }

  /**
   * Passes the requests for former neighbors to a current one. One with staged rows becomes a
   * dispute instead, because the current neighbor can have got those rows from this office.
   */
  void reassignRequests(List<Integer> neighborIds) throws SQLException {
    if (!neighborIds.isEmpty()) {
      Sql.update(
          connection,
          "UPDATE rowship.comparison_request SET peer_id = CASE WHEN staged_origin IS NULL THEN ? ELSE -peer_id END WHERE peer_id > 0 AND peer_id <> ALL (?)",
          neighborIds.get(0),
          Ints.toArray(neighborIds));
    }
  }
}
