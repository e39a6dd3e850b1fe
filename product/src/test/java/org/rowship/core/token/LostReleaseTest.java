package org.rowship.core.token;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.rowship.core.token.TokenSimulation.HEAD_ID;
import static org.rowship.core.token.TokenSimulation.KEYS;
import static org.rowship.core.token.TokenSimulation.TABLE_TOKEN;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.core.change.RowKey;
import org.rowship.core.version.VersionVector;

/**
 * Hub 3 releases a token while depot 4 uses it as a fallback, and is restored. Only the depot has
 * the release, and delivers it through its parent while the hub is cut off.
 */
class LostReleaseTest {
  private static final int HUB_ID = 3;
  private static final int DEPOT_ID = 4;
  private static final int NO_TIMEOUT = Integer.MAX_VALUE;

  @ParameterizedTest
  @CsvSource({
    "false, false, RECOVERY_IGNORES_INBOUND_PAIRS, false",
    "true, false, FENCE_BLOCKS_NOTHING, true",
    "true, false, FENCE_ENDS_BEFORE_RECOVERY, true",
    "true, true, TABLE_TOKEN_HOLDER_RESUMES_EARLY, false"
  })
  void rowHasOneWriterOnlyWithEachRule(
      boolean hasFences, boolean isTableToken, Defect defect, boolean expectsResumption) {
    assertThat(runScenario(hasFences, isTableToken, Defect.NONE)).isEqualTo(expectsResumption);
    assertThatThrownBy(() -> runScenario(hasFences, isTableToken, defect))
        .hasMessageContaining("two writers");
  }

  @Test
  void delayedRequestOfAnEarlierIncarnationReplacesNoFence() {
    TokenFence earlier = new TokenFence(1, VersionVector.EMPTY);
    TokenFence later = new TokenFence(2, VersionVector.EMPTY);

    assertThat(new FenceRequest(0, earlier, VersionVector.EMPTY).canReplace(later)).isFalse();
    assertThat(new FenceRequest(1, null, VersionVector.EMPTY).canReplace(later)).isFalse();
    assertThat(new FenceRequest(1, later, VersionVector.EMPTY).canReplace(earlier)).isTrue();
    assertThat(new FenceRequest(1, later, VersionVector.EMPTY).canReplace(later)).isTrue();
  }

  /** Returns whether the hub has resumed its tokens while the depot was offline. */
  private static boolean runScenario(boolean hasFences, boolean isTableToken, Defect defect) {
    TokenSimulation simulation = new TokenSimulation(1, defect);
    simulation.enableFailover();
    simulation.fences = hasFences ? new SimulatedFences(simulation) : null;
    SimulatedOffice hub = simulation.getOffice(HUB_ID);
    SimulatedOffice.Call call = simulation.startCall(hub, KEYS, NO_TIMEOUT);
    call.isHold = isTableToken;
    simulation.runUntil("the hub gets no token", 10_000, call::isGranted);
    runTicks(simulation, 20);
    SimulatedDisk backup = hub.disk.createCopy();

    simulation.cutIds.addAll(List.of(HUB_ID, 6));
    simulation.selectUplink(DEPOT_ID, HUB_ID);
    hub.calls.clear();
    RowKey key = isTableToken ? TABLE_TOKEN : KEYS.get(0);
    hub.writeTransfer(new Transfer(key, hub.readToken(key), HEAD_ID, false), simulation.nowMillis);
    runTicks(simulation, 20);

    simulation.cutIds.add(DEPOT_ID);
    hub.disk = backup;
    hub.restartDatabase();
    simulation.startCall(hub, KEYS, NO_TIMEOUT).isHold = isTableToken;
    simulation.cutIds.removeAll(List.of(HUB_ID, 6));
    runTicks(simulation, 50);
    boolean isResumed = !hub.isSuspended();

    simulation.cutIds.add(HUB_ID);
    simulation.cutIds.remove(DEPOT_ID);
    simulation.selectUplink(DEPOT_ID, 2);
    runTicks(simulation, 50);
    simulation.healAndCheck();
    return isResumed;
  }

  private static void runTicks(TokenSimulation simulation, int tickCount) {
    IntStream.range(0, tickCount).forEach(tick -> simulation.runTick());
  }
}
