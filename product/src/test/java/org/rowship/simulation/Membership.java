package org.rowship.simulation;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.rowship.core.change.RowKey;
import org.rowship.core.subset.Subscription;
import org.rowship.core.topology.FallbackRow;
import org.rowship.core.topology.Fallbacks;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.OfficeMove;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;

/**
 * The tree as each office knows it. A move is a replicated change that the head office makes, so
 * offices learn of it at different times, and a restore can lose it. A parent's ID is below its
 * children's.
 */
final class Membership {
  static final int HEAD_ID = 1;

  private final List<Office> initialOffices = new ArrayList<>();
  private final Map<ChangeId, OfficeMove> moves = new LinkedHashMap<>();

  private Fallbacks fallbacks = Fallbacks.NONE;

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
    List<Office> offices = new ArrayList<>();
    for (Office office : initialOffices) {
      Row row = disk.rows.get(TableId.OFFICE.createKey(office.id()));
      offices.add(
          row == null ? office : office.withParent(moves.get(row.winner().id()).newParentId()));
    }
    return new Topology(offices, fallbacks);
  }

  List<OfficeMove> readMoves(Disk disk) {
    return List.copyOf(Maps.filterKeys(moves, disk.visibleIds::contains).values());
  }

  List<Integer> readMovedOfficeIds(Disk disk, VersionVector acknowledged) {
    return Maps.filterKeys(moves, id -> disk.visibleIds.contains(id) && !acknowledged.contains(id))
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
    moves.put(
        head.commitRow(key, false).id(),
        new OfficeMove(moves.size(), officeId, oldParentId, parentId));
    return true;
  }
}
