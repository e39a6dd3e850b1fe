package org.rowship.core.token;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.rowship.core.token.TokenSimulation.HEAD_ID;
import static org.rowship.core.token.TokenSimulation.KEYS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.core.change.RowKey;

/** The property rowship.tokenSeeds sets the number of random schedules. */
class TokenSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("rowship.tokenSeeds", 600);
  private static final int TICK_COUNT = 600;
  private static final int HANDOFF_TICK_COUNT = 24;
  private static final int NO_TIMEOUT = Integer.MAX_VALUE;
  private static final List<RowKey> HOT_KEY = KEYS.subList(0, 1);

  enum Fault {
    AGENT_CRASH,
    DATABASE_RESTART,
    PAUSE,
    CUT,
    OLD_DISK,
    DATABASE_RESTART_UNDER_AGENT,
    OLD_DISK_UNDER_AGENT
  }

  enum Mode {
    TREE,
    /** Offices switch between their candidates. */
    FAILOVER,
    /** They also resume behind fences, and no restore is noticed. */
    FENCES
  }

  @Test
  void randomFaultsLeaveOneWriterAndNoStuckRow() {
    IntStream.range(0, SEED_COUNT).parallel().forEach(seed -> runSchedule(seed, Defect.NONE));
  }

  @ParameterizedTest
  @CsvSource({
    "NO_SUSPENSION, two writers",
    "RESUMES_AFTER_ONE_NEIGHBOR, two writers|forked row",
    "TRUSTS_EVERY_GRANT, two writers",
    "ANY_OFFICE_CREATES_A_TOKEN, two writers",
    "RELEASE_IGNORES_THE_LAST_WRITE, forked row",
    "TRANSFER_OVERTAKES_ITS_BASE, split transaction",
    "AGENT_TRUSTS_EVERY_DISK, two writers|forked row",
    "HOLDS_ARE_FORGOTTEN, lost a held token",
    "RECALLS_ARE_LOST, stuck"
  })
  void checksNoticeAMissingRule(Defect defect, String expectedMessage) {
    assertThatThrownBy(() -> IntStream.range(0, 5000).forEach(seed -> runSchedule(seed, defect)))
        .hasMessageFindingMatch(expectedMessage);
  }

  @ParameterizedTest
  @EnumSource(names = {"FAILOVER", "FENCES"})
  void randomRoutesLeaveOneWriterAndNoStuckRow(Mode mode) {
    IntStream.range(0, SEED_COUNT / 2)
        .parallel()
        .forEach(seed -> runSchedule(seed, Defect.NONE, mode));
  }

  @ParameterizedTest
  @CsvSource({
    "FAILOVER, RECOVERY_IGNORES_FALLBACKS, two writers|forked row",
    "FENCES, FENCE_BLOCKS_NOTHING, two writers",
    "FENCES, FENCE_ANSWER_IS_IGNORED, two writers"
  })
  void checksNoticeAMissingRuleOfFailover(Mode mode, Defect defect, String expectedMessage) {
    assertThatThrownBy(
            () -> IntStream.range(0, 5000).forEach(seed -> runSchedule(seed, defect, mode)))
        .hasMessageFindingMatch(expectedMessage);
  }

  /** Office 6 requests what office 4 holds, so the token crosses both hubs and the head office. */
  @ParameterizedTest
  @EnumSource(Fault.class)
  void eachOfficeFailsAtEachStepOfAHandoff(Fault fault) {
    int interruptedCount = 0;
    for (int victimId : List.of(4, 2, HEAD_ID, 3, 6)) {
      for (int tick = 0; tick < HANDOFF_TICK_COUNT * TokenSimulation.ALL_PHASES; tick++) {
        TokenSimulation simulation = new TokenSimulation(tick, Defect.NONE);
        SimulatedOffice victim = simulation.getOffice(victimId);
        acquireKeys(simulation, 4, HOT_KEY);
        SimulatedDisk backup = victim.disk.createCopy();
        SimulatedOffice.Call call =
            simulation.startCall(simulation.getOffice(6), HOT_KEY, NO_TIMEOUT);
        runTicks(simulation, tick % HANDOFF_TICK_COUNT);
        interruptedCount += call.isGranted() ? 0 : 1;
        injectFault(simulation, victim, fault, backup);
        runTicks(simulation, 300);
        simulation.healAndCheck();
      }
    }
    assertThat(interruptedCount).as("handoffs that a fault interrupted").isBetween(100, 340);
  }

  @Test
  void hotRowIsServedInTurnAndEachHolderWrites() {
    TokenSimulation simulation = new TokenSimulation(1, Defect.NONE);
    for (int tick = 0; tick < 3000; tick++) {
      for (SimulatedOffice office : simulation.offices) {
        if (office.calls.isEmpty()) {
          simulation.startCall(office, HOT_KEY, NO_TIMEOUT);
        }
      }
      simulation.runTick();
    }
    IntSummaryStatistics turns =
        simulation.offices.stream()
            .mapToInt(office -> office.waitMillis.size())
            .summaryStatistics();
    assertThat(turns.getMin()).isGreaterThan(20).isGreaterThanOrEqualTo(turns.getMax() - 3);
    assertThat(simulation.offices).allMatch(office -> office.refusedAfterGrantCount == 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200, 1500})
  void overlappingCallsAllFinish(int delayMillis) {
    for (int seed = 0; seed < 10; seed++) {
      TokenSimulation simulation = new TokenSimulation(seed, Defect.NONE);
      simulation.messageDelayMillis = delayMillis;
      for (SimulatedOffice office : simulation.offices) {
        simulation.startCall(office, pickKeys(simulation.random, 3), NO_TIMEOUT);
        simulation.startCall(office, pickKeys(simulation.random, 2), NO_TIMEOUT);
      }
      simulation.runUntil(
          "calls wait for each other",
          20_000 + 1000L * delayMillis,
          () -> simulation.offices.stream().allMatch(office -> office.calls.isEmpty()));
      assertThat(simulation.offices).allMatch(office -> office.refusedAfterGrantCount == 0);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200, 1500})
  void overlappingHoldsFinishAmongSingleCalls(int delayMillis) {
    for (int seed = 0; seed < 5; seed++) {
      TokenSimulation simulation = new TokenSimulation(seed, Defect.NONE);
      simulation.messageDelayMillis = delayMillis;
      for (SimulatedOffice office : simulation.offices) {
        simulation.startCall(office, pickKeys(simulation.random, 2 + office.id % 2), NO_TIMEOUT)
                .isHold =
            true;
        simulation.startCall(office, pickKeys(simulation.random, 2), NO_TIMEOUT);
      }
      simulation.runUntil(
          "holds wait for each other",
          60_000 + 1000L * delayMillis,
          () -> simulation.offices.stream().allMatch(office -> office.calls.isEmpty()));
      simulation.runUntil(
          "the table token does not return",
          60_000,
          () -> simulation.getOffice(HEAD_ID).readToken(TokenSimulation.TABLE_TOKEN).isUsable());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void callThatAwaitsAnOfflineHolderKeepsNoOtherToken(boolean isHold) {
    TokenSimulation simulation = new TokenSimulation(1, Defect.NONE);
    simulation.cutIds.add(6);
    SimulatedOffice.Call stalled = simulation.startCall(simulation.getOffice(5), KEYS, NO_TIMEOUT);
    stalled.isHold = isHold;
    runTicks(simulation, 50);
    acquireKeys(simulation, 3, KEYS.subList(0, 2));
    assertThat(stalled.isGranted()).isFalse();
    simulation.cutIds.clear();
    simulation.runUntil("the stalled call never resumes", 10_000, stalled::isGranted);
  }

  @Test
  void freshTokensPassASuspendedManagerDespiteLostMessages() {
    for (int seed = 0; seed < 50; seed++) {
      TokenSimulation simulation = new TokenSimulation(seed, Defect.NONE);
      acquireKeys(simulation, 4, HOT_KEY);
      runTicks(simulation, 50);
      simulation.cutIds.add(3);
      simulation.getOffice(HEAD_ID).restartDatabase();
      simulation.messageLossRate = 0.3;
      for (int officeId : List.of(5, HEAD_ID, 2, 4)) {
        acquireKeys(simulation, officeId, HOT_KEY);
      }
      assertThat(simulation.getOffice(HEAD_ID).isSuspended()).isTrue();
    }
  }

  @Test
  void managerTakesBackTheTokensOfARetiredOffice() {
    TokenSimulation simulation = new TokenSimulation(1, Defect.NONE);
    acquireKeys(simulation, 4, HOT_KEY);
    runTicks(simulation, 50);
    simulation.retiredIds.add(4);
    acquireKeys(simulation, 5, KEYS);
    simulation.healAndCheck();
  }

  @Test
  void revocationOutranksAReleaseThatAHubStillHas() {
    TokenSimulation simulation = new TokenSimulation(1, Defect.NONE);
    SimulatedOffice holder = simulation.getOffice(4);
    RowKey key = HOT_KEY.get(0);
    acquireKeys(simulation, 4, HOT_KEY);
    simulation.startCall(simulation.getOffice(HEAD_ID), HOT_KEY, NO_TIMEOUT);
    simulation.runUntil("no release", 1000, () -> !holder.writeRow(key));
    simulation.cutIds.add(2);
    simulation.getOffice(2).disk = holder.disk.createCopy();
    simulation.retiredIds.add(4);
    runTicks(simulation, 50);
    Token revoked = simulation.getOffice(HEAD_ID).readToken(key);
    simulation.cutIds.clear();
    runTicks(simulation, 50);
    assertThat(revoked.authorId()).isEqualTo(HEAD_ID);
    assertThat(simulation.getOffice(2).readToken(key).epoch()).isEqualTo(revoked.epoch());
    assertThat(simulation.getOffice(HEAD_ID).readToken(key)).isEqualTo(revoked);
  }

  private static void runSchedule(int seed, Defect defect) {
    runSchedule(seed, defect, Mode.TREE);
  }

  /** One office has an old disk at a time: it is restored again only after it has resumed. */
  private static void runSchedule(int seed, Defect defect, Mode mode) {
    TokenSimulation simulation = new TokenSimulation(seed, defect);
    if (mode != Mode.TREE) {
      simulation.enableFailover();
    }
    simulation.fences = mode == Mode.FENCES ? new SimulatedFences(simulation) : null;
    Random random = simulation.random;
    simulation.messageLossRate = 0.2 * random.nextInt(2);
    SimulatedOffice restored = simulation.offices.get(random.nextInt(simulation.offices.size()));
    SimulatedDisk backup = restored.disk.createCopy();
    try {
      for (int tick = 0; tick < TICK_COUNT; tick++) {
        SimulatedOffice office = simulation.offices.get(random.nextInt(simulation.offices.size()));
        int draw = random.nextInt(200);
        if (draw < 30) {
          simulation.startCall(
              office, pickKeys(random, 1 + random.nextInt(2)), random.nextInt(3000));
        } else if (draw < 100) {
          office.writeRow(pickKeys(random, 1).get(0));
        } else if (draw < 102) {
          office.lockedUntilMillis.put(pickKeys(random, 1).get(0), simulation.nowMillis + 300);
        } else if (draw < 104) {
          backup = restored.disk.createCopy();
        } else if (draw < 108) {
          simulation.cutIds.remove(office.id);
        } else if (draw < 114) {
          Fault fault = Fault.values()[random.nextInt(Fault.values().length)];
          boolean isRestore = fault == Fault.OLD_DISK || fault == Fault.OLD_DISK_UNDER_AGENT;
          injectFault(simulation, isRestore ? restored : office, fault, backup);
        } else if (draw < 116 && seed % 2 == 0) {
          simulation.startCall(office, pickKeys(random, 1 + random.nextInt(3)), 5000).isHold = true;
        } else if (draw >= 170) {
          simulation.selectRandomUplink(office.id);
        }
        simulation.runTick();
      }
      simulation.healAndCheck();
    } catch (AssertionError e) {
      throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
    }
  }

  private static void injectFault(
      TokenSimulation simulation, SimulatedOffice victim, Fault fault, SimulatedDisk backup) {
    switch (fault) {
      case AGENT_CRASH ->
          victim.runAgent(
              simulation.nowMillis, simulation.random.nextInt(TokenSimulation.ALL_PHASES));
      case DATABASE_RESTART -> victim.restartDatabase();
      case DATABASE_RESTART_UNDER_AGENT -> victim.restartDatabaseUnderAgent();
      case OLD_DISK_UNDER_AGENT -> {
        victim.disk = backup.createCopy();
        victim.restartDatabaseUnderAgent();
      }
      case PAUSE ->
          victim.pausedUntilMillis = simulation.nowMillis + simulation.random.nextInt(2500);
      case CUT -> simulation.cutIds.add(Math.max(victim.id, HEAD_ID + 1));
      case OLD_DISK -> {
        victim.disk = backup.createCopy();
        victim.restartDatabase();
      }
    }
  }

  private static void acquireKeys(TokenSimulation simulation, int officeId, List<RowKey> keys) {
    SimulatedOffice office = simulation.getOffice(officeId);
    simulation.startCall(office, keys, NO_TIMEOUT);
    simulation.runUntil("office " + officeId + " gets no token", 30_000, office.calls::isEmpty);
  }

  private static void runTicks(TokenSimulation simulation, int tickCount) {
    IntStream.range(0, tickCount).forEach(tick -> simulation.runTick());
  }

  private static List<RowKey> pickKeys(Random random, int keyCount) {
    List<RowKey> keys = new ArrayList<>(KEYS);
    Collections.shuffle(keys, random);
    return keys.subList(0, keyCount);
  }
}
