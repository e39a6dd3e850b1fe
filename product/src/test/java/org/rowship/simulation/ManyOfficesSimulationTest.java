package org.rowship.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import org.junit.jupiter.api.Test;

/** The property rowship.simulation.offices sets the size of the network. */
class ManyOfficesSimulationTest {
  private static final int OFFICE_COUNT = Integer.getInteger("rowship.simulation.offices", 30);
  private static final int DEPOTS_PER_HUB = 40;

  @Test
  void allOfficesConvergeAfterACommonStartAndAFailover() throws Exception {
    Trace trace =
        new Simulation(1, EnumSet.allOf(Promise.class), null)
            .runHubTree(Math.max(3, OFFICE_COUNT / DEPOTS_PER_HUB), OFFICE_COUNT);
    assertThat(trace.frameCount).isGreaterThan(OFFICE_COUNT);
  }
}
