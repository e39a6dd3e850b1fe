package org.rowship.core.token;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.rowship.core.topology.FallbackRow;
import org.rowship.core.topology.Fallbacks;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.OfficeMove;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.VersionVector;

/** The hubs 2, 3 and 4 are below the head office 1. The depots 5 and 6 were below hub 2. */
class RecoveryScopeTest {
  private static final RecoveryReport SUSPENDED = createReport(1, false);
  private static final RecoveryReport RESUMED = createReport(1, true);
  private static final OfficeMove FIRST_MOVE = new OfficeMove(10, 5, 2, 3);
  private static final OfficeMove SECOND_MOVE = new OfficeMove(11, 6, 2, 4);
  private static final FallbackRow FIRST_ROW = new FallbackRow(20, 1, 5, List.of(4), true, false);
  private static final FallbackRow SECOND_ROW = new FallbackRow(21, 2, 5, List.of(2), true, false);

  private final RecoveryScope scope =
      new RecoveryScope(createTopology(false), List.of(FIRST_MOVE, SECOND_MOVE));

  @Test
  void includesTheHeadOfficeAndFormerNeighborsUntilTheMoveIsSettled() {
    assertThat(scope.findRequiredIds(5, Map.of(5, SUSPENDED, 2, RESUMED))).containsExactly(1, 2, 3);
    assertThat(scope.findRequiredIds(2, Map.of(2, SUSPENDED))).containsExactly(1, 5, 6);
    assertThat(scope.findRequiredIds(5, Map.of(5, createReport(1, false, 10L))))
        .containsExactly(1, 3);
  }

  @Test
  void followsTheLinksOfSuspendedOffices() {
    assertThat(scope.findRequiredIds(5, Map.of(5, SUSPENDED, 2, SUSPENDED)))
        .containsExactly(1, 2, 3, 6);
    assertThat(scope.findRequiredIds(5, Map.of(5, SUSPENDED, 1, SUSPENDED)))
        .containsExactly(1, 2, 3, 4);
  }

  @Test
  void offlineDepotBehindAFencedHubDelaysNoOtherOfficesTokens() {
    RecoveryReport fenced = new RecoveryReport(1, false, Set.of(), VersionVector.EMPTY, null, true);
    Map<Integer, RecoveryReport> reports =
        new HashMap<>(Map.of(1, SUSPENDED, 2, RESUMED, 3, fenced, 4, RESUMED));
    assertThat(scope.getProgress(1, reports, VersionVector.EMPTY))
        .isEqualTo(new RecoveryProgress(List.of(), false));
    reports.putAll(Map.of(1, fenced, 6, SUSPENDED));
    assertThat(scope.getProgress(6, reports, VersionVector.EMPTY).pendingIds()).isEmpty();
    reports.putAll(Map.of(1, SUSPENDED, 3, SUSPENDED));
    assertThat(scope.getProgress(1, reports, VersionVector.EMPTY).pendingIds()).containsExactly(5);
  }

  @Test
  void searchesOwnChangesOnlyBehindSuspendedOffices() {
    RecoveryReport settled = createReport(1, false, 10L, 11L);
    assertThat(findUnansweredIds(Map.of(5, settled))).containsExactly(3);
    assertThat(findUnansweredIds(Map.of(5, settled, 3, RESUMED))).isEmpty();
    assertThat(findUnansweredIds(Map.of(5, settled, 3, settled))).containsExactly(1);
    assertThat(findUnansweredIds(Map.of(5, SUSPENDED, 3, RESUMED))).containsExactly(2);
  }

  private Set<Integer> findUnansweredIds(Map<Integer, RecoveryReport> reports) {
    return scope.collectOwnChanges(5, reports, VersionVector.EMPTY).unansweredIds();
  }

  @Test
  void replacesARetiredOfficeByItsFormerNeighbors() {
    RecoveryScope retired =
        new RecoveryScope(
            createTopology(true),
            List.of(FIRST_MOVE, SECOND_MOVE, new OfficeMove(12, 2, 1, Office.NONE)));
    assertThat(retired.findRequiredIds(5, Map.of(5, SUSPENDED))).containsExactly(1, 3, 6);
    assertThat(retired.findRequiredIds(1, Map.of(1, SUSPENDED))).containsExactly(3, 4, 5, 6);
    assertThat(retired.findRequiredIds(1, Map.of(1, createReport(1, false, 10L, 11L, 12L))))
        .containsExactly(3, 4);
  }

  @Test
  void includesTheParentOfAMoveThatLostAConflict() {
    RecoveryScope forked =
        new RecoveryScope(createTopology(false), List.of(new OfficeMove(9, 5, 2, 4), FIRST_MOVE));
    assertThat(forked.findRequiredIds(5, Map.of(5, createReport(1, false, 9L))))
        .containsExactly(1, 2, 3, 4);
  }

