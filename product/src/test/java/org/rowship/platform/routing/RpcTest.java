package org.rowship.platform.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.rowship.core.version.CounterSet;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.task.TaskGroup;

class RpcTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Endpoint<String, String> ECHO =
      new Endpoint<>("echo", String.class, String.class);

  private final TaskGroup tasks = new TaskGroup();
  private final InMemoryNetwork network = new InMemoryNetwork();
  private final Rpc client = new Rpc(network.createRouter(1), tasks);
  private final Rpc server = new Rpc(network.createRouter(2), tasks);

  @AfterEach
  void closeTasks() {
    tasks.close();
  }

  @Test
  void passesSenderAndRequestToHandler() throws Exception {
    server.register(ECHO, (senderId, text) -> senderId + ":" + text);
    assertThat(client.call(2, ECHO, "žaba", TIMEOUT)).isEqualTo("1:žaba");
  }

  @Test
  void carriesVersionVectorExactly() throws Exception {
    var endpoint = new Endpoint<>("knowledge", VersionVector.class, VersionVector.class);
    server.register(endpoint, (senderId, versionVector) -> versionVector);
    VersionVector versionVector =
        VersionVector.of(Long.MAX_VALUE - 1, CounterSet.of(1, 2, 9, 1L << 60));
    assertThat(client.call(2, endpoint, versionVector, TIMEOUT)).isEqualTo(versionVector);
  }

  @Test
  void reportsHandlerFailure() {
    server.register(
        ECHO,
        (senderId, text) -> {
          throw new IllegalArgumentException("unknown table");
        });
    assertThatThrownBy(() -> client.call(2, ECHO, "", TIMEOUT))
        .isInstanceOfSatisfying(RpcException.class, e -> assertThat(e.isTimeout()).isFalse())
        .hasMessage("echo at office 2: unknown table");
  }

  @Test
  void reportsUnknownEndpoint() {
    assertThatThrownBy(() -> client.call(2, ECHO, "", TIMEOUT)).hasMessageContaining("no handler");
  }

  @Test
  void reportsOversizedResponse() {
    server.register(ECHO, (senderId, text) -> "x".repeat(RpcMessage.MAX_JSON_BYTES));
    assertThatThrownBy(() -> client.call(2, ECHO, "", TIMEOUT))
        .hasMessageContaining("the limit is");
  }

  @Test
  void timesOutWhenOfficeIsUnreachable() {
    network.setReachable(2, false);
    assertThatThrownBy(() -> client.call(2, ECHO, "", Duration.ofMillis(20)))
        .isInstanceOfSatisfying(RpcException.class, e -> assertThat(e.isTimeout()).isTrue());
  }

  @Test
  void failsOpenCallsOnClose() {
    network.setReachable(2, false);
    CompletableFuture<String> call = client.callAsync(2, ECHO, "", Duration.ofDays(1));
    tasks.close();
    assertThatThrownBy(call::join).hasMessageContaining("session has ended");
  }
}
