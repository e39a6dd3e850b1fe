package org.rowship.coordination.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.rowship.coordination.upgrade.ReleaseExchange.Releases;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.OfficeRelease;
import org.rowship.core.topology.Topology;
import org.rowship.operations.status.FakeReplication;
import org.rowship.platform.routing.InMemoryNetwork;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.task.TaskGroup;

@Timeout(300)
class ReleaseExchangeTest {
  private static final List<String> MISSING_FEATURES = List.of("a feature");

  private final Topology topology = FakeReplication.createTree(3, 12);
  private final TaskGroup tasks = new TaskGroup();
  private final InMemoryNetwork network = new InMemoryNetwork();
  private final List<ReleaseExchange> exchanges = new ArrayList<>();

  @AfterEach
  void closeTasks() {
    tasks.close();
  }

  @Test
  void aRestartedOfficeGetsAllEntriesAndCorrectsItsOwn() throws InterruptedException {
    topology.offices().forEach(office -> exchanges.add(createExchange(office)));
    exchangeUntilEqual(MISSING_FEATURES);

    // Its hub does not notice that the link was down.
    exchanges.set(exchanges.size() - 1, createExchange(topology.findOffice(exchanges.size())));
    exchangeUntilEqual(List.of());
  }

  @Test
  void aLinkCarriesOnlyTheChangedEntries() throws Exception {
    ReleaseExchange depot = createExchange(topology.findOffice(5));
    Rpc hub = new Rpc(network.createRouter(2), tasks);
    BlockingQueue<Releases> requests = new LinkedBlockingQueue<>();
    hub.register(
        ReleaseExchange.ENDPOINT,
        (senderId, request) -> {
          requests.add(request);
          return new Releases(List.of(), true);
        });
    List<OfficeRelease> entries =
        IntStream.rangeClosed(6, 100)
            .mapToObj(id -> new OfficeRelease(id, 1, 4, "0.4.0", List.of()))
            .toList();
    assertThat(callDepot(hub, new Releases(entries, null))).hasSize(entries.size());
    depot.announceRelease(List.of());
    assertThat(requests.take().offices()).hasSize(entries.size() + 1);

    OfficeRelease upgraded = entries.get(0).incrementGeneration();
    assertThat(callDepot(hub, new Releases(List.of(upgraded), true))).isEmpty();
    assertThat(callDepot(hub, new Releases(entries.subList(0, 2), true))).containsExactly(upgraded);
    depot.announceRelease(List.of());
    assertThat(requests.take()).isEqualTo(new Releases(List.of(upgraded), true));
  }

  private static List<OfficeRelease> callDepot(Rpc hub, Releases request) throws Exception {
    return hub.call(5, ReleaseExchange.ENDPOINT, request, Duration.ofMinutes(1)).offices();
  }

  private ReleaseExchange createExchange(Office office) {
    return new ReleaseExchange(
        new FakeReplication(office.id(), topology, network),
        new Rpc(network.createRouter(office.id()), tasks));
  }

  /** The last office announces {@code missingFeatures}. */
  private void exchangeUntilEqual(List<String> missingFeatures) throws InterruptedException {
    for (boolean isEqual = false; !isEqual; Thread.sleep(10)) {
      List<Map<Integer, OfficeRelease>> views = new ArrayList<>();
      for (ReleaseExchange exchange : exchanges) {
        boolean isLast = views.size() == exchanges.size() - 1;
        views.add(exchange.announceRelease(isLast ? missingFeatures : List.of()));
      }
      isEqual = views.stream().distinct().count() == 1 && views.get(0).size() == exchanges.size();
    }
    assertThat(exchanges.get(0).getReleases().get(exchanges.size()).missingFeatures())
        .isEqualTo(missingFeatures);
  }
}
