package org.rowship.operations.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.operations.status.FakeReplication.createChanges;

import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.rowship.core.route.Route;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.operations.merge.MergeStatus;
import org.rowship.operations.status.NetworkStatus.Severity;
import org.rowship.operations.status.OfficeStatus.Bottleneck;
import org.rowship.operations.status.OfficeStatus.LinkState;
import org.rowship.platform.routing.InMemoryNetwork;
import org.rowship.platform.routing.Rpc;
import org.rowship.platform.task.TaskGroup;
import org.rowship.storage.log.ChannelStatus;

/** Runs the samplers and exchanges of 200 offices, each with its own clock, and looks from one. */
class TreeAnalyzerTest {
  private static final int HUB_1 = 2;
  private static final int HUB_2 = 3;
  private static final int DEPOT_1 = 8;
  private static final int DEPOT_2 = 9;

  private final Topology topology = FakeReplication.createTree(6, 193);
  private final TaskGroup tasks = new TaskGroup();
  private final InMemoryNetwork network = new InMemoryNetwork();
  private final AtomicLong millis = new AtomicLong();
  private final Map<Integer, FakeReplication> offices = new HashMap<>();
  private final Map<Integer, ReportSampler> samplers = new HashMap<>();
  private final Map<Integer, ReportExchange> exchanges = new HashMap<>();
  private final Map<Integer, OfficeHealth> healthByOffice = new ConcurrentHashMap<>();

  TreeAnalyzerTest() {
    for (Office office : topology.offices()) {
      int id = office.id();
      long offset = Duration.ofDays(id).toMillis();
      FakeReplication replication = new FakeReplication(id, topology, network);
      ReportSampler sampler =
          new ReportSampler(
              replication,
              replication::getUnmergedNeighborIds,
              List::of,
              () -> millis.get() + offset);
      Rpc rpc = new Rpc(network.createRouter(id), tasks);
      offices.put(id, replication);
      samplers.put(id, sampler);
      exchanges.put(
          id,
          new ReportExchange(
              replication,
              rpc,
              unanswered -> sampler.createReport(null, healthByOffice.get(id), unanswered),
              () -> millis.get() + offset));
    }
  }

  @AfterEach
  void closeTasks() {
    tasks.close();
  }

  @Test
  void showsWholeTreeFromDepotInFewBytes() throws InterruptedException {
    assertThat(analyzeOffices())
        .hasSize(200)
        .allMatch(office -> office.reachable() && office.bottleneck() == Bottleneck.NONE)
        .allMatch(office -> ProblemFinder.findProblems(office, StatusRequest.ONCE).isEmpty());
    assertThat(network.getByteCounter(DEPOT_1).get()).isBetween(100L, 5000L);
    assertThat(network.getByteCounter(HUB_1).get()).isLessThan(30_000);
  }

  @Test
  void showsNothingBehindDisconnectedLinkAsCurrent() throws InterruptedException {
    offices.get(HUB_2).backlogRowsByPeer.put(1, 70L);
    offices.get(1).backlogRowsByPeer.put(HUB_2, 30L);
    offices.get(HUB_2).unmergedNeighborIds = List.of(1);
    analyzeOffices();
    network.setReachable(HUB_2, false);
    assertThat(listProblems(HUB_2)).singleElement().asString().startsWith("warning:");
    advanceSeconds(4000);
    offices.get(1).backlogAge = Duration.ofSeconds(4100);

    OfficeStatus hub = analyzeOffice(HUB_2);
    assertThat(hub.link().state()).isEqualTo(LinkState.DISCONNECTED);
    assertThat(hub.link().toParent().backlogRows()).isNull();
    assertThat(hub.link().fromParent().backlogRows()).isEqualTo(30);
    assertThat(hub.applyBacklogRows()).isNull();
    assertThat(hub.lagSeconds()).isBetween(4100.0, 4110.0);
    assertThat(hub.secondsToConverge()).isNull();
    assertThat(ProblemFinder.findProblems(hub, StatusRequest.ONCE))
        .singleElement()
        .matches(problem -> problem.severity() == Severity.CRITICAL);

    OfficeStatus depot = analyzeOffice(DEPOT_2);
    assertThat(depot.reachable()).isFalse();
    assertThat(depot.link().state()).isEqualTo(LinkState.UNKNOWN);
    assertThat(depot.lagSeconds()).isNull();
    assertThat(depot.reportAgeSeconds()).isEqualTo(4000);
    assertThat(ProblemFinder.findProblems(depot, StatusRequest.ONCE)).isEmpty();
  }

