package org.rowship.simulation.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * {@code -Drowship.promotion.seeds=N} sets the number of runs, and {@code -Drowship.seed=N} the
 * first.
 */
class PromotionSimulationTest {
  private static final long FIRST_SEED = Long.getLong("rowship.seed", 0);
  private static final int SEED_COUNT = Integer.getInteger("rowship.promotion.seeds", 1000);

  @Test
  void invariantsHold() {
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      PromotionSimulation simulation = new PromotionSimulation(seed, null);
      try {
        simulation.run();
      } catch (Invariant.Violation e) {
        throw new AssertionError(
            "seed " + seed + " fails after\n" + String.join("\n", simulation.getTrace()), e);
      }
    }
  }

  @Test
  void revocationsRepeatTheNewestRow() {
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      try {
        new RevocationSimulation(seed, null).run();
      } catch (Invariant.Violation e) {
        throw new AssertionError("seed " + seed + " fails", e);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(PlantedFault.class)
  void catchesThePlantedFault(PlantedFault fault) {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      try {
        if (fault.invariant == Invariant.CURRENT_REVOCATION) {
          new RevocationSimulation(seed, fault).run();
        } else {
          new PromotionSimulation(seed, fault).run();
        }
      } catch (Invariant.Violation e) {
        if (e.invariant == fault.invariant) {
          return;
        }
      }
    }
    fail("no run has violated " + fault.invariant);
  }

  @Test
  void seedRepeatsARun() {
    PromotionSimulation first = new PromotionSimulation(7, null);
    PromotionSimulation second = new PromotionSimulation(7, null);
    first.run();
    second.run();
    assertThat(first.getTrace()).isNotEmpty().isEqualTo(second.getTrace());
  }
}
