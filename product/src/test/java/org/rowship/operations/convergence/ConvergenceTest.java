package org.rowship.operations.convergence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.rowship.operations.status.FakeReplication.createChanges;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.core.version.VersionVector;
import org.rowship.operations.convergence.Convergence.Delay;
import org.rowship.operations.status.FakeReplication;
import org.rowship.operations.status.StatusService;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.admin.AdminServer;
import org.rowship.platform.routing.InMemoryNetwork;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.task.TaskGroup;
import org.rowship.storage.catalog.MigrationProgress;
import org.rowship.storage.log.ChannelStatus;

/** Waits at depot-1 (ID 4). The other leaf is depot-2 (ID 5), four links away. */
class ConvergenceTest {
  private static final Duration LONG_TIMEOUT = Duration.ofSeconds(60);

  private final TaskGroup tasks = new TaskGroup();
  private final InMemoryNetwork network = new InMemoryNetwork();
  private final Map<Integer, FakeReplication> offices = new HashMap<>();
  private AdminServer admin;
  private AdminClient client;

  @BeforeEach
  void startOffices(@TempDir Path directory) throws IOException {
    admin = tasks.register(new AdminServer(HostAndPort.fromParts("127.0.0.1", 0), directory));
    client = new AdminClient(admin.getAddress(), directory);
    Topology topology = FakeReplication.createTree(2, 2);
    for (Office office : topology.offices()) {
      FakeReplication replication = new FakeReplication(office.id(), topology, network);
      offices.put(office.id(), replication);
      Rpc rpc = new Rpc(network.createRouter(office.id()), tasks);
      StatusService status =
          new StatusService(
              replication,
              rpc,
              replication::getUnmergedNeighborIds,
              List::of,
              Map::of,
              () -> null,
              Set::of,
              List::of,
              () -> false);
      ProbeService probes =
          new ProbeService(
              replication,
              rpc,
              () -> CompletableFuture.completedFuture(true),
              () -> CompletableFuture.completedFuture(VersionVector.EMPTY),
              () -> false,
              tableNames -> false,
              List::of,
              () -> new PartitionedForeignKeys(0, List.of()),
              List::of,
              () -> CompletableFuture.completedFuture(null),
              Set::of,
              tasks);
      if (office.id() == 4) {
        probes.registerEndpoint(admin, Map::of, () -> false);
        admin.register(StatusService.GET, status::getStatus);
      }
    }
  }

  @AfterEach
  void closeTasks() {
    tasks.close();
  }

  @Test
  void waitsForChangesThatAreNotYetCaptured() throws Exception {
    offices.get(5).uncaptured = createChanges(5, 3);
    offices.values().forEach(office -> office.applied = createChanges(5, 2));
    assertThat(Convergence.tryAwaitConvergence(client, Duration.ZERO).converged()).isFalse();
    offices.values().forEach(office -> office.applied = createChanges(5, 3));
    assertThat(Convergence.tryAwaitConvergence(client, LONG_TIMEOUT).converged()).isTrue();
  }

  @Test
  void waitsUntilEachOfficeHasFlushed() throws Exception {
    offices.get(5).flush = new CompletableFuture<>();
    assertThat(Convergence.tryAwaitConvergence(client, Duration.ZERO).converged()).isFalse();
    offices.get(5).flush.complete(null);
    assertThat(Convergence.tryAwaitConvergence(client, LONG_TIMEOUT).converged()).isTrue();
  }

  @Test
  void waitsForChangesOfMigrationThatRunsAfterTheFirstCapture() throws Exception {
    FakeReplication depot = offices.get(5);
    AtomicInteger captureCount = new AtomicInteger();
    offices.values().forEach(office -> office.versionSupplier = () -> new MigrationProgress(1, 1));
    depot.versionSupplier =
        () -> {
          if (captureCount.getAndIncrement() == 0) {
            return new MigrationProgress(0, 0);
          }
          depot.uncaptured = createChanges(5, 3);
          return new MigrationProgress(1, 1);
        };
    assertThat(Convergence.tryAwaitConvergence(client, Duration.ofSeconds(2)).converged())
        .isFalse();
    offices.values().forEach(office -> office.applied = createChanges(5, 3));
    assertThat(Convergence.tryAwaitConvergence(client, LONG_TIMEOUT).converged()).isTrue();
  }

  @Test
  void ignoresMigrationsThatAreIssuedAfterTheCall() throws Exception {
    for (FakeReplication office : offices.values()) {
      AtomicInteger version = new AtomicInteger();
      office.versionSupplier =
          () -> new MigrationProgress(version.get(), version.incrementAndGet());
    }
    assertThat(Convergence.tryAwaitConvergence(client, LONG_TIMEOUT).converged()).isTrue();
  }

  @Test
  void waitsForChangesOfOfficeThatIsNoLongerMember() throws Exception {
    offices.get(3).logged = createChanges(99, 1);
    assertThat(Convergence.tryAwaitConvergence(client, Duration.ZERO).converged()).isFalse();
  }

  @Test
  void namesDisconnectedOfficeAndReturnsAfterReconnection() throws Exception {
    network.setReachable(5, false);
    assertThat(Convergence.tryAwaitConvergence(client, Duration.ofSeconds(2)).behind())
        .anySatisfy(delay -> assertThat(delay.toString()).contains("depot-2", "to hub-2 is down"));
    tasks.start("heal", () -> network.setReachable(5, true));
    assertThat(Convergence.tryAwaitConvergence(client, LONG_TIMEOUT).converged()).isTrue();
  }

  @Test
  void namesOfficeWithoutFirstCopy() throws Exception {
    offices.get(5).hasRows = false;
    assertThat(Convergence.tryAwaitConvergence(client, Duration.ZERO).behind())
        .contains(new Delay("depot-2", "it does not have its first copy of the rows"));
  }

  @Test
  void namesCauseOfBlockedChannel() throws Exception {
    offices.values().forEach(office -> office.logged = office.applied = createChanges(1, 2));
    offices.get(5).applied = createChanges(1, 1);
    offices.get(5).blockedChannels =
        List.of(new ChannelStatus(1, Instant.now().minusSeconds(30), "row lock"));
    assertThat(Convergence.tryAwaitConvergence(client, Duration.ZERO).formatText())
        .contains("depot-2: the changes of head have been blocked", "row lock");
  }

  @Test
  void reportsStoppedAgentAtTimeout() {
    admin.close();
    assertThatThrownBy(() -> Convergence.tryAwaitConvergence(client, Duration.ofMillis(100)))
        .hasMessageContaining("does not respond");
  }
}
