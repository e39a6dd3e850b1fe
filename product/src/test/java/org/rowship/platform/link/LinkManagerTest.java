package org.rowship.platform.link;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.rowship.platform.link.TestOffice.takeEvent;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.KeyPair;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.OfficeKey;
import org.rowship.platform.pki.CertificateAuthority;
import org.rowship.platform.pki.Certificates;
import org.rowship.platform.pki.OfficeCredentials;

class LinkManagerTest {
  private TestNetwork network;

  @BeforeEach
  void createNetwork(@TempDir Path directory) throws IOException {
    network = new TestNetwork(directory);
  }

  @AfterEach
  void closeNetwork() {
    network.close();
  }

  @Test
  void deliversFramesInOrderUpToTheSizeLimit() throws Exception {
    TestOffice head = network.startOffice(1);
    TestOffice hub = network.startOffice(2);
    Link up = takeEvent(hub.links);
    Link down = takeEvent(head.links);
    assertThat(up.getPeerId()).isEqualTo(1);
    assertThat(down.getPeerId()).isEqualTo(2);
    for (int length = 0; length < 2000; length++) {
      up.send(new byte[length]);
    }
    for (int length = 0; length < 2000; length++) {
      assertThat(takeEvent(head.frames)).hasSize(length);
    }
    byte[] largest = new byte[Link.MAX_FRAME_BYTES];
    new Random(1).nextBytes(largest);
    down.send(largest);
    assertThat(takeEvent(hub.frames)).isEqualTo(largest);
    assertThatThrownBy(() -> down.send(new byte[Link.MAX_FRAME_BYTES + 1]))
        .hasMessageContaining("exceeds the limit");
  }

  @Test
  void tellsThePeerTheCloseReasonAndRedials() throws Exception {
    TestOffice head = network.startOffice(1);
    TestOffice hub = network.startOffice(2);
    takeEvent(hub.links).send("poison".getBytes(UTF_8));
    assertThat(takeEvent(head.closeReasons)).isEqualTo("poison frame");
    assertThat(takeEvent(hub.closeReasons)).isEqualTo("closed by the peer: poison frame");
    takeEvent(hub.links).close("line 1\nline 2");
    assertThat(takeEvent(head.closeReasons)).isEqualTo("closed by the peer: line 1 line 2");
  }

  @Test
  void closeReasonReachesAPeerThatKeepsSending() throws Exception {
    TestOffice head = network.startOffice(1);
    TestOffice hub = network.startOffice(2);
    for (int count = 0; count < 10; count++) {
      Link down = takeEvent(head.links);
      takeEvent(hub.links).close("enough");
      long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
      while (head.closeReasons.isEmpty() && System.nanoTime() < deadlineNanos) {
        down.send(new byte[100]);
        LockSupport.parkNanos(1000);
      }
      assertThat(takeEvent(head.closeReasons)).isEqualTo("closed by the peer: enough");
    }
  }

  @Test
  void reconnectsAfterTheParentRestarts() throws Exception {
    TestOffice hub = network.startOffice(2);
    hub.waitForError(1, "Connection refused");
    TestOffice head = network.startOffice(1);
    takeEvent(head.links);
    takeEvent(hub.links);
    head.close();
    assertThat(head.closeReasons).containsExactly("the agent is stopping");
    assertThat(takeEvent(hub.closeReasons)).contains("the agent is stopping");
    takeEvent(network.startOffice(1).links);
    // The child sends its hello before it opens its own end of the link.
    takeEvent(hub.links);
    assertThat(hub.manager.getLastError(1)).isNull();
  }

  @Test
  void refusesAnOfficeThatIsNotAChild() throws Exception {
    TestOffice head = network.startOffice(1);
    network
        .startOffice(4, network.getTopologyWith(new Office(4, "depot-2", 1, null, false)))
        .waitForError(1, "depot-2 is not a child of head");
    assertThat(head.links).isEmpty();
  }

  @Test
  void refusesAServerThatIsNotTheParent() throws Exception {
    network.startOffice(
        new LinkConfig(3, network.getTlsDirectory(3), network.headAddress, null, 0));
    TestOffice hub = network.startOffice(2);
    hub.waitForError(1, "served by office 3, expected office 1");
    assertThat(hub.links).isEmpty();
  }

  @Test
  void closesAndRefusesTheLinkOfARetiredOffice() throws Exception {
    TestOffice head = network.startOffice(1);
    TestOffice depot = network.startOffice(3, network.topology);
    takeEvent(head.links);
    network.topology = network.getTopologyWith(new Office(3, "depot-1", 1, null, true));
    head.setTopology(network.topology);
    assertThat(takeEvent(depot.closeReasons)).contains("depot-1 is retired");
    depot.close();
    network
        .startOffice(3, network.getTopologyWith(new Office(3, "depot-1", 1, null, false)))
        .waitForError(1, "depot-1 is retired");
    assertThat(head.links).isEmpty();
  }

  @Test
  void refusesACertificateOfAnotherAuthority() throws Exception {
    KeyPair keys = Certificates.generateKeyPair();
    CertificateAuthority other = CertificateAuthority.create(network.directory.resolve("other"));
    new OfficeCredentials(
            keys.getPrivate(),
            other.certifyKey(2, keys.getPublic(), 1, Instant.now()),
            network.authority.getCertificate())
        .write(network.getTlsDirectory(2));
    TestOffice head = network.startOffice(1);
    network.startOffice(2).waitForError(1, "TLS failure");
    assertThat(head.links).isEmpty();
  }

