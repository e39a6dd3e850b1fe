package org.rowship.core.conflict;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.core.change.Change;
import org.rowship.core.change.ChangeKind;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.topology.TableWriters;
import org.rowship.core.version.ChangeId;

/**
 * Offices edit one row while its list of writers changes. Each learns of a list at a random time,
 * sometimes edits in spite of it, and applies the others' channels in a random interleaving.
 */
final class WriterRuleTest {
  private static final int SEED_COUNT = 500;
  private static final int OFFICE_COUNT = 4;
  private static final int STEP_COUNT = 80;
  private static final int MAX_ROUND_COUNT = 200;
  private static final RowKey KEY = new RowKey(2, new byte[0]);

  enum Fault {
    NONE,
    USES_NEWEST_LIST,
    USES_FIRST_LIST,
    CHECKS_REPLACEMENTS,
    IGNORES_STORED_RANK
  }

  @Test
  void keepsPermittedEditsAndSetsTheOthersAside() {
    assertThat(findViolatedPromises(Fault.NONE)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "USES_NEWEST_LIST, a permitted change is rejected",
    "USES_FIRST_LIST, a receiver stores a forbidden edit",
    "CHECKS_REPLACEMENTS, a permitted change is rejected",
    "IGNORES_STORED_RANK, a channel stays blocked"
  })
  void catchesPlantedFault(Fault fault, String expectedViolation) {
    assertThat(findViolatedPromises(fault)).contains(expectedViolation);
  }

