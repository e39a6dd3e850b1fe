package org.rowship.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The properties rowship.simulation.seed and rowship.simulation.runs select the seeds. */
class SimulationTest {
  private static final long FIRST_SEED = Long.getLong("rowship.simulation.seed", 0);
  private static final int RUN_COUNT = Integer.getInteger("rowship.simulation.runs", 400);
  private static final int MAX_FAULTY_RUN_COUNT = 1000;

  @Test
  void allPromisesHold() {
    LongStream.range(FIRST_SEED, FIRST_SEED + RUN_COUNT)
        .parallel()
        .forEach(
            seed -> {
              try {
                new Simulation(seed, EnumSet.allOf(Promise.class), null).run();
              } catch (AssertionError | RuntimeException e) {
                throw new AssertionError(
                    "-Drowship.simulation.runs=1 -Drowship.simulation.seed="
                        + seed
                        + " fails: "
                        + e,
                    e);
              }
            });
  }

  @ParameterizedTest
  @EnumSource
  void checkerCatchesAPlantedFault(Fault fault) {
    assertThatThrownBy(
            () ->
                LongStream.range(0, MAX_FAULTY_RUN_COUNT)
                    .forEach(seed -> runWithFault(seed, fault)))
        .isInstanceOf(Promise.Violation.class);
  }

  /** A planted fault can corrupt a row so that the engine throws, which is no checker's catch. */
  private static void runWithFault(long seed, Fault fault) {
    try {
      new Simulation(seed, Set.of(fault.brokenPromise), fault).run();
    } catch (NoSuchElementException e) {
      // The next seed is tried.
    }
  }

  @Test
  void eachCheckerHasAPlantedFault() {
    assertThat(Arrays.stream(Fault.values()).map(fault -> fault.brokenPromise))
        .contains(Promise.values());
  }
}
