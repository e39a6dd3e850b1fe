package org.rowship.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.core.token.ContinuityProof;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.CounterBlocks;
import org.rowship.core.version.VersionVector;

/**
 * A depot's changes reach its hub without an acknowledgement, and the depot then moves to the head
 * office. No change ID is reused, so the hub must prove them by the depot's marker alone.
 */
final class MarkerScenarioTest {
  private static final int HEAD_ID = Membership.HEAD_ID;
  private static final int HUB_ID = 2;
  private static final int DEPOT_ID = 3;

  private final Random random = new Random(0);
  private final Environment environment =
      new Environment(
          random,
          new FakeTicker(0, 1),
          new History(EnumSet.of(Promise.NO_FALSE_CONFLICT)),
          new Membership(3, random),
          new Trace(),
          /* hasThinLinks= */ false,
          null);
  private final Network network = new Network(environment);
  private int rowCount;

  @AfterEach
  void closeLinks() {
    network.getAgents().forEach(agent -> network.closeLinks(agent.getOfficeId()));
  }

  @Test
  void provesManySegments() throws Exception {
    startOffices(0);
    sendUnacknowledgedRows(600, 1);
    assertNoDisputeAfterMove();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void provesBothCounterRanges(int laterSegmentCount) throws Exception {
    startOffices(CounterBlocks.FIRST_COUNTER - 3);
    sendUnacknowledgedRows(1, 4);
    sendUnacknowledgedRows(laterSegmentCount, 1);
    assertNoDisputeAfterMove();
  }

  @Test
  void provesChangesThatACrashHasJoinedToLaterOnes() throws Exception {
    startOffices(0);
    commitRows(3);
    Disk crashed = getDepot().server.database.durable.copy();
    getDepot().capture.captureTransactions(2);
    sendLoggedSegments();
    network.startIncarnation(DEPOT_ID, crashed, new ContinuityProof());
    assertNoDisputeAfterMove();
  }

  @Test
  void provesChangesAfterALongLogThatARestoredNeighborHadAcknowledged() throws Exception {
    startOffices(0);
    Disk backup = network.getAgent(HUB_ID).server.database.durable.copy();
    for (int index = 0; index < 4200; index++) {
      commitRows(1);
      getDepot().captureCommitted().get();
      getDepot().flushLog();
    }
    runRounds();
    sendUnacknowledgedRows(1, 1);
    Disk hubDisk = network.getAgent(HUB_ID).server.getDisk().copy();

    // The handshake with the restored hub resets the depot's mark, and the link then breaks.
    network.startIncarnation(HUB_ID, backup, new ContinuityProof());
    getDepot().retention.storeMarks();
    network.startAgent(getDepot().server, new ContinuityProof());
    network.updateLinks(getDepot());
    runLinkSession(HUB_ID);
    runLinkSession(DEPOT_ID);
    network.startIncarnation(HUB_ID, hubDisk, new ContinuityProof());
    assertNoDisputeAfterMove();
  }

  /** A hello states unproven IDs as two bounds among its samples. The second is exclusive. */
  @Test
  void unprovenChangeOfAHelloDoesNotContradictTheNextOne() throws Exception {
    startOffices(0);
    sendUnacknowledgedRows(2, 1);
    VersionVector unproven = VersionVector.of(new ChangeId(getDepot().getOrigin(), 1));
    network.getAgent(HUB_ID).historyStore.insertRequest(HEAD_ID, unproven, false);
    assertNoDisputeAfterMove();
    assertThat(network.getAgent(HEAD_ID).historyStore.collectIds(ComparisonRequest::unproven))
        .isEqualTo(unproven);
  }

  private void startOffices(long lastDepotCounter) throws Exception {
    Disk disk = new Disk();
    disk.hasRows = true;
    disk.applied = VersionVector.of(new ChangeId((long) HEAD_ID << ChangeId.INCARNATION_BITS, 1));
    disk.logStart = disk.applied;
    network.startIncarnation(HEAD_ID, disk, new ContinuityProof());
    network.startIncarnation(HUB_ID, disk, new ContinuityProof());
    disk.lastCounter = lastDepotCounter;
    network.startIncarnation(DEPOT_ID, disk, new ContinuityProof());
    moveDepot(HUB_ID);
    runRounds();
    network.setOffline(HUB_ID, true);
  }

  private void moveDepot(int parentId) {
    Agent head = network.getAgent(HEAD_ID);
    assertThat(environment.membership().moveOffice(head.server, DEPOT_ID, parentId)).isTrue();
    head.server.publishCommit();
  }

  private void commitRows(int count) {
    for (int index = 0; index < count; index++) {
      getDepot().server.commitRow(TableId.SHIPMENT.createKey(rowCount++), false);
      getDepot().server.publishCommit();
    }
  }

  private void sendUnacknowledgedRows(int segmentCount, int segmentRowCount) throws Exception {
    for (int index = 0; index < segmentCount; index++) {
      commitRows(segmentRowCount);
      getDepot().capture.captureTransactions(segmentRowCount);
      sendLoggedSegments();
    }
  }

  /** The hub does not flush its log, so the depot's mark stays where it is. */
  private void sendLoggedSegments() throws Exception {
    getDepot().commitLog();
    runLinkSession(DEPOT_ID);
    runLinkSession(HUB_ID);
    network.getAgent(HUB_ID).commitLog();
    assertThat(network.getAgent(HUB_ID).getLoggedVersionVector().filterOffice(DEPOT_ID))
        .isEqualTo(getDepot().getLoggedVersionVector().filterOffice(DEPOT_ID));
  }

  private void runLinkSession(int officeId) throws Exception {
    network.getAgent(officeId).commitLog();
    for (LinkEnd end : network.getLinkEnds(officeId)) {
      end.runSession(Integer.MAX_VALUE);
    }
  }

  private void assertNoDisputeAfterMove() throws Exception {
    network.closeLinks(HUB_ID);
    moveDepot(HEAD_ID);
    getDepot().setParentId(HEAD_ID);
    runRounds();
    network.setOffline(HUB_ID, false);
    runRounds();
    assertThat(environment.trace().events).doesNotContain(Trace.Event.CHANGES_DISPUTED);
    for (int officeId : List.of(HEAD_ID, HUB_ID)) {
      assertThat(network.getAgent(officeId).getAppliedVersionVector())
          .isEqualTo(getDepot().getAppliedVersionVector());
    }
  }

  private void runRounds() throws Exception {
    for (int round = 0; round < 60; round++) {
      environment.ticker().advanceMillis(500);
      for (Agent agent : network.getAgents()) {
        network.updateLinks(agent);
        agent.captureCommitted().get();
        agent.startBatches();
        while (agent.applier.endBatch()) {}
        agent.advanceSnapshots();
        agent.flushLog();
        runLinkSession(agent.getOfficeId());
      }
    }
  }

  private Agent getDepot() {
    return network.getAgent(DEPOT_ID);
  }
}
