package org.rowship.operations.comparison;

import com.google.common.primitives.Longs;
import java.sql.SQLException;
import java.util.Base64;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.rowship.core.change.RowKey;
import org.rowship.core.topology.Office;
import org.rowship.core.verify.HeadDigest;
import org.rowship.core.verify.RowCopy;
import org.rowship.core.version.VersionVector;
import org.rowship.operations.comparison.ComparisonProtocol.ConflictIds;
import org.rowship.platform.database.Sql;
import org.rowship.storage.store.ConflictStore;

/**
 * Retention can delete a loser while its resolution is still in transit. That office then no longer
 * knows the key, so the comparison asks it for the resolutions of the losers that the others have.
 */
final class ResolvedLosers {
  private final SnapshotSet snapshots;
  private final int tableId;
  private final VersionVector inTransit;

  ResolvedLosers(SnapshotSet snapshots, int tableId) {
    this.snapshots = snapshots;
    this.tableId = tableId;
    inTransit = snapshots.getChangesInTransit();
  }

  static ConflictIds findResolved(OfficeSnapshot snapshot, ConflictIds request)
      throws SQLException {
    return new ConflictIds(
        request.target(),
        Sql.query(
            snapshot.getConnection(),
            "SELECT conflict_id FROM rowship.resolution WHERE conflict_id = ANY (?)",
            row -> row.getLong(1),
            (Object) Longs.toArray(request.ids())));
  }

  /**
   * Returns those of {@code differences} that remain without the losers that any office has
   * resolved.
   */
  List<RowDifference> filterDifferences(List<RowDifference> differences)
      throws InterruptedException {
    Set<Long> ids = new HashSet<>();
    for (RowDifference difference : differences) {
      difference.copies().values().stream()
          .flatMap(copy -> copy.digests().stream())
          .filter(this::isDeliveredLoser)
          .forEach(loser -> ids.add(computeConflictId(difference, loser)));
    }
    if (ids.isEmpty() || inTransit.isEmpty()) {
      return differences;
    }
    Set<Long> resolvedIds = new HashSet<>();
    snapshots
        .callOfficesWithFormat(
            3,
            ComparisonProtocol.FIND_RESOLVED,
            target -> new ConflictIds(target, List.copyOf(ids)))
        .values()
        .forEach(response -> resolvedIds.addAll(response.ids()));
    return differences.stream()
        .filter(difference -> differsWithout(difference, resolvedIds))
        .toList();
  }

  private boolean differsWithout(RowDifference difference, Set<Long> resolvedIds) {
    Predicate<HeadDigest> isKept =
        head ->
            !isDeliveredLoser(head) || !resolvedIds.contains(computeConflictId(difference, head));
    Map<Office, RowCopy> copies = new LinkedHashMap<>(difference.copies());
    copies.replaceAll(
        (office, copy) ->
            new RowCopy(copy.digests().stream().filter(isKept).toList(), copy.versionVector()));
    return !RowDifference.compareCopies(difference.key(), copies).variants().isEmpty();
  }

  private boolean isDeliveredLoser(HeadDigest head) {
    return head.role() == HeadDigest.Role.LOSER && !inTransit.contains(head.toId());
  }

  private long computeConflictId(RowDifference difference, HeadDigest loser) {
    return ConflictStore.computeConflictId(
        new RowKey(tableId, Base64.getDecoder().decode(difference.key())), loser.toId());
  }
}