  @Test
  void refusesAnExpiredCertificateAndLoadsItsReplacement() throws Exception {
    writeCertificate(2, Instant.now().minus(Certificates.OFFICE_LIFETIME).minusSeconds(60));
    TestOffice head = network.startOffice(1);
    network.startOffice(2).waitForError(1, "certificate expired");
    assertThat(head.links).isEmpty();
    // The issuer's clock is a month ahead.
    writeCertificate(2, Instant.now().plus(Duration.ofDays(30)));
    takeEvent(head.links);
  }

  @Test
  void closesTheLinksOfAReplacedAuthority() throws Exception {
    TestOffice head = network.startOffice(1);
    TestOffice hub = network.startOffice(2);
    takeEvent(head.links);
    CertificateAuthority other = CertificateAuthority.create(network.directory.resolve("other"));
    other.issueCredentials(1, network.getTlsDirectory(1));
    assertThat(takeEvent(head.closeReasons)).isEqualTo("the certificate authority was replaced");
    hub.waitForError(1, "TLS failure");
    assertThat(head.links).isEmpty();
    other.issueCredentials(2, network.getTlsDirectory(2));
    takeEvent(head.links);
  }

  @Test
  void keepsTheLinksAfterARenewal() throws Exception {
    TestOffice head = network.startOffice(1);
    TestOffice hub = network.startOffice(2);
    takeEvent(head.links);
    writeCertificate(1, Instant.now());
    takeEvent(network.startOffice(3).links);
    assertThat(hub.closeReasons.poll(1, TimeUnit.SECONDS)).isNull();
    assertThat(head.closeReasons).isEmpty();
  }

  @Test
  void closesAndRefusesTheLinkOfAReplacedKey() throws Exception {
    TestOffice head = network.startOffice(1);
    OfficeKey oldKey = OfficeCredentials.read(network.getTlsDirectory(2)).getOfficeKey();
    TestOffice replaced = network.startOffice(2);
    TestOffice depot = network.startOffice(3);
    takeEvent(head.links);
    takeEvent(head.links);
    Path tlsDirectory = network.directory.resolve("replacement");
    network.authority.issueCredentials(2, oldKey.generation() + 1, tlsDirectory);
    network.startOffice(new LinkConfig(2, tlsDirectory, null, null, 0));
    assertThat(takeEvent(replaced.closeReasons)).contains("joined again with another key");
    assertThat(replaced.membership.findNewerKey(oldKey)).isNotNull();
    takeEvent(head.links);
    assertThat(depot.closeReasons).isEmpty();
  }

  private void writeCertificate(int officeId, Instant issuedAt) throws IOException {
    OfficeCredentials current = OfficeCredentials.read(network.getTlsDirectory(officeId));
    new OfficeCredentials(
            current.privateKey(),
            network.authority.certifyKey(
                officeId,
                current.certificate().getPublicKey(),
                current.getOfficeKey().generation(),
                issuedAt),
            network.authority.getCertificate())
        .write(network.getTlsDirectory(officeId));
  }

  @Test
  void replacesThePeersOlderLink() throws Exception {
    TestOffice head = network.startOffice(1);
    network.startOffice(2);
    takeEvent(head.links);
    network.startOffice(2);
    takeEvent(head.links);
    assertThat(head.closeReasons.peek()).isEqualTo("replaced by a newer link");
  }

  @ParameterizedTest
  @CsvSource({
    "0000000d01000000630000000000000000, 'received transport version 99, expected 1'",
    "000000020100, malformed hello",
    "0000000102, unexpected type 2",
    "00000000, unexpected type 0",
    "0000000d010000000100000000000000000000000177, unexpected type 119",
    "7fffffff02, oversized frame",
    "ffffffff02, oversized frame"
  })
  void closesOnlyTheLinkWithInvalidInput(String inputHex, String expectedReason) throws Exception {
    TestOffice head = network.startOffice(1);
    TestOffice hub = network.startOffice(2);
    Link up = takeEvent(hub.links);
    try (Socket socket =
        OfficeCredentials.read(network.getTlsDirectory(3))
            .createSslContext()
            .getSocketFactory()
            .createSocket(network.headAddress.getAddress(), network.headAddress.getPort())) {
      socket.setSoTimeout(30_000);
      socket.getOutputStream().write(HexFormat.of().parseHex(inputHex));
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .contains(expectedReason);
    }
    head.waitForError(3, expectedReason);
    up.send(new byte[] {7});
    assertThat(takeEvent(head.frames)).containsExactly(7);
    assertThat(hub.closeReasons).isEmpty();
  }

  @Test
  void capsBothDirectionsAtTheLowerLimit() throws Exception {
    TestOffice head = network.startOffice(1);
    TestOffice hub =
        network.startOffice(new LinkConfig(2, network.getTlsDirectory(2), null, null, 100_000));
    for (TestOffice sender : new TestOffice[] {head, hub}) {
      Link link = takeEvent(sender.links);
      long startNanos = System.nanoTime();
      link.send(new byte[100_000]);
      assertThat(takeEvent((sender.equals(head) ? hub : head).frames)).hasSize(100_000);
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThan(Duration.ofMillis(900));
    }
  }

  @Test
  void reportsUnusableSettings() {
    assertThatThrownBy(
            () -> network.startOffice(new LinkConfig(2, network.getTlsDirectory(3), null, null, 0)))
        .hasMessageContaining("bound to office 3, expected office 2");
    assertThatThrownBy(() -> network.startOffice(9)).hasMessageContaining("office.key is missing");
    network.startOffice(1);
    assertThatThrownBy(() -> network.startOffice(1)).hasMessageContaining("cannot listen on");
  }
}
