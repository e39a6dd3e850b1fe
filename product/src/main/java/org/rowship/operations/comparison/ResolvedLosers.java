package org.rowship.operations.comparison;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.primitives.Longs;
import java.sql.SQLException;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.rowship.core.change.RowKey;
import org.rowship.core.topology.Office;
import org.rowship.core.verify.HeadDigest;
import org.rowship.core.verify.RowCopy;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.operations.comparison.ComparisonProtocol.ConflictIds;
import org.rowship.platform.database.Sql;
import org.rowship.storage.store.ConflictStore;

/**
 * Retention can delete a loser while it or its resolution is still in transit. That office then no
 * longer knows the key, so the comparison asks it for the resolutions of the losers that the others
 * have, and of their possible successors.
 */
final class ResolvedLosers {
  /** Limits the pairs of a key and a change in transit that one comparison of a table looks up. */
  private static final int MAX_CANDIDATE_COUNT = 100_000;

  /** On a slow link, a larger request would delay the renewal of the snapshot's lease. */
  private static final int MAX_REQUEST_ID_COUNT = 2000;

  private final SnapshotSet snapshots;
  private final int tableId;
  private final VersionVector inTransit;
  private final Set<String> undecidedKeys = new HashSet<>();
  private long remainingCandidateCount = MAX_CANDIDATE_COUNT;

  /** A change in transit that may be a loser of {@code key}. */
  private record Candidate(String key, ChangeId id) {}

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
   * resolved, and that no such loser in transit explains.
   */
  List<RowDifference> filterDifferences(List<RowDifference> differences)
      throws InterruptedException {
    Set<Long> ids = listLoserIds(differences);
    if (ids.isEmpty() || inTransit.isEmpty()) {
      return differences;
    }
    Set<Long> resolvedIds = findResolvedIds(ids);
    List<RowDifference> remaining =
        differences.stream()
            .filter(difference -> differsWithout(difference, resolvedIds, List.of()))
            .toList();
    ListMultimap<String, ChangeId> losersInTransit = findLosersInTransit(remaining);
    return remaining.stream()
        .filter(
            difference ->
                differsWithout(difference, resolvedIds, losersInTransit.get(difference.key())))
        .toList();
  }

  /**
   * Returns whether only the losers of a filtered {@code difference} differ, and too many changes
   * are in transit to tell whether one of them explains that.
   */
  boolean isUndecided(RowDifference difference) {
    return undecidedKeys.contains(difference.key());
  }

  private Set<Long> listLoserIds(List<RowDifference> differences) {
    Set<Long> ids = new HashSet<>();
    for (RowDifference difference : differences) {
      difference.copies().values().stream()
          .flatMap(copy -> copy.digests().stream())
          .filter(this::isDeliveredLoser)
          .forEach(loser -> ids.add(computeConflictId(difference.key(), loser.toId())));
    }
    return ids;
  }

  /**
   * Returns the resolved losers in transit of the keys whose losers differ. A conflict ID is a hash
   * of the key and the change ID, so it tries each change in transit with each key.
   */
  private ListMultimap<String, ChangeId> findLosersInTransit(List<RowDifference> differences)
      throws InterruptedException {
    Map<Long, Candidate> candidates = new HashMap<>();
    long changeCount = inTransit.getCount();
    for (RowDifference difference : Iterables.filter(differences, this::hasDifferentLosers)) {
      if (changeCount > remainingCandidateCount) {
        if (!differsWithout(difference, listLoserIds(List.of(difference)), List.of())) {
          undecidedKeys.add(difference.key());
        }
      } else {
        remainingCandidateCount -= changeCount;
        inTransit.forEach(
            (origin, counters) ->
                counters
                    .streamCounters()
                    .mapToObj(counter -> new ChangeId(origin, counter))
                    .forEach(
                        id ->
                            candidates.put(
                                computeConflictId(difference.key(), id),
                                new Candidate(difference.key(), id))));
      }
    }
    ListMultimap<String, ChangeId> losers = ArrayListMultimap.create();
    if (!candidates.isEmpty()) {
      for (long conflictId : findResolvedIds(candidates.keySet())) {
        Candidate loser = requireNonNull(candidates.get(conflictId));
        losers.put(loser.key(), loser.id());
      }
    }
    return losers;
  }

  private boolean hasDifferentLosers(RowDifference difference) {
    return difference.copies().values().stream()
            .map(copy -> copy.getHeads().stream().filter(this::isDeliveredLoser).toList())
            .distinct()
            .count()
        > 1;
  }

  private Set<Long> findResolvedIds(Set<Long> ids) throws InterruptedException {
    Set<Long> resolvedIds = new HashSet<>();
    for (List<Long> part : Iterables.partition(ids, MAX_REQUEST_ID_COUNT)) {
      snapshots
          .callAll(ComparisonProtocol.FIND_RESOLVED, target -> new ConflictIds(target, part))
          .values()
          .forEach(response -> resolvedIds.addAll(response.ids()));
    }
    return resolvedIds;
  }

  /** Each of {@code losersInTransit} counts as a missing base of the offices that lack it. */
  private boolean differsWithout(
      RowDifference difference, Set<Long> resolvedIds, List<ChangeId> losersInTransit) {
    Predicate<HeadDigest> isKept =
        head ->
            !isDeliveredLoser(head)
                || !resolvedIds.contains(computeConflictId(difference.key(), head.toId()));
    Map<Office, RowCopy> copies = new LinkedHashMap<>(difference.copies());
    copies.replaceAll(
        (office, copy) -> {
          Stream<HeadDigest> missingBases =
              losersInTransit.stream()
                  .filter(id -> !copy.versionVector().contains(id))
                  .map(
                      id ->
                          new HeadDigest(
                              id.origin(), id.counter(), 0, HeadDigest.Role.MISSING_BASE, null));
          return new RowCopy(
              Stream.concat(copy.digests().stream().filter(isKept), missingBases).toList(),
              copy.versionVector());
        });
    return !RowDifference.compareCopies(difference.key(), copies).variants().isEmpty();
  }

  private boolean isDeliveredLoser(HeadDigest head) {
    return head.role() == HeadDigest.Role.LOSER && !inTransit.contains(head.toId());
  }

  private long computeConflictId(String key, ChangeId loserId) {
    return ConflictStore.computeConflictId(
        new RowKey(tableId, Base64.getDecoder().decode(key)), loserId);
  }
}
