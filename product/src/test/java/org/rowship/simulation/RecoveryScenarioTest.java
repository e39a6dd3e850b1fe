package org.rowship.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.core.token.ContinuityProof;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;

/**
 * Schedules that random seeds reach too rarely. In each, the head office loses a change that
 * survives.
 */
final class RecoveryScenarioTest {
  private static final int HEAD_ID = Membership.HEAD_ID;
  private static final int DEPOT_ID = 2;

  private final Random random = new Random(0);
  private final Environment environment =
      new Environment(
          random,
          new FakeTicker(0, 1),
          new History(EnumSet.allOf(Promise.class)),
          new Membership(2, random),
          new Trace(),
          /* hasThinLinks= */ false,
          null);
  private final Network network = new Network(environment);
  private final Disk backup = new Disk();

  @BeforeEach
  void startOffices() throws Exception {
    backup.hasRows = true;
    backup.applied = VersionVector.of(new ChangeId((long) HEAD_ID << ChangeId.INCARNATION_BITS, 1));
    backup.logStart = backup.applied;
    network.startIncarnation(HEAD_ID, backup, new ContinuityProof());
    network.startIncarnation(DEPOT_ID, backup, new ContinuityProof());
    runRounds(Set.of(HEAD_ID, DEPOT_ID));
    assertThat(getHead().suspension.isCaughtUp()).isTrue();
    getHead().server.commitRow(TableId.SHIPMENT.createKey(1), false);
    getHead().server.publishCommit();
  }

  @AfterEach
  void closeLinks() {
    network.closeLinks(HEAD_ID);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tokensWaitForAnUncapturedChangeInAnUnmergedSnapshot(boolean keepsAgentProcess)
      throws Exception {
    network.startIncarnation(DEPOT_ID, new Disk(), new ContinuityProof());
    runRounds(Set.of(HEAD_ID));

    network.startIncarnation(
        HEAD_ID, backup, keepsAgentProcess ? getHead().continuity : new ContinuityProof());
    runRounds(Set.of(HEAD_ID));
    assertSuspendedUntilApplied();
  }

  @Test
  void tokensWaitForAChangeThatOnlyTheOwnLogHas() throws Exception {
    getHead().capture.captureTransactions(1);
    runRounds(Set.of(DEPOT_ID));
    network.startIncarnation(HEAD_ID, backup, new ContinuityProof());
    runRounds(Set.of(DEPOT_ID));

    network.startIncarnation(DEPOT_ID, new Disk(), new ContinuityProof());
    runRounds(Set.of(DEPOT_ID));
    assertSuspendedUntilApplied();
  }

  @Test
  void storedSnapshotWithoutChunksIsReplaced() throws Exception {
    network.startIncarnation(DEPOT_ID, new Disk(), new ContinuityProof());
    runRounds(Set.of(HEAD_ID));
    assertThat(getHead().server.getDisk().snapshotHeaders).containsKey(DEPOT_ID);
    getHead().server.database.commitAsynchronously(disk -> disk.chunks.clear());

    network.startIncarnation(DEPOT_ID, new Disk(), new ContinuityProof());
    runRounds(Set.of(HEAD_ID, DEPOT_ID));
    assertThat(network.getAgent(DEPOT_ID).server.getDisk().rows).hasSize(1);
  }

  private void assertSuspendedUntilApplied() throws Exception {
    assertThat(getHead().server.getDisk().rows).isEmpty();
    assertThat(getHead().suspension.isSuspended()).isTrue();

    runRounds(Set.of(HEAD_ID, DEPOT_ID));
    assertThat(getHead().server.getDisk().rows).hasSize(1);
    assertThat(getHead().suspension.isCaughtUp()).isTrue();
  }

  /** Only the offices {@code activeIds} apply segments, and build and merge snapshots. */
  private void runRounds(Set<Integer> activeIds) throws Exception {
    for (int round = 0; round < 40; round++) {
      environment.ticker().advanceMillis(500);
      for (Agent agent : network.getAgents()) {
        network.updateLinks(agent);
        agent.commitLog();
        if (activeIds.contains(agent.getOfficeId())) {
          agent.startBatches();
          agent.applier.endBatch();
          agent.advanceSnapshots();
        }
        agent.flushLog();
        agent.updateSuspension();
        for (LinkEnd end : network.getLinkEnds(agent.getOfficeId())) {
          end.runSession(Integer.MAX_VALUE);
        }
      }
    }
  }

  private Agent getHead() {
    return network.getAgent(HEAD_ID);
  }
}
