package org.rowship.platform.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import io.netty.buffer.ByteBufUtil;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rowship.platform.pki.OfficeCredentials;

class EnrolmentChannelTest {
  @Test
  void anInvitationPermitsEnrolmentButNoLink(@TempDir Path directory) throws Exception {
    try (TestNetwork network = new TestNetwork(directory)) {
      TestOffice head = network.startOffice(1);
      head.manager.setEnrolmentHandler(
          (certificate, request) ->
              request.length == 0
                  ? CompletableFuture.failedFuture(new IllegalArgumentException("empty request"))
                  : CompletableFuture.completedFuture(certificate.getSerialNumber().toByteArray()));
      OfficeCredentials invitation = network.authority.issueInvitationCredentials();
      HostAndPort address = HostAndPort.fromParts("127.0.0.1", network.headAddress.getPort());

      assertThat(EnrolmentClient.sendRequest(invitation, address, 1, new byte[1]))
          .isEqualTo(invitation.certificate().getSerialNumber().toByteArray());
      assertThatThrownBy(() -> EnrolmentClient.sendRequest(invitation, address, 1, new byte[0]))
          .hasMessage("enrolment failed: empty request");
      assertThatThrownBy(() -> EnrolmentClient.sendRequest(invitation, address, 2, new byte[1]))
          .hasMessageContaining("served by office 1, expected office 2");
      try (Socket socket =
          invitation
              .createSslContext()
              .getSocketFactory()
              .createSocket(address.getHost(), address.getPort())) {
        socket.setSoTimeout(30_000);
        socket.getOutputStream().write(ByteBufUtil.getBytes(Frames.encodeHello(0)));
        assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
            .contains("one enrolment request and nothing else");
      }
      assertThat(head.links).isEmpty();
    }
  }
}
