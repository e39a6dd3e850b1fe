package org.rowship.cluster.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rowship.cluster.PortRange;
import org.rowship.core.topology.Topology;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LinkProxyTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  /** How long nothing must arrive for a direction to count as cut. */
  private static final int SILENCE_MS = 300;

  @TempDir Path directory;
  private int socksPort;
  private LinkControl control;
  private LinkProxy proxy;
  private ServerSocket listener;
  private Socket child;
  private Socket parent;

  @BeforeEach
  void connectThroughProxy() throws IOException {
    int controlPort = PortRange.reservePorts(3);
    socksPort = controlPort + 1;
    listener = new ServerSocket(controlPort + 2, 10, LOOPBACK);
    Path file = directory.resolve("links.json");
    control = new LinkControl(file);
    control.createFile(controlPort);
    control.resetLink("depot", socksPort, listener.getLocalPort(), file.getParent());
    proxy = new LinkProxy(file, config -> new Topology(List.of()));
    child = dialPort(listener.getLocalPort(), 0);
    parent = listener.accept();
  }

  @AfterEach
  void closeSockets() throws IOException {
    child.close();
    parent.close();
    listener.close();
    proxy.close();
  }

  @Test
  void cutBlocksTheSenderAndHealKeepsTheStreamIntact() throws Exception {
    byte[] bytes = new byte[32 << 20];
    new Random(1).nextBytes(bytes);
    setConditions(LinkConditions.HEALTHY.withCut(LinkConditions.Direction.BOTH));
    FutureTask<Void> sending = startSending(bytes);
    assertSilent(parent);
    assertThatThrownBy(() -> sending.get(SILENCE_MS, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);

    setConditions(LinkConditions.HEALTHY);
    assertThat(parent.getInputStream().readAllBytes()).isEqualTo(bytes);
    assertThat(control.getTraffic()).containsEntry("depot", new LinkTraffic(bytes.length, 0));
  }

  @Test
  void oneWayCutPassesTheOtherDirectionAndHidesAClose() throws IOException {
    setConditions(LinkConditions.HEALTHY.withCut(LinkConditions.Direction.UP));
    parent.getOutputStream().write(7);
    assertThat(child.getInputStream().read()).isEqualTo(7);
    child.close();
    assertSilent(parent);

    setConditions(LinkConditions.HEALTHY);
    assertThat(parent.getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void dialDuringCutTimesOut() throws IOException {
    setConditions(LinkConditions.HEALTHY.withCut(LinkConditions.Direction.DOWN));
    assertThatThrownBy(() -> dialPort(listener.getLocalPort(), SILENCE_MS))
        .isInstanceOf(SocketTimeoutException.class);
  }

  @Test
  void slowLinkAddsDelayAndTransmissionTime() throws IOException {
    byte[] bytes = new byte[500_000];
    new Random(2).nextBytes(bytes);
    setConditions(LinkConditions.HEALTHY.withSpeed(200, 8));
    long startNanos = System.nanoTime();
    FutureTask<Void> unused = startSending(bytes);
    assertThat(parent.getInputStream().readAllBytes()).isEqualTo(bytes);
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(200 + 495));
  }

  @Test
  void refusesPortsOfNoOffice() {
    assertThatThrownBy(() -> dialPort(socksPort, 0))
        .isInstanceOf(SocketException.class)
        .hasMessageContaining("not allowed");
  }

  private void setConditions(LinkConditions conditions) throws IOException {
    control.updateConditions("depot", previous -> conditions);
  }

  private Socket dialPort(int port, int timeoutMs) throws IOException {
    Socket socket =
        new Socket(new Proxy(Proxy.Type.SOCKS, new InetSocketAddress(LOOPBACK, socksPort)));
    socket.connect(new InetSocketAddress(LOOPBACK, port), timeoutMs);
    return socket;
  }

  private FutureTask<Void> startSending(byte[] bytes) {
    FutureTask<Void> task =
        new FutureTask<>(
            () -> {
              child.getOutputStream().write(bytes);
              child.close();
              return null;
            });
    new Thread(task).start();
    return task;
  }

  private static void assertSilent(Socket socket) throws IOException {
    socket.setSoTimeout(SILENCE_MS);
    assertThatThrownBy(() -> socket.getInputStream().read())
        .isInstanceOf(SocketTimeoutException.class);
    socket.setSoTimeout(0);
  }
}
