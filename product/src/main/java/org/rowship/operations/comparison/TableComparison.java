package org.rowship.operations.comparison;

import static org.rowship.operations.comparison.ComparisonProtocol.BUCKETS_PER_GROUP;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rowship.core.subset.Subscription;
import org.rowship.core.topology.Office;
import org.rowship.core.verify.HeadDigest;
import org.rowship.core.verify.RowCopy;
import org.rowship.operations.comparison.ComparisonProtocol.Digests;
import org.rowship.operations.comparison.ComparisonProtocol.Indexes;
import org.rowship.operations.comparison.ComparisonProtocol.Keys;
import org.rowship.operations.comparison.ComparisonProtocol.ScanResult;
import org.rowship.operations.comparison.ComparisonProtocol.Sum;
import org.rowship.operations.comparison.ComparisonProtocol.Sums;

/**
 * Finds the differing rows of one table or key range. Keys with a change in transit are compared
 * one by one and removed from the bucket sums, so equal copies need one scan, also under live
 * traffic.
 */
public final class TableComparison {
  private static final int PAGE_KEY_COUNT = 5000;
  private static final int PAGE_GROUP_COUNT = 32;

  private final SnapshotSet snapshots;
  private final Set<String> keysInTransit = new TreeSet<>();
  private final @Nullable KeyRange range;
  private boolean isFiltered;
  private long rowCount;
  private long scanMillis;
  private long undecidedRowCount;

  /** Receives a page of differences, and returns whether to look for more. */
  @FunctionalInterface
  public interface Consumer {
    boolean accept(List<RowDifference> differences) throws IOException, InterruptedException;
  }

  /** Offices whose copies are compared with each other, and the consumer of their differences. */
  public record Group(Predicate<Office> isMember, Consumer consumer) {}

  /** A null {@code range} is the whole table. */
  public TableComparison(SnapshotSet snapshots, @Nullable KeyRange range) {
    this.snapshots = snapshots;
    this.range = range;
  }

  /** Returns the duration of the slowest office's scan. */
  public long getScanMillis() {
    return scanMillis;
  }

  public long getRowCount() {
    return rowCount;
  }

  public int getInTransitRowCount() {
    return keysInTransit.size();
  }

  /** Returns how many rows were omitted because they may or may not differ. */
  public long getUndecidedRowCount() {
    return undecidedRowCount;
  }

  /** Returns false if {@code consumer} stopped it before the last difference. */
  public boolean compareRows(int tableId, Consumer consumer)
      throws IOException, InterruptedException {
    return compareGroups(tableId, List.of(new Group(office -> true, consumer)));
  }

  /**
   * Like {@link #compareRows} for each group, but each office scans its rows only once. While a
   * consumer runs, only the offices of its group are selected.
   */
  public boolean compareGroups(int tableId, List<Group> groups)
      throws IOException, InterruptedException {
    List<GroupComparison> comparisons = new ArrayList<>();
    for (Group group : groups) {
      comparisons.add(
          snapshots.callWithOffices(group.isMember(), () -> new GroupComparison(group, tableId)));
    }
    scanTable(tableId);
    for (List<String> keys : Lists.partition(List.copyOf(keysInTransit), PAGE_KEY_COUNT)) {
      Map<Office, Digests> responses =
          snapshots.callAll(ComparisonProtocol.EXTRACT, target -> new Keys(target, keys));
      for (GroupComparison comparison : comparisons) {
        Predicate<Office> isMember = comparison.group.isMember();
        snapshots.callWithOffices(
            isMember,
            () -> comparison.compareDigests(Maps.filterKeys(responses, isMember::test), Set.of()));
      }
    }
    boolean isComplete = true;
    for (GroupComparison comparison : comparisons) {
      isComplete &=
          snapshots.callWithOffices(comparison.group.isMember(), comparison::compareBuckets);
    }
    return isComplete;
  }

  /** The state of one group. Its methods need the group's offices to be the selected ones. */
  private final class GroupComparison {
    private final Group group;
    private final ResolvedLosers resolvedLosers;
    private boolean continues = true;

    GroupComparison(Group group, int tableId) {
      this.group = group;
      resolvedLosers = new ResolvedLosers(snapshots, tableId);
    }

    /** Returns whether the consumer looks for more differences. */
    boolean compareDigests(Map<Office, Digests> responses, Set<String> comparedKeys)
        throws IOException, InterruptedException {
      List<RowDifference> remaining =
          resolvedLosers.filterDifferences(findDifferences(responses, comparedKeys));
      // Anti-entropy merges the heads of an undecided row, which is right in either case.
      List<RowDifference> decided =
          remaining.stream()
              .filter(
                  difference ->
                      snapshots.belongsToAntiEntropy() || !resolvedLosers.isUndecided(difference))
              .toList();
      undecidedRowCount += remaining.size() - decided.size();
      continues &= group.consumer().accept(decided);
      return continues;
    }

