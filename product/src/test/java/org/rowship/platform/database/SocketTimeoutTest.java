package org.rowship.platform.database;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import jdk.net.ExtendedSocketOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(50)
class SocketTimeoutTest {
  @Test
  void loginAtASilentServerTimesOut() throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Database database =
          new Database(
              "postgresql://app@localhost:"
                  + server.getLocalPort()
                  + "/app?sslmode=disable&connect_timeout=1");
      assertThatThrownBy(database::connect).hasMessageContaining("timed out");
    }
  }

  @Test
  void keepalivesDetectAFailedHostIn30Seconds() throws Exception {
    try (Socket socket = new KeepAliveSocketFactory().createSocket()) {
      assertThat(
              socket.getOption(ExtendedSocketOptions.TCP_KEEPIDLE)
                  + socket.getOption(ExtendedSocketOptions.TCP_KEEPINTERVAL)
                      * socket.getOption(ExtendedSocketOptions.TCP_KEEPCOUNT))
          .isEqualTo(30);
    }
  }
}
