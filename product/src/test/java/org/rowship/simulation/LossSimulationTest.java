package org.rowship.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.rowship.simulation.LossDetectorModel.PlantedFault;

/**
 * The schedules of {@link SimulationTest} that lose disks, while each office searches for destroyed
 * changes. The properties rowship.simulation.seed and rowship.simulation.runs select the seeds.
 */
class LossSimulationTest {
  private static final long FIRST_SEED = Long.getLong("rowship.simulation.seed", 0);
  private static final int RUN_COUNT = Integer.getInteger("rowship.simulation.runs", 1000);
  private static final int MAX_SEARCH_RUN_COUNT = 5000;

  @Test
  void noSurvivingChangeIsTakenForDestroyed() {
    assertThat(
            selectSeeds(FIRST_SEED, RUN_COUNT)
                .parallel()
                .mapToObj(seed -> findViolation(seed, null)))
        .containsOnlyNulls();
  }

  @ParameterizedTest
  @EnumSource
  void checkerCatchesAPlantedFault(PlantedFault fault) {
    assertThat(
            selectSeeds(0, MAX_SEARCH_RUN_COUNT)
                .anyMatch(seed -> findViolation(seed, fault) != null))
        .isTrue();
  }

  private static LongStream selectSeeds(long firstSeed, int count) {
    return LongStream.range(firstSeed, firstSeed + count)
        .filter(seed -> Schedule.selectBySeed(seed) == Schedule.WHOLE_ROUNDS);
  }

  private static String findViolation(long seed, PlantedFault fault) {
    Map<Integer, LossDetectorModel> searchesByOfficeId = new HashMap<>();
    try {
      new Simulation(seed, Set.of(), null)
          .withStepListener(network -> runSearches(network, searchesByOfficeId, fault))
          .run();
      return null;
    } catch (Promise.Violation e) {
      return "seed " + seed + ": " + e.getMessage();
    } catch (Exception e) {
      throw new AssertionError("seed " + seed + " fails: " + e, e);
    }
  }

  private static void runSearches(
      Network network, Map<Integer, LossDetectorModel> searchesByOfficeId, PlantedFault fault) {
    for (Agent agent : network.getAgents()) {
      LossDetectorModel search =
          searchesByOfficeId.computeIfAbsent(
              agent.getOfficeId(), unused -> new LossDetectorModel(agent, network, fault));
      search.recordServers();
      if (agent.server.environment.isOneIn(3) && !search.runStep()) {
        searchesByOfficeId.remove(agent.getOfficeId());
      }
    }
  }
}
