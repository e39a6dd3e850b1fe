package org.rowship.core.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.version.ChangeId;

/** Compares the incremental rule with the definition of heads, on random histories of one row. */
class RowHeadsTest {
  private static final RowKey KEY = new RowKey(1, new byte[0]);
  private final Random random = new Random(1);

  @Test
  void headsDoNotDependOnTheOrderOfArrival() {
    for (int round = 0; round < 3000; round++) {
      List<Change> received = pickSubset(createHistory(3));
      assertMatchesDefinition(applyAll(received), received);
    }
  }

  @Test
  void mergedSnapshotHasTheHeadsOfTheUnion() {
    for (int round = 0; round < 3000; round++) {
      List<Change> history = createHistory(3);
      List<Change> local = pickSubset(history);
      List<Change> remote = pickSubset(history);
      RowHeads heads = applyAll(local);
      heads.mergeSnapshot(applyAll(remote), toIds(remote)::contains, toIds(local)::contains);
      assertMatchesDefinition(
          heads, Stream.concat(local.stream(), remote.stream()).distinct().toList());
    }
  }

  @Test
  void omittedRowHasTheHeadsOfTheUnion() {
    for (int round = 0; round < 20_000; round++) {
      List<Change> history = createHistory(6);
      Change end = history.get(random.nextInt(history.size()));
      List<Change> chain = new ArrayList<>(List.of(end));
      for (Change link = end; link.base().counter() > 0; chain.add(link)) {
        link = history.get((int) link.base().counter() - 1);
      }
      List<Change> local =
          Stream.concat(pickSubset(history).stream(), Stream.of(end)).distinct().toList();
      RowHeads heads = applyAll(local);
      heads.mergeOmittedSnapshot(toIds(chain)::contains);
      assertMatchesDefinition(
          heads, Stream.concat(local.stream(), chain.stream()).distinct().toList());
    }
  }

  @Test
  void winnerHasTheHighestEpochThenVersionThenTimeThenId() {
    List<Stamp> ascending =
        List.of(
            new Stamp(new ChangeId(8, 9), 1, 5, 0, 0),
            new Stamp(new ChangeId(9, 1), 1, 5, 0, 0),
            new Stamp(new ChangeId(3, 1), 1, 6, 0, 0),
            new Stamp(new ChangeId(2, 1), 2, 0, 0, 0),
            new Stamp(new ChangeId(1, 1), 1, 0, 0, 1));
    RowHeads heads = new RowHeads(List.of(), Map.of());
    for (Stamp stamp : ascending) {
      heads.applyChange(new Change(KEY, 1, null, stamp, ChangeId.NONE), id -> false);
      assertThat(heads.getWinner().stamp()).isEqualTo(stamp);
    }
  }

  @Test
  void destroyedBaseHidesOnlyLosersThatMayBeItsAncestors() {
    Change ancestor = createChange(1, 0, 1);
    Change sibling = createChange(3, 0, 1);
    Change laterLoser = createChange(5, 4, 4);
    // Change 2 follows change 1 and never arrives.
    RowHeads heads =
        applyAll(
            List.of(
                ancestor,
                sibling,
                createChange(7, 3, 2),
                createChange(4, 2, 3),
                laterLoser,
                createChange(6, 4, 4)));
    Map<Long, LoserAction> actions = new HashMap<>();
    LoserAction.computeActions(
        List.of(), heads, (action, loser) -> actions.put(loser.id().counter(), action));
    assertThat(actions)
        .isEqualTo(
            Map.of(
                1L, LoserAction.INSERT_UNREPORTED,
                7L, LoserAction.INSERT_REPORTED,
                5L, LoserAction.INSERT_REPORTED));
  }

  private static Change createChange(long counter, long baseCounter, long version) {
    Stamp stamp = new Stamp(new ChangeId(1, counter), version, 0, 0, 0);
    return new Change(
        KEY, 1, null, stamp, baseCounter == 0 ? ChangeId.NONE : new ChangeId(1, baseCounter));
  }

  /** Change n has the counter n. About one in {@code forkInterval} does not follow the last one. */
  private List<Change> createHistory(int forkInterval) {
    List<Change> history = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      int baseIndex = random.nextInt(forkInterval) == 0 ? random.nextInt(index + 1) - 1 : index - 1;
      Change base = baseIndex < 0 ? null : history.get(baseIndex);
      Stamp stamp =
          new Stamp(
              new ChangeId(1, index + 1),
              base == null ? 1 : base.stamp().version() + 1,
              random.nextInt(3),
              0,
              0);
      history.add(new Change(KEY, 1, null, stamp, base == null ? ChangeId.NONE : base.id()));
    }
    return history;
  }

  private List<Change> pickSubset(List<Change> history) {
    List<Change> shuffled = new ArrayList<>(history);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, 1 + random.nextInt(history.size()));
  }

  /** Splits the changes into apply transactions at random. */
  private RowHeads applyAll(List<Change> changes) {
    RowHeads heads = new RowHeads(List.of(), Map.of());
    Set<ChangeId> known = Set.of();
    for (int index = 0; index < changes.size(); index++) {
      if (random.nextBoolean()) {
        heads = new RowHeads(heads.getHeads(), heads.getMissingBases());
        known = toIds(changes.subList(0, index));
      }
      heads.applyChange(changes.get(index), known::contains);
    }
    return heads;
  }

  private static void assertMatchesDefinition(RowHeads actual, List<Change> received) {
    Set<ChangeId> bases = received.stream().map(Change::base).collect(Collectors.toSet());
    assertThat(actual.getHeads().stream().map(Change::id).sorted().toList())
        .as(
            "heads of %s",
            received.stream()
                .map(change -> change.base().counter() + ">" + change.id().counter())
                .toList())
        .isEqualTo(toIds(received).stream().filter(id -> !bases.contains(id)).sorted().toList());
    bases.remove(ChangeId.NONE);
    bases.removeAll(toIds(received));
    assertThat(actual.getMissingBases().keySet()).isEqualTo(bases);
  }

  private static Set<ChangeId> toIds(List<Change> changes) {
    return changes.stream().map(Change::id).collect(Collectors.toSet());
  }
}