    /** Returns false if the consumer stopped it before the last difference. */
    boolean compareBuckets() throws IOException, InterruptedException {
      Map<Integer, Long> sizeByBucket = findDifferingBuckets();
      if (sizeByBucket.isEmpty()) {
        return true;
      }
      snapshots.callAll(
          ComparisonProtocol.SELECT,
          target -> new Indexes(target, List.copyOf(sizeByBucket.keySet())));
      for (List<Integer> buckets : splitIntoPages(sizeByBucket)) {
        if (!continues) {
          return false;
        }
        compareDigests(
            snapshots.callAll(ComparisonProtocol.FETCH, target -> new Indexes(target, buckets)),
            keysInTransit);
      }
      return true;
    }
  }

  private void scanTable(int tableId) throws InterruptedException {
    var inTransit = snapshots.getChangesInTransit();
    Subscription subscription = snapshots.findSubscription(tableId);
    isFiltered = subscription != null;

    for (ScanResult result :
        snapshots
            .callAll(
                ComparisonProtocol.SCAN,
                target ->
                    new ComparisonProtocol.Scan(
                        target,
                        tableId,
                        inTransit,
                        range,
                        /* detailed= */ true,
                        /* keepsNestedXml= */ true,
                        subscription))
            .values()) {
      rowCount = Math.max(rowCount, result.rowCount());
      scanMillis = Math.max(scanMillis, result.elapsedMillis());
      keysInTransit.addAll(result.keysInTransit());
    }
  }

  private Map<Integer, Long> findDifferingBuckets() throws InterruptedException {
    Map<Integer, Long> sizeByBucket = new TreeMap<>();
    for (List<Integer> groups :
        Lists.partition(List.copyOf(findDifferingSums(List.of()).keySet()), PAGE_GROUP_COUNT)) {
      findDifferingSums(groups)
          .forEach(
              (index, size) ->
                  sizeByBucket.put(
                      groups.get(index / BUCKETS_PER_GROUP) * BUCKETS_PER_GROUP
                          + index % BUCKETS_PER_GROUP,
                      size));
    }
    return sizeByBucket;
  }

  /** Returns the largest count of each sum on which the offices disagree, by its index. */
  private Map<Integer, Long> findDifferingSums(List<Integer> groups) throws InterruptedException {
    Collection<Sums> responses =
        snapshots
            .callAll(ComparisonProtocol.GET_SUMS, target -> new Indexes(target, groups))
            .values();
    Map<Integer, Long> sizes = new TreeMap<>();
    List<Sum> expected = responses.stream().findFirst().map(Sums::sums).orElse(List.of());
    for (Sums response : responses) {
      for (int index = 0; index < expected.size(); index++) {
        Sum sum = response.sums().get(index);
        if (!sum.equals(expected.get(index))) {
          sizes.merge(index, Math.max(sum.count(), expected.get(index).count()), Math::max);
        }
      }
    }
    return sizes;
  }

  private static List<List<Integer>> splitIntoPages(Map<Integer, Long> sizeByBucket) {
    List<List<Integer>> pages = new ArrayList<>();
    long pageSize = PAGE_KEY_COUNT;
    for (Map.Entry<Integer, Long> bucket : sizeByBucket.entrySet()) {
      if (pageSize >= PAGE_KEY_COUNT) {
        pages.add(new ArrayList<>());
        pageSize = 0;
      }
      pages.get(pages.size() - 1).add(bucket.getKey());
      pageSize += bucket.getValue();
    }
    return pages;
  }

  private List<RowDifference> findDifferences(
      Map<Office, Digests> responses, Set<String> comparedKeys) throws InterruptedException {
    Set<String> keys = new TreeSet<>();
    responses.values().forEach(digests -> keys.addAll(digests.byKey().keySet()));
    keys.removeIf(comparedKeys::contains);
    if (range == null) {
      return compareKeys(keys, responses);
    }
    // A range has only some of a key's heads, so a key that differs in it is compared in full.
    keys.removeIf(
        key ->
            responses.values().stream()
                    .map(digests -> Set.copyOf(digests.byKey().getOrDefault(key, List.of())))
                    .distinct()
                    .count()
                == 1);
    return keys.isEmpty()
        ? List.of()
        : compareKeys(
            keys,
            snapshots.callAll(
                ComparisonProtocol.LOOK_UP, target -> new Keys(target, List.copyOf(keys))));
  }

  private List<RowDifference> compareKeys(Set<String> keys, Map<Office, Digests> responses) {
    // Each office evicts among the rows that it holds.
    boolean hasFinalEvictions = snapshots.hasFinalEvictions() && !isFiltered;
    List<RowDifference> differences = new ArrayList<>();
    for (String key : keys) {
      Map<Office, RowCopy> copies = new LinkedHashMap<>();
      responses.forEach(
          (office, digests) ->
              copies.put(
                  office,
                  new RowCopy(
                      digests.byKey().getOrDefault(key, List.of()),
                      snapshots.getVersionVector(office))));
      if (!hasFinalEvictions
          && copies.values().stream()
              .flatMap(copy -> copy.digests().stream())
              .anyMatch(HeadDigest::wasEvicted)) {
        // A change of another row can still evict or restore this one.
        copies.replaceAll((office, copy) -> copy.withoutDetails());
      }
      RowDifference difference = RowDifference.compareCopies(key, copies);
      if (!difference.variants().isEmpty()) {
        differences.add(difference);
      }
    }
    return differences;
  }
}
