package org.rowship.simulation.route;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The property rowship.route.seeds sets the number of runs for each outage. */
class RouteSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("rowship.route.seeds", 12);

  @ParameterizedTest
  @EnumSource
  void healthyOfficesStayConnectedAndReturnToTheTree(Outage outage) {
    assertThat(findViolation(outage, null)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void checksCatchAPlantedFault(PlantedFault fault) {
    assertThat(findViolation(fault.outage, fault)).isPresent();
  }

  private static Optional<String> findViolation(Outage outage, PlantedFault fault) {
    return LongStream.range(0, SEED_COUNT)
        .boxed()
        .flatMap(seed -> runSeed(seed, outage, fault).stream())
        .findFirst();
  }

  private static Optional<String> runSeed(long seed, Outage outage, PlantedFault fault) {
    try {
      new RouteSimulation(seed, outage, fault).run();
      return Optional.empty();
    } catch (AssertionError e) {
      return Optional.of("seed " + seed + ": " + e.getMessage());
    }
  }
}
