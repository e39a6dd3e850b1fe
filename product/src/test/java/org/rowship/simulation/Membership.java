package org.rowship.simulation;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.subset.Subscription;
import org.rowship.core.topology.FallbackRow;
import org.rowship.core.topology.FallbackRules;
import org.rowship.core.topology.Fallbacks;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.OfficeMove;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.VersionVector;

/**
 * The tree as each office knows it. A move is a replicated change that the head office makes, so
 * offices learn of it at different times, and a restore can lose it. A parent's ID is below its
 * children's.
 */
final class Membership {
  static final int HEAD_ID = 1;

  private final List<Office> initialOffices = new ArrayList<>();

  /** A rolled-back head office can give two moves one change ID. */
  private final Map<Stamp, OfficeMove> moves = new LinkedHashMap<>();

  private Fallbacks fallbacks = Fallbacks.NONE;

  /** Whether a further office, which is offline, runs format 3. No office then creates markers. */
  boolean hasOutdatedOffice;

  Membership(int officeCount, Random random) {
    for (int id = HEAD_ID; id <= officeCount; id++) {
      initialOffices.add(
          new Office(
              id,
              "office" + id,
              id == HEAD_ID ? Office.NONE : random.nextInt(HEAD_ID, id),
              "office" + id + ":1",
              false));
    }
  }

  /** Gives each office up to two fallbacks. Their IDs are below its own, like its parent's. */
  void assignFallbacks(Random random) {
    List<FallbackRow> rows = new ArrayList<>();
    for (int id = HEAD_ID + 1; id <= initialOffices.size(); id++) {
      rows.add(FallbackRow.ofList(id, random.ints(2, HEAD_ID, id).distinct().boxed().toList()));
    }
    fallbacks = new Fallbacks(rows);
  }

  /**
   * Keeps {@code fullCount} offices, and adds partial ones that subscribe to one or two of the
   * sites.
   */
  void addPartialOffices(int fullCount, int partialCount, Random random) {
    initialOffices.subList(fullCount, initialOffices.size()).clear();
    for (int id = fullCount + 1; id <= fullCount + partialCount; id++) {
      List<String> sites =
          random
              .ints(1 + random.nextInt(2), 0, TableId.SITE_COUNT)
              .mapToObj(String::valueOf)
              .toList();
      initialOffices.add(
          new Office(
              id, "office" + id, pickParentId(id, random), null, false, Subscription.of(sites)));
    }
  }

  /** Replaces the tree by hubs with partial depots, which get their default fallbacks. */
  void createHubTree(int hubCount, int officeCount) {
    initialOffices.subList(1, initialOffices.size()).clear();
    for (int id = HEAD_ID + 1; id <= officeCount; id++) {
      initialOffices.add(
          id <= HEAD_ID + hubCount
              ? new Office(id, "office" + id, HEAD_ID, "office" + id + ":1", false)
              : new Office(
                  id,
                  "office" + id,
                  HEAD_ID + 1 + id % hubCount,
                  null,
                  false,
                  Subscription.of(List.of(String.valueOf(id / hubCount % TableId.SITE_COUNT)))));
    }
    fallbacks =
        new Fallbacks(
            FallbackRules.findDefaultChanges(new Topology(initialOffices)).stream()
                .filter(row -> row.officeId() > HEAD_ID + hubCount)
                .toList());
  }

  int getOfficeCount() {
    return initialOffices.size();
  }

  Subscription getSubscription(int officeId) {
    return initialOffices.get(officeId - HEAD_ID).subscription();
  }

  boolean hasPartialOffices() {
    return getSubscription(getOfficeCount()).isPartial();
  }

  /** Returns a full office with a lower ID. The partial ones have the highest. */
  int pickParentId(int officeId, Random random) {
    int fullCount = (int) initialOffices.stream().filter(office -> !office.isPartial()).count();
    return random.nextInt(HEAD_ID, Math.min(officeId, fullCount + 1));
  }

  boolean hasFallbacks() {
    return !fallbacks.equals(Fallbacks.NONE);
  }

  Topology readTopology(Disk disk) {
    if (!disk.hasRows && disk.recoveredTopology != null) {
      return disk.recoveredTopology;
    }
    List<Office> offices = new ArrayList<>();
    for (Office office : initialOffices) {
      Row row = disk.rows.get(TableId.OFFICE.createKey(office.id()));
      offices.add(
          row == null ? office : office.withParent(moves.get(row.winner().stamp()).newParentId()));
    }
    return new Topology(offices, fallbacks);
  }

  List<OfficeMove> readMoves(Disk disk) {
    return List.copyOf(
        Maps.filterKeys(moves, stamp -> disk.visibleIds.contains(stamp.id())).values());
  }

  List<Integer> readMovedOfficeIds(Disk disk, VersionVector acknowledged) {
    return Maps.filterKeys(
            moves,
            stamp -> disk.visibleIds.contains(stamp.id()) && !acknowledged.contains(stamp.id()))
        .values()
        .stream()
        .map(OfficeMove::officeId)
        .distinct()
        .toList();
  }

  /** Returns false if {@code head} cannot write the office's row now. */
  boolean moveOffice(Server head, int officeId, int parentId) {
    RowKey key = TableId.OFFICE.createKey(officeId);
    if (!head.isWritable(key)) {
      return false;
    }
    int oldParentId = readTopology(head.getDisk()).getParentId(officeId);
    Change move = head.commitRow(key, false);
    moves.put(move.stamp(), new OfficeMove(moves.size(), officeId, oldParentId, parentId));
    return true;
  }
}
