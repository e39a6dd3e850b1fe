package org.rowship.platform.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.platform.link.TestOffice.takeEvent;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rowship.core.route.RouteStatus;
import org.rowship.core.topology.FallbackRow;
import org.rowship.core.topology.Fallbacks;
import org.rowship.core.topology.ParentSearch;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;

/** Office 4 has the head office as its fallback, and its parent never runs. */
class IdleConnectionTest {
  private static final int FALLBACK_ID = 1;
  private static final int OFFICE_ID = 4;

  @TempDir Path directory;
  private TestNetwork network;
  private Topology withoutFallbacks;

  private record Priority(long priority, BlockingQueue<Integer> refusals) implements CloneHandler {
    Priority(long priority) {
      this(priority, new LinkedBlockingQueue<>());
    }

    @Override
    public CompletableFuture<Long> requestPriority(int peerId) {
      throw new AssertionError("an idle connection carries no RPC");
    }

    @Override
    public void onRefusal(int parentId) {
      refusals.add(parentId);
    }
  }

  @BeforeEach
  void createNetwork() throws IOException {
    network = new TestNetwork(directory);
    withoutFallbacks = network.topology;
    network.topology =
        withoutFallbacks.withFallbacks(
            new Fallbacks(List.of(FallbackRow.ofList(OFFICE_ID, List.of(FALLBACK_ID)))));
  }

  @AfterEach
  void closeNetwork() {
    network.close();
  }

  @Test
  void idleConnectionCarriesBothVectorsAndOpensOnceTheFallbackIsUsable() throws Exception {
    TestOffice fallback = startUnusableFallback();
    TestOffice office = network.startOffice(OFFICE_ID);
    office.flushed = VersionVector.of(4L << 48, CounterSet.ofRange(1, 7));
    fallback.flushed = VersionVector.of(1L << 48, CounterSet.ofRange(1, 9));
    waitUntil(() -> office.flushed.equals(fallback.routes.getFlushedVersionVector(OFFICE_ID)));
    waitUntil(() -> fallback.flushed.equals(office.routes.getFlushedVersionVector(FALLBACK_ID)));
    assertThat(getFallbackState(office)).isEqualTo(RouteStatus.State.BEHIND);
    assertThat(fallback.links).isEmpty();

    fallback.isDatabaseResponsive = true;
    assertThat(takeEvent(fallback.links).getPeerId()).isEqualTo(OFFICE_ID);
    assertThat(fallback.routes.get().getUplinkId(OFFICE_ID)).isEqualTo(FALLBACK_ID);
    assertThat(takeEvent(office.links).getPeerId()).isEqualTo(FALLBACK_ID);
    waitUntil(() -> getFallbackState(office) == RouteStatus.State.READY);
  }

  @Test
  void restoredOfficeEndsItsEarlierStatement() throws Exception {
    TestOffice fallback = startUnusableFallback();
    try (TestOffice office = network.startOffice(OFFICE_ID)) {
      office.flushed = VersionVector.of(4L << 48, CounterSet.ofRange(1, 7));
      waitUntil(() -> office.flushed.equals(fallback.routes.getFlushedVersionVector(OFFICE_ID)));
    }
    network.startOffice(OFFICE_ID);
    waitUntil(() -> VersionVector.EMPTY.equals(fallback.routes.getFlushedVersionVector(OFFICE_ID)));
  }

  @Test
  void fallbackRefusesACloneOfAnOfficeWhoseConnectionIsIdle() throws Exception {
    startUnusableFallback().manager.setCloneHandler(new Priority(0));
    TestOffice original = network.startOffice(OFFICE_ID);
    Priority originalPriority = new Priority(0);
    original.manager.setCloneHandler(originalPriority);
    waitUntil(() -> getFallbackState(original) == RouteStatus.State.BEHIND);

    Priority clonePriority = new Priority(-1);
    network.startOffice(OFFICE_ID).manager.setCloneHandler(clonePriority);
    assertThat(takeEvent(clonePriority.refusals())).isEqualTo(FALLBACK_ID);
    assertThat(originalPriority.refusals()).isEmpty();
  }

  @Test
  void originalTakesTheIdleConnectionFromAClone() throws Exception {
    startUnusableFallback().manager.setCloneHandler(new Priority(0));
    TestOffice clone = network.startOffice(OFFICE_ID);
    Priority clonePriority = new Priority(-1);
    clone.manager.setCloneHandler(clonePriority);
    waitUntil(() -> getFallbackState(clone) == RouteStatus.State.BEHIND);

    Priority originalPriority = new Priority(0);
    network.startOffice(OFFICE_ID).manager.setCloneHandler(originalPriority);
    assertThat(takeEvent(clonePriority.refusals())).isEqualTo(FALLBACK_ID);
    assertThat(originalPriority.refusals()).isEmpty();
  }

  @Test
  void officeThatLacksThePairRefusesIt() throws Exception {
    network.addOffice(new TestOffice(createConfig(FALLBACK_ID), withoutFallbacks));
    TestOffice office = network.startOffice(OFFICE_ID);
    waitUntil(() -> getFallbackState(office) == RouteStatus.State.REFUSED);
    office.waitForError(FALLBACK_ID, "depot-2 is not a child of head");
  }

  @Test
  void parentSearchDoesNotTakeAFallbackForTheParent() {
    network.startOffice(FALLBACK_ID);
    ParentSearch.Answer answer =
        AdmissionProbe.probeOffice(createConfig(OFFICE_ID), network.topology.getHead());
    assertThat(answer.isAdmitted()).isFalse();
  }

  private TestOffice startUnusableFallback() {
    TestOffice fallback = network.startOffice(FALLBACK_ID);
    fallback.isDatabaseResponsive = false;
    return fallback;
  }

  private LinkConfig createConfig(int officeId) {
    return new LinkConfig(
        officeId,
        network.getTlsDirectory(officeId),
        officeId == FALLBACK_ID ? network.headAddress : null,
        null,
        0);
  }

  private static RouteStatus.State getFallbackState(TestOffice office) {
    return office.routes.getStatus().candidates().get(1).state();
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
    while (!condition.getAsBoolean()) {
      assertThat(deadlineNanos - System.nanoTime()).as("nanoseconds left").isPositive();
      Thread.sleep(10);
    }
  }
}
