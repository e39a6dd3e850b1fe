package org.rowship.core.promotion;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.rowship.core.token.LinkPeers;
import org.rowship.core.token.RecoveryReport;
import org.rowship.core.token.RecoveryScope;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Promotions;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;

/** Office 2 replaces office 1. Office 3 is the other hub, and office 4 is its depot. */
class FenceRoundsTest {
  private static final RecoveryScope SCOPE =
      new RecoveryScope(
          new Topology(
              List.of(
                  new Office(1, "head", Office.NONE, null, false),
                  new Office(2, "hub-1", 1, null, false),
                  new Office(3, "hub-2", 1, null, false),
                  new Office(4, "depot", 3, null, false))),
          List.of());
  private static final FenceReport CURRENT = createReport(1, true, VersionVector.EMPTY);

  private final FenceRounds rounds = new FenceRounds(2, Set.of(1));

  private static FenceReport createReport(
      long sessionId, boolean isResumed, VersionVector changes) {
    return new FenceReport(
        Promotions.NONE, new RecoveryReport(sessionId, isResumed, Set.of(), changes), 0, 1);
  }

  private static VersionVector createChange(int officeId) {
    return VersionVector.of(new ChangeId((long) officeId << ChangeId.INCARNATION_BITS, 5));
  }

  private FenceRounds.Progress recordRound(FenceReport hubReport) {
    return rounds.recordRound(Map.of(2, CURRENT, 3, hubReport), VersionVector.EMPTY, 0, SCOPE);
  }

  @BeforeEach
  void recordFirstRound() {
    assertThat(recordRound(CURRENT).isComplete()).isFalse();
  }

  @Test
  void restartedOfficeNeedsAnotherRound() {
    FenceReport restarted = createReport(2, true, VersionVector.EMPTY);

    assertThat(recordRound(restarted).isComplete()).isFalse();
    assertThat(recordRound(restarted).isComplete()).isTrue();
  }

  @Test
  void oldDiskNeedsTheAnswersOfItsNeighbors() {
    FenceReport restored = createReport(1, false, VersionVector.EMPTY);

    assertThat(recordRound(restored))
        .isEqualTo(new FenceRounds.Progress(List.of(), List.of(), false));
    assertThat(recordRound(restored).silentIds()).containsExactly(4);
  }

  @Test
  void linkToAnEarlierSessionMustCloseFirst() {
    FenceReport linked =
        new FenceReport(
            Promotions.NONE,
            new RecoveryReport(
                1, true, Set.of(), VersionVector.EMPTY, new LinkPeers(Set.of(3), Set.of(3))),
            0,
            1);
    FenceReport restored =
        new FenceReport(
            Promotions.NONE,
            new RecoveryReport(
                1, false, Set.of(), VersionVector.EMPTY, new LinkPeers(Set.of(), Set.of())),
            0,
            1);
    Map<Integer, FenceReport> reports = new HashMap<>(Map.of(2, linked, 3, restored, 4, CURRENT));
    rounds.recordRound(reports, VersionVector.EMPTY, 0, SCOPE);

    assertThat(rounds.recordRound(reports, VersionVector.EMPTY, 0, SCOPE).isComplete()).isFalse();
    reports.put(2, CURRENT);
    assertThat(rounds.recordRound(reports, VersionVector.EMPTY, 0, SCOPE).isComplete()).isTrue();
  }

  @Test
  void waitsForTheOldHeadOfficesChangesAndForNoDepotsBacklog() {
    assertThat(recordRound(createReport(1, true, createChange(1))).aheadIds()).containsExactly(3);
    assertThat(recordRound(createReport(1, true, createChange(4))).isComplete()).isTrue();
  }
}
