package org.rowship.platform.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.platform.link.TestOffice.takeEvent;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.core.topology.Office;

class LinkRecoveryIT {
  private TestNetwork network;
  private TestOffice head;
  private DroppingRelay relay;

  @BeforeEach
  void startHead(@TempDir Path directory) throws IOException {
    network = new TestNetwork(directory);
    head = network.startOffice(1);
    relay = new DroppingRelay(network.headAddress);
    network.topology = network.getTopologyWith(new Office(1, "head", 0, relay.getAddress(), false));
  }

  @AfterEach
  void closeNetwork() throws IOException {
    network.close();
    relay.close();
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void replacesAStalledLinkDespiteUnansweredHandshakes(boolean dropsUp, boolean dropsDown)
      throws Exception {
    TestOffice hub = network.startOffice(2);
    takeEvent(hub.links);
    takeEvent(head.links);
    relay.isDroppingUp = dropsUp;
    relay.isDroppingDown = dropsDown;
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
    while (relay.getConnectionCount() < 4 && System.nanoTime() < deadline) {
      Thread.sleep(10);
    }
    assertThat(relay.getConnectionCount()).isGreaterThanOrEqualTo(4);
    relay.isDroppingUp = false;
    relay.isDroppingDown = false;
    long healNanos = System.nanoTime();

    takeEvent(hub.links).send(new byte[] {7});
    assertThat(takeEvent(head.frames)).containsExactly(7);
    System.out.println(
        "Heal to first frame: " + (System.nanoTime() - healNanos) / 1_000_000 + " ms");
    assertThat(hub.closeReasons).containsExactly("replaced by a newer link");
    assertThat(head.closeReasons).hasSize(1);
  }

  @Test
  void timesOutASilentLinkButNotASlowFrame() throws Exception {
    TestOffice silent = network.startOffice(2);
    takeEvent(silent.links);
    takeEvent(head.links);
    relay.isDroppingUp = true;
    relay.isDroppingDown = true;

    // This link bypasses the relay. One TLS record takes longer than the liveness timeout.
    Office directHead =
        new Office(1, "head", 0, "127.0.0.1:" + network.headAddress.getPort(), false);
    try (TestOffice slow =
        new TestOffice(
            new LinkConfig(3, network.getTlsDirectory(3), null, null, 900),
            network.getTopologyWith(directHead))) {
      takeEvent(slow.links).send(new byte[16_000]);
      assertThat(takeEvent(head.frames)).hasSize(16_000);
      assertThat(slow.closeReasons).isEmpty();
      assertThat(takeEvent(silent.closeReasons)).isEqualTo("no bytes received for 15 s");
      assertThat(takeEvent(head.closeReasons)).isEqualTo("no bytes received for 15 s");
      assertThat(head.closeReasons).isEmpty();
    }
  }
}