  @Test
  void followsPairsOfFallbacksInBothDirections() {
    RecoveryScope withFallbacks = createScope(false, List.of(), FIRST_ROW);
    assertThat(withFallbacks.findRequiredIds(5, Map.of(5, SUSPENDED))).containsExactly(1, 3, 4);
    assertThat(withFallbacks.findRequiredIds(4, Map.of(4, SUSPENDED))).containsExactly(1, 5, 6);
    assertThat(withFallbacks.findRequiredIds(6, Map.of(6, SUSPENDED, 4, SUSPENDED)))
        .containsExactly(1, 4, 5);
  }

  @Test
  void includesAFormerFallbackUntilItsRowIsSettled() {
    RecoveryScope changed = createScope(false, List.of(), FIRST_ROW, SECOND_ROW);
    assertThat(changed.findRequiredIds(5, Map.of(5, SUSPENDED))).containsExactly(1, 2, 3, 4);
    assertThat(changed.findRequiredIds(5, Map.of(5, createReport(1, false, 20L))))
        .containsExactly(1, 2, 3);
    assertThat(changed.findRequiredIds(4, Map.of(4, createReport(1, false, 20L))))
        .containsExactly(1, 6);
  }

  @Test
  void replacesARetiredFallbackByItsLinksUntilTheRetirementIsSettled() {
    RecoveryScope retired =
        createScope(
            true,
            List.of(new OfficeMove(12, 2, 1, Office.NONE)),
            SECOND_ROW,
            new FallbackRow(22, 1, 6, List.of(2), false, false));
    assertThat(retired.findRequiredIds(5, Map.of(5, SUSPENDED))).containsExactly(1, 3, 6);
    assertThat(retired.findRequiredIds(5, Map.of(5, createReport(1, false, 12L))))
        .containsExactly(1, 3);
  }

  private static RecoveryScope createScope(
      boolean isFirstHubRetired, List<OfficeMove> moves, FallbackRow... rows) {
    return new RecoveryScope(
        createTopology(isFirstHubRetired).withFallbacks(new Fallbacks(List.of(rows))), moves);
  }

  @Test
  void reportCountsOnlyOnceItsLinksToSuspendedOfficesAreNewOrClosed() {
    RecoveryReport linked = createReportWithLinks(Set.of(5), Set.of(5));
    RecoveryReport unlinked = createReportWithLinks(Set.of(), Set.of());

    assertThat(collectReports(unlinked, linked)).containsOnlyKeys(5);
    assertThat(collectReports(unlinked, unlinked)).containsOnlyKeys(3, 5);
    assertThat(collectReports(createReportWithLinks(Set.of(3), Set.of(3)), linked))
        .containsOnlyKeys(3, 5);
    assertThat(collectReports(createReportWithLinks(Set.of(3), Set.of(3)), unlinked))
        .as("the suspended office has a link to an earlier session itself")
        .containsOnlyKeys(5);
  }

  /** Office 5 asks office 3 twice, because the first answer only names a new session. */
  private static Map<Integer, RecoveryReport> collectReports(
      RecoveryReport own, RecoveryReport answer) {
    RecoveryReports reports = new RecoveryReports();
    reports.recordAnswer(3, reports.createRequest(5, own), answer);
    reports.recordAnswer(3, reports.createRequest(5, own), answer);
    return reports.getReportsWith(5, own);
  }

  private static RecoveryReport createReportWithLinks(
      Set<Integer> openIds, Set<Integer> handshakeIds) {
    return new RecoveryReport(
        1, false, Set.of(), VersionVector.EMPTY, new LinkPeers(openIds, handshakeIds));
  }

  @Test
  void newSessionInvalidatesAllEarlierRequests() {
    RecoveryReports reports = new RecoveryReports();
    for (int officeId : List.of(1, 2, 1, 2)) {
      reports.recordReport(officeId, reports.getGeneration(), RESUMED);
    }
    assertThat(reports.getReports()).containsOnlyKeys(1, 2);
    int oldGeneration = reports.getGeneration();
    reports.recordReport(2, oldGeneration, createReport(2, false));
    reports.recordReport(1, oldGeneration, RESUMED);
    assertThat(reports.getReports()).isEmpty();
  }

  private static RecoveryReport createReport(
      long sessionId, boolean isResumed, Long... settledMoveIds) {
    return new RecoveryReport(sessionId, isResumed, Set.of(settledMoveIds), VersionVector.EMPTY);
  }

  private static Topology createTopology(boolean isFirstHubRetired) {
    return new Topology(
        List.of(
            new Office(1, "head", Office.NONE, null, false),
            new Office(2, "hub-1", 1, null, isFirstHubRetired),
            new Office(3, "hub-2", 1, null, false),
            new Office(4, "hub-3", 1, null, false),
            new Office(5, "depot-1", 3, null, false),
            new Office(6, "depot-2", 4, null, false)));
  }
}
