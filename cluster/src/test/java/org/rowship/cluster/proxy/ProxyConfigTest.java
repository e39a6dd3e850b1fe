package org.rowship.cluster.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.rowship.cluster.proxy.LinkConditions.Direction;
import org.rowship.core.topology.FallbackRow;
import org.rowship.core.topology.Fallbacks;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;

/** Each office's port is its ID. */
class ProxyConfigTest {
  private static final LinkConditions UP_CUT = LinkConditions.HEALTHY.withCut(Direction.UP);
  private static final LinkConditions DOWN_CUT = LinkConditions.HEALTHY.withCut(Direction.DOWN);
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(
              new Office(1, "head", Office.NONE, "host:1", false),
              new Office(2, "hub-1", 1, "host:2", false),
              new Office(3, "hub-2", 1, "host:3", false),
              new Office(4, "depot-1", 2, "host:4", false),
              new Office(5, "depot-2", 3, null, false),
              new Office(6, "depot-3", 2, null, false)),
          new Fallbacks(
              List.of(
                  FallbackRow.ofList(4, List.of(3)),
                  FallbackRow.ofList(5, List.of(2, 1)),
                  FallbackRow.ofList(6, List.of(4)))));

  private static ProxyConfig createConfig() {
    ProxyConfig config = new ProxyConfig(0, Map.of());
    for (Office office : TOPOLOGY.offices()) {
      config =
          config.withLink(
              office.name(),
              new ProxyConfig.Entry(0, office.id(), null, LinkConditions.HEALTHY, Map.of()));
    }
    return config;
  }

  @Test
  void cutOfOfficeCutsOnlyFallbackConnectionsAcrossItsSubtreesBorder() {
    ProxyConfig config =
        createConfig().withLink("hub-1", createConfig().getEntry("hub-1").withConditions(UP_CUT));

    assertThat(config.getTargetConditions("depot-1", TOPOLOGY)).isEqualTo(Map.of(3, UP_CUT));
    assertThat(config.getTargetConditions("depot-2", TOPOLOGY))
        .isEqualTo(Map.of(2, DOWN_CUT, 1, LinkConditions.HEALTHY));
    assertThat(config.getTargetConditions("depot-3", TOPOLOGY))
        .isEqualTo(Map.of(4, LinkConditions.HEALTHY));
  }

  @Test
  void conditionsOfPairApplyWhicheverOfficeDials() {
    ProxyConfig config =
        createConfig().withPair("head", "hub-1", old -> old.withCut(Direction.UP).withSpeed(5, 1));

    assertThat(config.getTargetConditions("hub-1", TOPOLOGY))
        .isEqualTo(Map.of(1, DOWN_CUT.withSpeed(5, 1)));
    assertThat(config.getTargetConditions("hub-2", TOPOLOGY)).isEmpty();
    assertThat(config.withPair("hub-1", "head", old -> LinkConditions.HEALTHY))
        .isEqualTo(createConfig());
  }
}
