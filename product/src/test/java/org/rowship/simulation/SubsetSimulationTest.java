package org.rowship.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * The schedules of {@link SimulationTest} with partial offices, which in every second run also fail
 * over. The properties rowship.simulation.seed and rowship.simulation.runs select the seeds.
 */
class SubsetSimulationTest {
  private static final long FIRST_SEED = Long.getLong("rowship.simulation.seed", 0);
  private static final int RUN_COUNT = Integer.getInteger("rowship.simulation.runs", 1000);

  @Test
  void allPromisesHoldWithPartialOffices() {
    LongStream.range(FIRST_SEED, FIRST_SEED + RUN_COUNT)
        .parallel()
        .forEach(SubsetSimulationTest::runSeed);
  }

  @Test
  void schedulesReachRowRecoveryAndResumedPayloads() {
    assertThat(LongStream.range(0, 200).anyMatch(seed -> runSeed(seed).hasRecoveredRows)).isTrue();
    assertThat(
            LongStream.range(0, 200)
                .anyMatch(seed -> runSeed(seed).events.contains(Trace.Event.PAYLOAD_RESUMED)))
        .isTrue();
  }

  static Trace runSeed(long seed) {
    boolean hasFailover = seed / Schedule.values().length % 2 == 1;

    try {
      Simulation simulation =
          new Simulation(seed, EnumSet.allOf(Promise.class), null).withSubsets();
      return (hasFailover ? simulation.withFailover() : simulation).run();
    } catch (AssertionError | Exception e) {
      throw new AssertionError(
          "-Drowship.simulation.runs=1 -Drowship.simulation.seed=" + seed + " fails: " + e, e);
    }
  }
}
