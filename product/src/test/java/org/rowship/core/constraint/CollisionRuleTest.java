package org.rowship.core.constraint;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.conflict.RowHeads;
import org.rowship.core.version.ChangeId;

/**
 * Offices edit their own copies and receive each other's changes in seeded random orders. A row has
 * two unique values and an interval, so collisions are not transitive.
 */
class CollisionRuleTest {
  private static final int SEED_COUNT = 2000;
  private static final int OFFICE_COUNT = 4;
  private static final int KEY_COUNT = 8;

  private enum Reinstatement {
    NEVER,
    ONE_PASS,
    UNTIL_UNCHANGED
  }

  @Test
  void everyArrivalOrderReachesTheGreedyResult() {
    assertThat(findFailingSeeds(Reinstatement.UNTIL_UNCHANGED)).isEmpty();
  }

  @Test
  void checkerFailsWithoutReinstatement() {
    assertThat(findFailingSeeds(Reinstatement.NEVER)).isNotEmpty();
  }

  @Test
  void checkerFailsWithoutRepeatingTheReinstatement() {
    assertThat(findFailingSeeds(Reinstatement.ONE_PASS)).isNotEmpty();
  }

  private static List<Integer> findFailingSeeds(Reinstatement reinstatement) {
    return IntStream.range(0, SEED_COUNT)
        .filter(seed -> !isConvergent(new Random(seed), reinstatement))
        .boxed()
        .toList();
  }

  private static boolean isConvergent(Random random, Reinstatement reinstatement) {
    List<SimulatedOffice> offices =
        IntStream.range(0, OFFICE_COUNT).mapToObj(index -> new SimulatedOffice()).toList();
    List<Change> history = new ArrayList<>();
    for (int step = 0; step < 150; step++) {
      int index = random.nextInt(OFFICE_COUNT);
      SimulatedOffice office = offices.get(index);
      switch (random.nextInt(4)) {
        case 0, 1 -> office.tryEdit(random, new ChangeId(index + 1, step + 1), history);
        case 2 ->
            history.stream()
                .filter(change -> random.nextInt(8) == 0)
                .forEach(office::receiveChange);
        default -> office.reinstateRows(random, reinstatement);
      }
    }
    for (SimulatedOffice office : offices) {
      Collections.shuffle(history, random);
      history.forEach(office::receiveChange);
      office.reinstateRows(random, reinstatement);
    }
    Set<ChangeId> expected = computeGreedyResult(history);
    return offices.stream().allMatch(office -> expected.equals(getIds(office.table.values())));
  }

  /** The definition, computed from the whole history. */
  private static Set<ChangeId> computeGreedyResult(List<Change> history) {
    Map<RowKey, Change> winners = new HashMap<>();
    history.forEach(
        change ->
            winners.merge(
                change.key(),
                change,
                (first, second) -> first.stamp().compareTo(second.stamp()) > 0 ? first : second));
    List<Change> kept = new ArrayList<>();
    for (Change winner :
        winners.values().stream()
            .sorted((first, second) -> second.stamp().compareTo(first.stamp()))
            .toList()) {
      if (!winner.isDelete() && kept.stream().noneMatch(row -> areColliding(row, winner))) {
        kept.add(winner);
      }
    }
    return getIds(kept);
  }

  private static Set<ChangeId> getIds(Collection<Change> changes) {
    return changes.stream().map(Change::id).collect(Collectors.toSet());
  }

  private static boolean areColliding(Change first, Change second) {
    byte[] left = first.values();
    byte[] right = second.values();
    return !first.key().equals(second.key())
        && (left[0] == right[0] || left[1] == right[1] || Math.abs(left[2] - right[2]) < 3);
  }

  private static final class SimulatedOffice implements CollisionRule.Rows<RuntimeException> {
    final Map<RowKey, Change> table = new HashMap<>();
    final Map<RowKey, Change> evicted = new HashMap<>();
    final Map<RowKey, RowHeads> heads = new HashMap<>();
    final Set<ChangeId> knownIds = new HashSet<>();

    /** Like PostgreSQL, it refuses an edit that collides with a row in the table. */
    void tryEdit(Random random, ChangeId id, List<Change> history) {
      RowKey key = new RowKey(1, new byte[] {(byte) random.nextInt(KEY_COUNT)});
      Change base = heads.containsKey(key) ? heads.get(key).getWinner() : null;
      byte[] values =
          table.containsKey(key) && random.nextInt(4) == 0
              ? null
              : new byte[] {
                (byte) random.nextInt(8), (byte) random.nextInt(8), (byte) random.nextInt(30)
              };
      Stamp stamp =
          new Stamp(id, base == null ? 1 : base.stamp().version() + 1, random.nextInt(100), 0, 0);
      Change change = new Change(key, 1, values, stamp, base == null ? ChangeId.NONE : base.id());
      if (values == null || findColliders(change).isEmpty()) {
        history.add(change);
        receiveChange(change);
      }
    }

    void receiveChange(Change change) {
      if (knownIds.contains(change.id())) {
        return;
      }
      RowHeads row = heads.computeIfAbsent(change.key(), key -> new RowHeads(List.of(), Map.of()));
      row.applyChange(change, knownIds::contains);
      knownIds.add(change.id());
      if (row.getWinner().id().equals(change.id())) {
        table.remove(change.key());
        evicted.remove(change.key());
        if (!change.isDelete()) {
          (CollisionRule.tryAdmit(this, change) ? table : evicted).put(change.key(), change);
        }
      }
    }

    /** The agent reads the evicted rows in pages, which are not in rank order. */
    void reinstateRows(Random random, Reinstatement reinstatement) {
      boolean needsPass = reinstatement != Reinstatement.NEVER;
      while (needsPass) {
        List<Change> rows = new ArrayList<>(evicted.values());
        Collections.shuffle(rows, random);
        needsPass = false;
        for (List<Change> page : Lists.partition(rows, 2)) {
          needsPass |=
              CollisionRule.reinstateRows(this, page)
                  && reinstatement == Reinstatement.UNTIL_UNCHANGED;
        }
      }
    }

    @Override
    public List<Change> findColliders(Change row) {
      return table.values().stream().filter(other -> areColliding(row, other)).toList();
    }

    @Override
    public void evictRow(Change row) {
      evicted.put(row.key(), table.remove(row.key()));
    }

    @Override
    public void reinstateRow(Change row) {
      table.put(row.key(), evicted.remove(row.key()));
    }
  }
}
