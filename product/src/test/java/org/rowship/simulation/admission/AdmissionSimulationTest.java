package org.rowship.simulation.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * {@code -Drowship.admission.seeds=N} sets the number of runs, and {@code -Drowship.seed=N} the
 * first.
 */
class AdmissionSimulationTest {
  private static final long FIRST_SEED = Long.getLong("rowship.seed", 0);
  private static final int SEED_COUNT = Integer.getInteger("rowship.admission.seeds", 1000);

  @Test
  void invariantsHold() throws InterruptedException {
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      AdmissionSimulation simulation = new AdmissionSimulation(seed, null);
      try {
        simulation.run();
      } catch (Invariant.Violation e) {
        throw new AssertionError(
            "seed " + seed + " fails after\n" + String.join("\n", simulation.getTrace()), e);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(PlantedFault.class)
  void catchesThePlantedFault(PlantedFault fault) throws InterruptedException {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      try {
        new AdmissionSimulation(seed, fault).run();
      } catch (Invariant.Violation e) {
        if (e.invariant == fault.invariant) {
          return;
        }
      }
    }
    fail("no run has violated " + fault.invariant);
  }

  @Test
  void seedRepeatsARun() throws InterruptedException {
    AdmissionSimulation first = new AdmissionSimulation(7, null);
    AdmissionSimulation second = new AdmissionSimulation(7, null);
    first.run();
    second.run();
    assertThat(first.getTrace()).isNotEmpty().isEqualTo(second.getTrace());
  }
}