  @Test
  void estimatesNetworkLimitedBacklog() throws InterruptedException {
    offices.get(HUB_2).backlogRowsByPeer.put(DEPOT_2, 10_000L);
    advanceSeconds(2);
    assertThat(analyzeOffice(DEPOT_2).secondsToConverge()).isNull();
    offices.get(HUB_2).backlogRowsByPeer.put(DEPOT_2, 8_000L);
    OfficeStatus depot = analyzeOffice(DEPOT_2);
    assertThat(depot.bottleneck()).isEqualTo(Bottleneck.NETWORK);
    assertThat(depot.secondsToConverge()).isEqualTo(8);
  }

  @Test
  void namesALinkThatIsTooSlowForTheEditRate() throws InterruptedException {
    FakeReplication hub = offices.get(HUB_2);
    hub.backlogAge = Duration.ofSeconds(10);
    for (long second = 1; second <= 31; second++) {
      hub.backlogRowsByPeer.put(DEPOT_2, 1000 * second);
      hub.sentRowsBySaturatedPeer.put(DEPOT_2, 2000 * second);
      advanceSeconds(1);
    }
    assertThat(listProblems(DEPOT_2))
        .singleElement()
        .asString()
        .contains(
            "the link from hub-2 is too slow: it carries 0.40 Mbit/s, but 3,000 changes/s need about 0.60",
            "give the link more bandwidth");
    assertThat(listProblems(HUB_2)).isEmpty();
  }

  @Test
  void estimatesApplyLimitedBacklog() throws InterruptedException {
    offices.get(DEPOT_2).logged = createChanges(1, 1000);
    advanceSeconds(4);
    offices.get(DEPOT_2).applied = createChanges(1, 200);
    OfficeStatus depot = analyzeOffice(DEPOT_2);
    assertThat(depot.bottleneck()).isEqualTo(Bottleneck.APPLY);
    assertThat(depot.applyBacklogRows()).isEqualTo(800);
    assertThat(depot.secondsToConverge()).isEqualTo(16);
  }

  @Test
  void keepsExactLagOfBlockedChannel() throws InterruptedException {
    offices.get(DEPOT_2).logged = createChanges(1, 1);
    offices.get(DEPOT_2).unmergedNeighborIds = List.of(HUB_2);
    offices.get(DEPOT_2).blockedChannels =
        List.of(new ChannelStatus(1, Instant.now().minusSeconds(500), "row lock"));
    for (int second = 0; second < 500; second++) {
      advanceSeconds(1);
    }
    OfficeStatus depot = analyzeOffice(DEPOT_2);
    assertThat(depot.bottleneck()).isEqualTo(Bottleneck.BLOCKED);
    assertThat(depot.applyLagSeconds()).isEqualTo(500);
    assertThat(ProblemFinder.findProblems(depot, StatusRequest.ONCE).toString())
        .contains("row lock", "suspended until it has caught up with hub-2");
  }