  private static Set<String> findViolatedPromises(Fault fault) {
    Set<String> violations = new TreeSet<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      new Network(new Random(seed), fault, violations).runSimulation();
    }
    return violations;
  }

  private static final class Replica {
    final int id;
    final RowHeads heads = new RowHeads(List.of(), Map.of());
    final List<Change> channel = new ArrayList<>();
    final Set<ChangeId> appliedIds = new HashSet<>();
    final int[] positions = new int[OFFICE_COUNT + 1];
    int schemaVersionId;

    Replica(int id) {
      this.id = id;
    }

    @Nullable Change findWinner() {
      return heads.getHeads().isEmpty() ? null : heads.getWinner();
    }

    ChangeId getNextId() {
      return new ChangeId((long) id << ChangeId.INCARNATION_BITS, channel.size() + 1);
    }

    void applyChange(Change change) {
      heads.applyChange(change, appliedIds::contains);
      appliedIds.add(change.id());
    }

    void saveChange(Change change) {
      applyChange(change);
      channel.add(change);
    }
  }

  private static final class Network {
    private final Random random;
    private final Fault fault;
    private final Set<String> violations;
    private final List<Replica> replicas =
        IntStream.rangeClosed(1, OFFICE_COUNT).mapToObj(Replica::new).toList();
    private final List<TableWriters> lists = new ArrayList<>(List.of(TableWriters.ALL));
    private final Set<ChangeId> forbiddenIds = new HashSet<>();
    private long nowMicros;

    Network(Random random, Fault fault, Set<String> violations) {
      this.random = random;
      this.fault = fault;
      this.violations = violations;
    }

    void runSimulation() {
      for (int step = 0; step < STEP_COUNT; step++) {
        nowMicros += 1000;
        Replica replica = replicas.get(random.nextInt(OFFICE_COUNT));
        switch (random.nextInt(8)) {
          case 0 -> issueList();
          case 1 -> replica.schemaVersionId = lists.size() - 1;
          case 2, 3 -> saveEdit(replica);
          default -> tryApplyNext(replica, replicas.get(random.nextInt(OFFICE_COUNT)));
        }
      }
      replicas.forEach(replica -> replica.schemaVersionId = lists.size() - 1);
      for (int round = 0; round < MAX_ROUND_COUNT && !hasConverged(); round++) {
        replicas.forEach(replica -> replicas.forEach(origin -> tryApplyNext(replica, origin)));
      }
      checkOutcome();
    }

    private void issueList() {
      lists.add(
          new TableWriters(
              replicas.stream()
                  .filter(replica -> random.nextBoolean())
                  .map(replica -> new TableWriters.Writer(replica.id, "office-" + replica.id))
                  .toList()));
    }

    private void saveEdit(Replica replica) {
      if (!lists.get(replica.schemaVersionId).admitsOffice(replica.id)) {
        if (random.nextBoolean()) {
          return;
        }
        forbiddenIds.add(replica.getNextId());
      }
      Change base = replica.findWinner();
      long version = base == null ? 1 : base.stamp().version() + 1;
      replica.saveChange(
          new Change(
              KEY,
              replica.schemaVersionId,
              random.nextInt(4) == 0 ? null : new byte[0],
              new Stamp(replica.getNextId(), version, nowMicros, 0, 0),
              base == null ? ChangeId.NONE : base.id(),
              ChangeKind.EDIT));
    }

    private void tryApplyNext(Replica replica, Replica origin) {
      if (replica.id == origin.id || replica.positions[origin.id] == origin.channel.size()) {
        return;
      }
      Change change = origin.channel.get(replica.positions[origin.id]);
      if (change.schemaVersionId() > replica.schemaVersionId) {
        return;
      }
      Change stored = replica.findWinner();
      if (isRejected(replica, change, stored)) {
        if (!forbiddenIds.contains(change.id())) {
          violations.add("a permitted change is rejected");
        }
        Change replacement = SetAsideRule.createReplacement(change, stored, replica.getNextId());
        if (replacement != null) {
          replica.saveChange(replacement.withValues(replica.schemaVersionId, replacement.values()));
        }
        return;
      }
      replica.applyChange(change);
      replica.positions[origin.id]++;
      if (forbiddenIds.contains(change.id())
          && replica.heads.getWinner().id().equals(change.id())) {
        violations.add("a receiver stores a forbidden edit");
      }
    }

    private boolean isRejected(Replica replica, Change change, @Nullable Change stored) {
      Map<Integer, TableWriters> writersById = new HashMap<>();
      for (int id = 0; id <= replica.schemaVersionId; id++) {
        int index =
            switch (fault) {
              case USES_NEWEST_LIST -> replica.schemaVersionId;
              case USES_FIRST_LIST -> 0;
              default -> id;
            };
        writersById.put(id, lists.get(index));
      }
      Change checked =
          fault == Fault.CHECKS_REPLACEMENTS
              ? new Change(
                  KEY,
                  change.schemaVersionId(),
                  null,
                  change.stamp(),
                  change.base(),
                  ChangeKind.EDIT)
              : change;
      return !new WriterRule(writersById).findViolations(List.of(checked)).isEmpty()
          && WriterRule.wouldWin(
              change, stored == null || fault == Fault.IGNORES_STORED_RANK ? null : stored.stamp());
    }

    private boolean hasConverged() {
      int changeCount = replicas.stream().mapToInt(replica -> replica.channel.size()).sum();
      return replicas.stream().allMatch(replica -> replica.appliedIds.size() == changeCount);
    }

    private void checkOutcome() {
      if (!hasConverged()) {
        violations.add("a channel stays blocked");
        return;
      }
      Set<ChangeId> unreplacedIds = new HashSet<>(replicas.get(0).appliedIds);
      replicas.forEach(
          replica -> replica.channel.forEach(change -> unreplacedIds.remove(change.base())));
      for (Replica replica : replicas) {
        if (!Set.copyOf(replica.heads.getHeads().stream().map(Change::id).toList())
            .equals(unreplacedIds)) {
          violations.add("an edit is neither stored nor logged");
        } else if (!unreplacedIds.isEmpty()
            && forbiddenIds.contains(requireNonNull(replica.findWinner()).id())) {
          violations.add("a forbidden edit wins");
        }
      }
    }
  }
}
