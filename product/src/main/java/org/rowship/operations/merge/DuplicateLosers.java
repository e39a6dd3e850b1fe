package org.rowship.operations.merge;

import com.google.common.primitives.Longs;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.rowship.core.change.RowKey;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.DerivedIds;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.storage.log.ClosedChanges;
import org.rowship.storage.store.ConflictStore;
import org.rowship.storage.store.StoredChanges;

/**
 * Withdraws the demoted copy of a change whose original, or another copy, has also arrived. Its
 * resolution has the time {@code epoch}, so the conflict view omits it and retention deletes it at
 * each office.
 */
final class DuplicateLosers {
  /** The merger resolves a copy that equals its original, if it meets the copy first. */
  private static final String IS_MERGERS_RESOLUTION =
      "r.resolved_by = 'rowship' AND r.keep = 'winner' AND r.resolved_at <> 'epoch'";

  private static final String PAGE =
      """
      SELECT conflict_id, table_id, key, origin, counter FROM rowship.conflict_entry e
      WHERE conflict_id > ? AND version = 0 AND NOT %s
        AND NOT EXISTS (SELECT FROM rowship.resolution r WHERE r.conflict_id = e.conflict_id AND NOT (%s))
      ORDER BY conflict_id LIMIT 2000
      """;

  /** The copy that stays is the one that was examined first, or else that with the lower ID. */
  private static final String WITHDRAW_SECOND_COPIES =
      """
      INSERT INTO rowship.resolution (conflict_id, keep, resolved_at, resolved_by)
      SELECT e.conflict_id, 'winner', 'epoch', 'rowship' FROM rowship.conflict_entry e
      WHERE e.conflict_id = ANY (?) AND e.version = 0 AND e.origin >> 48 NOT IN (SELECT id FROM rowship.office WHERE retired) AND EXISTS (
        SELECT FROM rowship.conflict_entry o WHERE (o.table_id, o.key) = (e.table_id, e.key) AND o.is_head AND o.is_reported
          AND (o.version, o.edited_at) = (0, e.edited_at) AND o.row_values IS NOT DISTINCT FROM e.row_values
          AND o.conflict_id <> e.conflict_id AND (o.is_examined OR o.conflict_id < e.conflict_id)
          AND NOT EXISTS (SELECT FROM rowship.resolution r WHERE r.conflict_id = o.conflict_id AND r.resolved_at = 'epoch' OFFSET 0) OFFSET 0)
      ON CONFLICT DO NOTHING
      """;

  private record Duplicate(long conflictId, long originalConflictId) {}

  private VersionVector examined = VersionVector.EMPTY;

  /** Returns whether it has written a resolution. */
  boolean resolveDuplicates(Connection connection, VersionVector applied) throws SQLException {
    VersionVector duplicated = applied.intersect(DerivedIds.deriveIds(applied));
    if (examined.containsAll(duplicated)) {
      return false;
    }
    // The original of a closed counter has never arrived.
    VersionVector closedCopies = DerivedIds.deriveIds(ClosedChanges.readChanges(connection));
    String query =
        PAGE.formatted(
            StoredChanges.getUnknownCondition(
                duplicated.subtract(examined).subtract(closedCopies), "e.origin", "e.counter"),
            IS_MERGERS_RESOLUTION);
    int resolutionCount = 0;
    for (List<Duplicate> page = readPage(connection, query, -1);
        !page.isEmpty();
        page = readPage(connection, query, page.get(page.size() - 1).conflictId())) {
      resolutionCount += resolvePage(connection, page);
    }
    examined = duplicated;
    return resolutionCount > 0;
  }

  /**
   * Withdraws those of {@code conflictIds} that repeat another loser, because two offices have
   * published one disputed edit at the same time. Call it in the transaction that marks them as
   * examined. Returns the number withdrawn.
   */
  static int withdrawSecondCopies(Connection connection, Set<Long> conflictIds)
      throws SQLException {
    return Sql.update(connection, WITHDRAW_SECOND_COPIES, (Object) Longs.toArray(conflictIds));
  }

  /** An adopted row and its copy look alike, and only one of them may be withdrawn. */
  private static int resolvePage(Connection connection, List<Duplicate> page) throws SQLException {
    Set<Long> withdrawnIds =
        new HashSet<>(
            Sql.queryLongs(
                connection,
                "SELECT conflict_id FROM rowship.resolution WHERE resolved_at = 'epoch' AND conflict_id = ANY (?)",
                (Object) page.stream().mapToLong(Duplicate::originalConflictId).toArray()));
    for (Duplicate duplicate : page) {
      if (!withdrawnIds.contains(duplicate.originalConflictId())) {
        withdrawnIds.add(duplicate.conflictId());
      }
    }
    return Sql.update(
        connection,
        "INSERT INTO rowship.resolution AS r (conflict_id, keep, resolved_at, resolved_by) SELECT unnest(?), 'winner', 'epoch', 'rowship' ON CONFLICT (conflict_id) DO UPDATE SET resolved_at = 'epoch' WHERE "
            + IS_MERGERS_RESOLUTION,
        (Object) withdrawnIds.stream().mapToLong(Long::longValue).toArray());
  }

  private static List<Duplicate> readPage(Connection connection, String query, long afterId)
      throws SQLException {
    return Sql.query(
        connection,
        query,
        row ->
            new Duplicate(
                row.getLong(1),
                ConflictStore.computeConflictId(
                    new RowKey(row.getInt(2), row.getBytes(3)),
                    new ChangeId(DerivedIds.deriveOrigin(row.getLong(4)), row.getLong(5)))),
        afterId);
  }
}