  @Test
  void neverSuggestsRetiringOfficeWithoutKnownLongOutage() throws InterruptedException {
    offices.get(1).lastContact = null;
    network.setReachable(HUB_2, false);
    assertThat(listProblems(HUB_2))
        .singleElement()
        .asString()
        .contains("last contact unknown")
        .doesNotContain("retire");
    offices.get(1).lastContact = Instant.now();
    assertThat(listProblems(HUB_2)).singleElement().asString().endsWith("it reconnects by itself");
    offices.get(1).lastContact = Instant.now().minus(Duration.ofDays(3));
    assertThat(listProblems(HUB_2))
        .singleElement()
        .asString()
        .endsWith("run 'rowship doctor' at hub-2");
    offices.get(1).lastContact = Instant.now().minus(Duration.ofDays(8));
    assertThat(listProblems(HUB_2))
        .singleElement()
        .asString()
        .contains("only if it will never return");

    network.setReachable(DEPOT_1, false);
    offices.get(DEPOT_1).lastContact = offices.get(1).lastContact;
    assertThat(listProblems(DEPOT_1))
        .singleElement()
        .asString()
        .endsWith("run 'rowship doctor' at hub-1");
  }

  @Test
  void reportsUnresponsiveDatabaseOfAnotherOffice() throws InterruptedException {
    setHealth(DEPOT_2, 7, null);
    assertThat(listProblems(DEPOT_2))
        .singleElement()
        .asString()
        .startsWith("critical: its database has not answered");
    assertThat(analyzeOffice(DEPOT_2).link().toParent().backlogRows()).isNull();
  }

  @Test
  void reportsEachLongWaitWithCommand() throws InterruptedException {
    Instant start = Instant.now().minusSeconds(61);
    offices.get(1).unmergedNeighborIds = List.of(HUB_2);
    offices.get(1).blockedChannels =
        List.of(
            new ChannelStatus(
                HUB_1,
                start,
                "a long error".repeat(500) + "; run 'rowship conflict set-aside' there"),
            new ChannelStatus(HUB_2, start.plusSeconds(1), "a token transfer waits"));
    setHealth(
        1,
        0,
        new MergeStatus(3, "division by zero", true, 5, 61),
        new OfficeHealth.Wait(61, "migration 2 waits"),
        new OfficeHealth.Wait(1, "a brief wait"));
    assertThat(listProblems(1))
        .satisfiesExactly(
            problem ->
                assertThat(problem)
                    .contains("hub-1", "a long error")
                    .endsWith("set-aside' there")
                    .hasSizeLessThan(1000),
            problem ->
                assertThat(problem).contains("a token transfer waits", "run 'rowship doctor'"),
            problem ->
                assertThat(problem).contains("tokens are suspended", "run 'rowship office vouch'"),
            problem -> assertThat(problem).contains("migration 2 waits", "run 'rowship doctor'"),
            problem -> assertThat(problem).contains("merging conflicts is suspended"),
            problem -> assertThat(problem).contains("3 conflicts", "division by zero"));
  }

  private void advanceSeconds(int seconds) {
    samplers.values().forEach(ReportSampler::recordSample);
    millis.addAndGet(seconds * 1000L);
  }

  private List<OfficeStatus> analyzeOffices() throws InterruptedException {
    exchanges.get(DEPOT_1).refreshReports(Duration.ZERO, Duration.ofSeconds(60));
    return TreeAnalyzer.analyzeOffices(
        new Route(DEPOT_1, topology, Map.of()),
        new ReportSet(DEPOT_1, exchanges.get(DEPOT_1).getReports(), ReportSet.MAX_RESPONSE_TIME),
        Map.of());
  }

  private List<String> listProblems(int officeId) throws InterruptedException {
    return ProblemFinder.findProblems(analyzeOffice(officeId), StatusRequest.ONCE).stream()
        .map(problem -> problem.severity() + ": " + problem.message())
        .toList();
  }

  private void setHealth(
      int officeId, long queryWaitSeconds, MergeStatus merge, OfficeHealth.Wait... waits) {
    healthByOffice.put(
        officeId,
        new OfficeHealth(
            100, queryWaitSeconds, 0L, null, null, merge, List.of(waits), false, null, null));
  }

  private OfficeStatus analyzeOffice(int officeId) throws InterruptedException {
    return analyzeOffices().stream()
        .filter(office -> office.id() == officeId)
        .findAny()
        .orElseThrow();
  }
}
