package org.rowship.platform.link;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.nio.file.Path;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.core.topology.CloseReason;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.OfficeKey;
import org.rowship.platform.pki.OfficeCredentials;

class CloseReasonTest {
  private static final Office HEAD = new Office(1, "head", Office.NONE, null, false);
  private static final Office HUB = new Office(2, "hub", Office.NONE, "hub.example:7400", false);
  private static final Office DEPOT = new Office(4, "depot-2", 2, null, false);

  private static CloseReason transmit(CloseReason reason, boolean isTyped) {
    ByteBuf frame = Frames.encodeClose(reason, isTyped).skipBytes(Integer.BYTES);
    return Frames.decodeClose(frame.readByte(), frame);
  }

  private static CloseReason decodeJson(String json) {
    return Frames.decodeClose(Frames.TYPED_CLOSE, Unpooled.copiedBuffer(json, UTF_8));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bothEncodingsKeepWhatDecisionsNeed(boolean isTyped) {
    assertThat(transmit(CloseReason.ofWrongParent(DEPOT, HEAD, HUB), isTyped).findReferral())
        .isEqualTo(HUB);
    assertThat(transmit(CloseReason.ofWrongParent(DEPOT, HUB, HEAD), isTyped).findReferral())
        .isNull();
    assertThat(transmit(CloseReason.ofClone(-7), isTyped)).isEqualTo(CloseReason.ofClone(-7));
    CloseReason retirement = transmit(CloseReason.ofRetirement(DEPOT), isTyped);
    assertThat(retirement.statesRetirementOf("depot-2")).isTrue();
    assertThat(retirement.statesRetirementOf("hub")).isFalse();
  }

  @Test
  void textOfATypedReasonDecidesNothing() {
    CloseReason reason = CloseReason.ofText(CloseReason.ofClone(7).text());
    assertThat(transmit(reason, true)).isEqualTo(reason);
  }

  @Test
  void keepsTheTextOfAnUnknownKindAndRejectsAnIncompleteReason() {
    assertThat(decodeJson("{\"kind\": \"LATER\", \"text\": \"a\\nb\", \"added\": 1}"))
        .isEqualTo(CloseReason.ofText("a b"));
    for (String json : new String[] {"{\"kind\": \"CLONE\"}", "{\"text\": \"a\"}", "null", "x"}) {
      assertThatThrownBy(() -> decodeJson(json)).hasMessageContaining("malformed close frame");
    }
  }

  @Test
  void onlyAPeerThatNegotiatesItGetsATypedReason(@TempDir Path directory) throws Exception {
    try (TestNetwork network = new TestNetwork(directory)) {
      network.topology = network.getTopologyWith(new Office(2, "hub", 1, HUB.address(), false));
      network.startOffice(1);
      TestOffice depot =
          network.startOffice(4, network.getTopologyWith(new Office(4, "depot-2", 1, null, false)));
      depot.waitForError(1, "is not a child");
      assertThat(depot.manager.getLastCloseReason(1).findReferral()).isEqualTo(HUB);

      try (SSLSocket socket =
          (SSLSocket)
              OfficeCredentials.read(network.getTlsDirectory(4))
                  .createSslContext()
                  .getSocketFactory()
                  .createSocket(network.headAddress.getAddress(), network.headAddress.getPort())) {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        int payloadLength = input.readInt() - 1;
        assertThat(input.readByte()).isEqualTo(Frames.CLOSE);
        assertThat(new String(input.readNBytes(payloadLength), UTF_8))
            .isEqualTo(
                "depot-2 is not a child of head; its parent is hub (office 2) at hub.example:7400");
      }
    }
  }

  @Test
  void linkCarriesAKindThatItsTextDoesNotState(@TempDir Path directory) throws Exception {
    try (TestNetwork network = new TestNetwork(directory)) {
      network.topology = network.getTopologyWith(new Office(2, "hub", 1, HUB.address(), false));
      OfficeKey newerKey = new OfficeKey(3, "hash", Long.MAX_VALUE);
      network.startOffice(1).membership.recordPeer(newerKey, /* isDialed= */ false);
      TestOffice depot = network.startOffice(3);
      depot.waitForError(1, "closed by the peer: depot-1 has joined again");
      assertThat(depot.manager.getLastCloseReason(1).key()).isEqualTo(newerKey);
      LinkConfig config = new LinkConfig(4, network.getTlsDirectory(4), null, null, 0);
      assertThat(AdmissionProbe.probeOffice(config, network.topology.getHead()).referral())
          .isEqualTo(HUB);
    }
  }
}
