package org.rowship.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The properties rowship.simulation.seed and rowship.simulation.runs select the seeds. */
@Execution(ExecutionMode.CONCURRENT)
class SimulationTest {
  private static final long FIRST_SEED = Long.getLong("rowship.simulation.seed", 0);
  private static final int RUN_COUNT = Integer.getInteger("rowship.simulation.runs", 1000);
  private static final int MAX_SEARCH_RUN_COUNT = 5000;

  @Test
  void allPromisesHold() {
    LongStream.range(FIRST_SEED, FIRST_SEED + RUN_COUNT)
        .parallel()
        .forEach(SimulationTest::runSeed);
  }

  @Test
  void allPromisesHoldWithoutMarkers() {
    LongStream.range(FIRST_SEED, FIRST_SEED + RUN_COUNT / 5)
        .parallel()
        .forEach(
            seed ->
                assertThatCode(
                        new Simulation(seed, EnumSet.allOf(Promise.class), null)
                                .withOutdatedOffice()
                            ::run)
                    .as("seed %s", seed)
                    .doesNotThrowAnyException());
  }

  /** Each further handshake would delay the moved office's edits. */
  @Test
  void moveRepeatsNoHandshake() throws Exception {
    for (long seed = 0; seed < 20; seed++) {
      assertThat(new Simulation(seed, EnumSet.allOf(Promise.class), null).runLeafMoves().events)
          .as("the events of seed %s", seed)
          .contains(Trace.Event.OFFICE_MOVED)
          .doesNotContain(Trace.Event.HANDSHAKE_REPEATED);
    }
  }

  @Test
  void seedDeterminesEachFrame() {
    for (long seed = 0; seed < 5; seed++) {
      assertThat(runSeed(seed).frameHash)
          .isEqualTo(runSeed(seed).frameHash)
          .isNotEqualTo(runSeed(seed + 1).frameHash);
    }
  }

  @Test
  void schedulesReachEachRareEvent() {
    Set<Trace.Event> missingEvents = EnumSet.allOf(Trace.Event.class);
    for (long seed = 0; seed < 100 && !missingEvents.isEmpty(); seed++) {
      missingEvents.removeAll(runSeed(seed).events);
    }
    assertThat(missingEvents).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void checkerCatchesAPlantedFault(Fault fault) {
    assertThat(
            LongStream.range(0, MAX_SEARCH_RUN_COUNT)
                .filter(
                    seed -> fault.schedule == null || fault.schedule == Schedule.selectBySeed(seed))
                .anyMatch(seed -> isFaultCaught(seed, fault)))
        .as("%s breaks %s", fault, fault.brokenPromise)
        .isTrue();
  }

  @Test
  void eachCheckerHasAPlantedFault() {
    assertThat(Arrays.stream(Fault.values()).map(fault -> fault.brokenPromise))
        .contains(Promise.values());
  }

  private static Trace runSeed(long seed) {
    try {
      return new Simulation(seed, EnumSet.allOf(Promise.class), null).run();
    } catch (AssertionError | Exception e) {
      throw new AssertionError(
          "-Drowship.simulation.runs=1 -Drowship.simulation.seed=" + seed + " fails: " + e, e);
    }
  }

  private static boolean isFaultCaught(long seed, Fault fault) {
    try {
      Simulation simulation = new Simulation(seed, Set.of(fault.brokenPromise), fault);
      if (fault == Fault.FORGET_DISCARDED_HISTORY) {
        // Markers would keep the edits that this fault exposes.
        simulation.withOutdatedOffice();
      }
      (fault.needsSubsets() ? simulation.withSubsets() : simulation).run();
      return false;
    } catch (Promise.Violation e) {
      return true;
    } catch (NoSuchElementException e) {
      // A planted fault can leave a row without a head, which is no checker's catch.
      return false;
    } catch (Exception e) {
      throw new AssertionError("seed " + seed + " fails with " + fault + ": " + e, e);
    }
  }
}
