package org.rowship.platform.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rowship.platform.routing.Endpoint;

class AdminServerTest {
  private static final Endpoint<String, String> ECHO =
      new Endpoint<>("echo", String.class, String.class);

  @TempDir Path directory;
  private AdminServer server;
  private AdminClient client;

  @BeforeEach
  void startServer() throws IOException {
    server = new AdminServer(HostAndPort.fromParts("127.0.0.1", 0), directory);
    client = new AdminClient(server.getAddress(), directory);
    server.register(ECHO, text -> text);
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void callsEndpoint() throws IOException {
    assertThat(client.call(ECHO, "žaba")).isEqualTo("žaba");
  }

  @Test
  void servesAConcurrentRequestAndRenewalForEachOf250Offices() throws Exception {
    int callCount = 500;
    CountDownLatch arrivals = new CountDownLatch(callCount);
    server.register(
        ECHO,
        text -> {
          arrivals.countDown();
          arrivals.await();
          return text;
        });
    ExecutorService callers = Executors.newCachedThreadPool();
    try {
      Callable<String> call = () -> client.call(ECHO, "a", Duration.ofMinutes(1));
      for (Future<String> result : callers.invokeAll(Collections.nCopies(callCount, call))) {
        assertThat(result.get()).isEqualTo("a");
      }
    } finally {
      callers.shutdownNow();
    }
  }

  @Test
  void reportsWhySessionEndpointIsMissing() throws Exception {
    server.register(ECHO, text -> text).close();
    server.setUnavailableCause("the database is down");
    assertThatThrownBy(() -> client.call(ECHO, ""))
        .isInstanceOfSatisfying(AdminException.class, e -> assertThat(e.isUnavailable()).isTrue())
        .hasMessage("the database is down");
  }

  @Test
  void reportsASessionThatEndsDuringARequestAsUnavailable() {
    server.register(
        ECHO,
        text -> {
          throw new SQLException("This connection has been closed.", "08003");
        });
    assertThatThrownBy(() -> client.call(ECHO, ""))
        .isInstanceOfSatisfying(AdminException.class, e -> assertThat(e.isUnavailable()).isTrue())
        .hasMessageContaining("the agent has lost its database session");
  }

  @Test
  void reportsStoppedAgent() {
    server.close();
    assertThatThrownBy(() -> client.call(ECHO, "")).hasMessageContaining("does not respond");
  }

  @Test
  void refusesOversizedRequest() {
    assertThatThrownBy(() -> client.call(ECHO, "x".repeat(AdminServer.MAX_REQUEST_BYTES)))
        .hasMessageContaining("exceeds");
  }

  @Test
  void keepsTokenWhenSecondAgentStarts() throws IOException {
    assertThatThrownBy(() -> new AdminServer(server.getAddress(), directory))
        .hasMessageContaining("another agent");
    assertThat(client.call(ECHO, "a")).isEqualTo("a");
  }

  @Test
  void writesOwnerOnlyTokens() throws IOException {
    for (String name : new String[] {"admin.token", "metrics.token"}) {
      assertThat(Files.getPosixFilePermissions(directory.resolve(name)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }

  @Test
  void separatesAccessLevels() throws IOException {
    String code = server.getCredentials().createLoginCode();
    String consoleToken = server.getCredentials().redeemLoginCode(code);
    assertThatThrownBy(() -> server.getCredentials().redeemLoginCode(code))
        .isInstanceOf(AdminException.class);
    for (String token : new String[] {"", code, consoleToken, readToken("metrics.token")}) {
      assertThat(sendEcho(token, "Host: localhost")).isEqualTo(401);
    }
    server.register(ECHO, Access.CONSOLE, text -> text);
    assertThat(sendEcho(consoleToken, "Host: localhost")).isEqualTo(200);
    server.getCredentials().revokeConsoleToken(consoleToken);
    assertThat(sendEcho(consoleToken, "Host: localhost")).isEqualTo(401);
  }

  @Test
  void refusesForeignHostAndOriginHeaders() throws IOException {
    String token = readToken("admin.token");
    assertThat(sendEcho(token, "Host: localhost:9\r\nOrigin: http://localhost:9")).isEqualTo(200);
    assertThat(sendEcho(token, "Host: localhost:9\r\nOrigin: http://localhost:8")).isEqualTo(403);
    assertThat(sendEcho(token, "Host: localhost:9\r\nOrigin: null")).isEqualTo(403);
    assertThat(sendEcho(token, "Host: 127.0.0.1.invalid")).isEqualTo(403);
  }

  private String readToken(String name) throws IOException {
    return Files.readString(directory.resolve(name)).strip();
  }

  /** Uses a socket, because HTTP clients do not let the caller set the Host header. */
  private int sendEcho(String token, String headers) throws IOException {
    try (Socket socket = new Socket(server.getAddress().getHost(), server.getAddress().getPort())) {
      String request =
          "POST /api/v1/echo HTTP/1.1\r\n%s\r\nAuthorization: Bearer %s\r\nContent-Length: 2\r\n\r\n\"\""
              .formatted(headers, token);
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
      String statusLine =
          new String(socket.getInputStream().readNBytes(12), StandardCharsets.UTF_8);
      return Integer.parseInt(statusLine.substring("HTTP/1.1 ".length()));
    }
  }
}
