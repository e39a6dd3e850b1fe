package org.rowship.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class PortRangeTest {
  @Test
  void searchNeverBindsAReservedPort() throws Exception {
    int port = PortRange.reservePorts(1);
    FutureTask<Void> search =
        new FutureTask<>(
            () -> {
              for (int attempt = 0; attempt < 50_000; attempt++) {
                assertThat(PortRange.tryReservePorts(port, 1)).isFalse();
              }
              return null;
            });
    new Thread(search).start();
    while (!search.isDone()) {
      assertThatCode(() -> PortRange.checkPortsFree(port, 1)).doesNotThrowAnyException();
    }
    search.get();
  }

  @Test
  void releasedPortCanBeReservedAgain() throws Exception {
    int port = PortRange.reservePorts(1);
    PortRange.releasePorts(port);
    assertThat(PortRange.tryReservePorts(port, 1)).isTrue();
  }

  @Test
  void boundPortIsNotReserved() throws Exception {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(PortRange.tryReservePorts(socket.getLocalPort(), 1)).isFalse();
    }
  }
}
