package org.rowship.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rowship.cluster.process.Commands;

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
  void reservationHoldsForAProcessWithAnotherTemporaryDirectory(@TempDir Path directory)
      throws Exception {
    List<String> command =
        Commands.buildJavaCommand(
            List.of("-Djava.io.tmpdir=" + directory),
            PortReserver.class.getName(),
            String.valueOf(PortRange.reservePorts(1)));
    assertThat(Commands.runCommand(command.toArray(String[]::new))).contains("reserved: false");
  }

  static final class PortReserver {
    private PortReserver() {}

    public static void main(String[] arguments) throws IOException {
      System.out.println(
          "reserved: " + PortRange.tryReservePorts(Integer.parseInt(arguments[0]), 1));
    }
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
