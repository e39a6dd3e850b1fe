package org.rowship.core.route;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.rowship.core.route.RouteSelector.Offer;
import org.rowship.core.topology.FallbackRow;
import org.rowship.core.topology.Fallbacks;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;

/** The selector of office 4, whose parent is office 2 and whose fallback is office 3. */
class RouteSelectorTest {
  private static final int PARENT_ID = 2;
  private static final int FALLBACK_ID = 3;
  private static final int OFFICE_ID = 4;
  private static final Duration TICK = Duration.ofMillis(250);

  private final RouteSelector selector = new RouteSelector(OFFICE_ID, RouteDelays.DEFAULT);
  private final Map<Integer, Offer> offers = new HashMap<>();
  private Topology topology = createTopology(PARENT_ID);
  private boolean hasRows = true;
  private boolean isTransferring;
  private Duration now = Duration.ZERO;

  RouteSelectorTest() {
    offerPath(PARENT_ID, 1);
    offerPath(FALLBACK_ID, 1);
    runFor(Duration.ofSeconds(20));
  }

  @Test
  void failbackDelayDoublesUpTo16MinutesAndIsResetByAStableReturn() {
    for (int seconds : List.of(30, 60, 120, 240, 480, 960, 960)) {
      assertThat(measureFailback()).isEqualTo(Duration.ofSeconds(seconds));
    }
    runFor(Duration.ofMinutes(10));
    assertThat(measureFailback()).isEqualTo(Duration.ofSeconds(30));
  }

  @Test
  void returnWaitsForASnapshotTransferUnlessTheFallbackFails() {
    failOver();
    isTransferring = true;
    offerPath(PARENT_ID, 1);
    runFor(Duration.ofMinutes(5));
    assertThat(selector.getUplinkId()).isEqualTo(FALLBACK_ID);
    assertThat(selector.createStatus(List.of()).failbackInSeconds()).isZero();
    offers.remove(FALLBACK_ID);
    assertThat(measureSwitch(PARENT_ID)).isZero();
  }

  @Test
  void pathThroughThisOfficeIsUnusable() {
    offers.remove(PARENT_ID);
    offerPath(FALLBACK_ID, OFFICE_ID, PARENT_ID, 1);
    runFor(Duration.ofMinutes(1));
    assertThat(selector.getUplinkId()).isEqualTo(PARENT_ID);
    assertThat(selector.getPath()).containsExactly(OFFICE_ID);
  }

  @Test
  void parentWithABacklogStaysTheUplink() {
    offers.put(
        FALLBACK_ID,
        new Offer(List.of(FALLBACK_ID, 1), VersionVector.of(1L << 48, CounterSet.ofRange(1, 9))));
    runFor(Duration.ofMinutes(5));
    assertThat(selector.isReady(PARENT_ID)).isFalse();
    assertThat(selector.getUplinkId()).isEqualTo(PARENT_ID);
    offers.remove(PARENT_ID);
    assertThat(measureSwitch(FALLBACK_ID)).isEqualTo(RouteDelays.DEFAULT.failover());
  }

  @Test
  void parentWithoutRowsGetsTheLinkOnceTheFallbackIsLost() {
    failOver();
    offers.remove(FALLBACK_ID);
    runFor(Duration.ofMinutes(1));
    assertThat(selector.getUplinkId()).isEqualTo(FALLBACK_ID);
    offers.put(PARENT_ID, new Offer(List.of(), VersionVector.EMPTY));
    assertThat(measureSwitch(PARENT_ID)).isEqualTo(RouteDelays.DEFAULT.failover());
  }

  @Test
  void officeWithoutRowsLeavesOnlyAParentThatIsDownForLong() {
    hasRows = false;
    offers.put(PARENT_ID, new Offer(List.of(), VersionVector.EMPTY));
    runFor(Duration.ofMinutes(1));
    assertThat(selector.getUplinkId()).isEqualTo(PARENT_ID);
    offers.remove(PARENT_ID);
    assertThat(measureSwitch(FALLBACK_ID)).isEqualTo(RouteDelays.DEFAULT.failback());
    assertThat(selector.getPath()).isEmpty();
  }

  @Test
  void officeUsesARootThatRanksAfterItOnlyUntilItHasRows() {
    topology =
        topology.withOffices(
            Stream.concat(
                    topology.offices().stream(),
                    Stream.of(new Office(5, "last", PARENT_ID, null, false)))
                .toList());
    hasRows = false;
    offers.remove(PARENT_ID);
    offerPath(FALLBACK_ID, 5);
    assertThat(measureSwitch(FALLBACK_ID)).isEqualTo(RouteDelays.DEFAULT.failback());
    hasRows = true;
    assertThat(measureSwitch(PARENT_ID)).isEqualTo(RouteDelays.DEFAULT.failover());
    assertThat(selector.getPath()).containsExactly(OFFICE_ID);
  }

  @Test
  void moveTakesEffectAtOnceAlthoughTheFormerParentIsAFallback() {
    topology = createTopology(FALLBACK_ID);
    assertThat(measureSwitch(FALLBACK_ID)).isZero();
  }

  private Duration measureFailback() {
    failOver();
    offerPath(PARENT_ID, 1);
    return measureSwitch(PARENT_ID);
  }

  private void failOver() {
    offers.remove(PARENT_ID);
    assertThat(measureSwitch(FALLBACK_ID)).isEqualTo(RouteDelays.DEFAULT.failover());
    runFor(TICK);
  }

  private Duration measureSwitch(int uplinkId) {
    runFor(TICK);
    Duration startTime = now;
    while (selector.getUplinkId() != uplinkId) {
      assertThat(now.minus(startTime)).isLessThan(Duration.ofHours(1));
      runFor(TICK);
    }
    return now.minus(startTime);
  }

  private void offerPath(Integer... path) {
    offers.put(path[0], new Offer(List.of(path), VersionVector.EMPTY));
  }

  private void runFor(Duration duration) {
    for (long count = duration.dividedBy(TICK); count > 0; count--) {
      now = now.plus(TICK);
      selector.selectUplink(
          topology,
          new OfficeState(hasRows, true, isTransferring, VersionVector.EMPTY),
          offers,
          now);
    }
  }

  private static Topology createTopology(int parentId) {
    return new Topology(
        List.of(
            new Office(1, "head", Office.NONE, "head:1", false),
            new Office(2, "hub-1", 1, "hub-1:1", false),
            new Office(3, "hub-2", 1, "hub-2:1", false),
            new Office(OFFICE_ID, "depot", parentId, null, false)),
        new Fallbacks(List.of(FallbackRow.ofList(OFFICE_ID, List.of(2, 3)))));
  }
}
