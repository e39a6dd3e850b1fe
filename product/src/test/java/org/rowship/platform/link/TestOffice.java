package org.rowship.platform.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.rowship.core.route.OfficeState;
import org.rowship.core.route.RouteDelays;
import org.rowship.core.route.RouteTable;
import org.rowship.core.topology.MembershipState;
import org.rowship.core.topology.OfficeRow;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.VersionVector;

/** A link manager that records its events. The frame "poison" makes its listener throw. */
final class TestOffice implements AutoCloseable, LinkListener {
  final BlockingQueue<Link> links = new LinkedBlockingQueue<>();
  final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
  final BlockingQueue<String> closeReasons = new LinkedBlockingQueue<>();
  final LinkManager manager;
  final MembershipState membership;
  final RouteTable routes;
  volatile boolean isDatabaseResponsive = true;
  volatile VersionVector flushed = VersionVector.EMPTY;

  TestOffice(LinkConfig config, Topology topology) {
    membership = new MembershipState(config.officeId(), topology, MembershipState.Saved.EMPTY);
    routes = new RouteTable(config.officeId(), membership);
    manager =
        new LinkManager(
            config,
            membership,
            new RouteContext(
                routes,
                new RouteDelays(Duration.ofMillis(500), Duration.ofSeconds(1)),
                () -> new OfficeState(true, isDatabaseResponsive, false, flushed)),
            link -> {
              links.add(link);
              return this;
            });
  }

  /** Each retired office has its late edits refused. */
  void setTopology(Topology topology) {
    membership.setStoredRows(
        topology.offices().stream()
            .map(office -> new OfficeRow(office, 1L << 48, 1, office.retired()))
            .toList(),
        VersionVector.EMPTY,
        peerId -> VersionVector.EMPTY);
  }

  static <T> T takeEvent(BlockingQueue<T> events) throws InterruptedException {
    T event = events.poll(60, TimeUnit.SECONDS);
    assertThat(event).as("event within the timeout").isNotNull();
    return event;
  }

  void waitForError(int peerId, String expectedText) throws InterruptedException {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    String error = manager.getLastError(peerId);
    while ((error == null || !error.contains(expectedText)) && System.nanoTime() < deadline) {
      Thread.sleep(10);
      error = manager.getLastError(peerId);
    }
    assertThat(error).contains(expectedText);
  }

  @Override
  public void onFrame(byte[] frame) {
    if (new String(frame, StandardCharsets.UTF_8).equals("poison")) {
      throw new IllegalArgumentException("poison frame");
    }
    frames.add(frame);
  }

  @Override
  public void onClose(String reason) {
    closeReasons.add(reason);
  }

  @Override
  public void close() {
    manager.close();
  }
}
