package org.rowship.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * The schedules of {@link SimulationTest}, while offices switch between their candidates at random.
 * The properties rowship.simulation.seed and rowship.simulation.runs select the seeds.
 */
class FailoverSimulationTest {
  private static final long FIRST_SEED = Long.getLong("rowship.simulation.seed", 0);
  private static final int RUN_COUNT = Integer.getInteger("rowship.simulation.runs", 1000);
  private static final Set<Promise> PROMISES = EnumSet.allOf(Promise.class);

  @Test
  void allPromisesHoldOnAnyMixOfRoutes() {
    LongStream.range(FIRST_SEED, FIRST_SEED + RUN_COUNT)
        .parallel()
        .forEach(FailoverSimulationTest::runSeed);
  }

  /** Each further handshake would prolong the stall of a failover. */
  @Test
  void switchRepeatsNoHandshake() throws Exception {
    for (long seed = 0; seed < 20; seed++) {
      assertThat(new Simulation(seed, PROMISES, null).withFailover().runSwitches().events)
          .as("the events of seed %s", seed)
          .doesNotContain(Trace.Event.HANDSHAKE_REPEATED);
    }
  }

  private static void runSeed(long seed) {
    try {
      new Simulation(seed, PROMISES, null).withFailover().run();
    } catch (AssertionError | Exception e) {
      throw new AssertionError(
          "-Drowship.simulation.runs=1 -Drowship.simulation.seed=" + seed + " fails: " + e, e);
    }
  }
}
