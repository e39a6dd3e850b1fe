package org.rowship.cluster.bench;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.PrintStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.rowship.cluster.process.Parallel;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Sql;
import org.rowship.storage.log.VersionVectorStore;

/**
 * Times the same catch-up in Rowship and in PostgreSQL's logical replication, in turn. Both use the
 * two servers of a head office and its depot, and the same schema, in separate databases.
 */
public final class NativeComparison {
  private static final String DIGEST =
      """
      SELECT count(*) || ' rows, hash ' || sum(hashtextextended((id, customer_id, tracking_code, origin_depot,
        destination_depot, status, weight_kg, price, note, updated_at, revision)::text, 0))
        || ', rate revisions ' || (SELECT sum(revision) FROM rate)
        || ', customer revisions ' || (SELECT sum(revision) FROM customer) FROM shipment
      """;

  private final Deployment deployment;
  private final ScenarioOptions options;
  private final PrintStream log;

  /** The receiver's catch-up in each run. */
  public record Result(
      Workload workload,
      List<ScenarioResult.Usage> rowship,
      List<ScenarioResult.Usage> nativeReplication)
      implements BenchmarkResult {
    @Override
    public String formatText() {
      return "%-14s Rowship %s s, native %s s, ratio %s"
          .formatted(
              workload,
              formatRuns(index -> rowship.get(index).seconds()),
              formatRuns(index -> nativeReplication.get(index).seconds()),
              formatRuns(
                  index -> nativeReplication.get(index).seconds() / rowship.get(index).seconds()));
    }

    private String formatRuns(IntFunction<Double> getValue) {
      return IntStream.range(0, rowship.size())
          .mapToObj(index -> String.format(Locale.ROOT, "%.2f", getValue.apply(index)))
          .collect(Collectors.joining(" / "));
    }
  }

  @FunctionalInterface
  private interface LinkSwitch {
    void setCut(boolean isCut) throws IOException, SQLException, InterruptedException;
  }

  public NativeComparison(Deployment deployment, ScenarioOptions options, PrintStream log) {
    this.deployment = deployment;
    this.options = options;
    this.log = log;
  }

  public Result run(int runCount) throws IOException, SQLException, InterruptedException {
    BenchOffice depot = deployment.getOffices().get(1);
    BenchOffice publisher = createDatabase(deployment.getHead());
    BenchOffice subscriber = createDatabase(depot);
    createSubscription(publisher, subscriber);
    Result result = new Result(options.workload(), new ArrayList<>(), new ArrayList<>());
    for (int runIndex = 0; runIndex < runCount; runIndex++) {
      result
          .rowship()
          .add(
              measureCatchUp(
                  deployment.getHead(),
                  depot,
                  runIndex,
                  isCut -> deployment.setLinkCut(depot.name(), isCut)));
      result
          .nativeReplication()
          .add(
              measureCatchUp(
                  publisher,
                  subscriber,
                  runIndex,
                  isCut -> setSubscribed(publisher, subscriber, !isCut)));
    }
    return result;
  }

  private BenchOffice createDatabase(BenchOffice office) throws SQLException {
    office.executeAsAdmin(
        "CREATE DATABASE native",
        "ALTER SYSTEM SET wal_retrieve_retry_interval = 200",
        "SELECT pg_reload_conf()");
    String url = office.adminUrl().replaceFirst("[^/]*$", "native");
    BenchOffice database =
        new BenchOffice(office.name(), office.id(), url, url, office.agentArgument());
    database.executeAsAdmin(new FreightNetwork(options).renderSchema());
    return database;
  }

  private void createSubscription(BenchOffice publisher, BenchOffice subscriber)
      throws IOException, SQLException, InterruptedException {
    String seed = new FreightNetwork(options).renderSeed();
    publisher.executeAsAdmin(
        "CREATE PUBLICATION native FOR TABLE "
            + String.join(", ", options.workload().getTableNames()));
    subscriber.executeAsAdmin(
        "CREATE SUBSCRIPTION native CONNECTION %s PUBLICATION native WITH (binary, copy_data = false, create_slot = false, enabled = false)"
            .formatted(Sql.quoteLiteral(publisher.url())));
    // PostgreSQL 18 would log a conflict for each changed row of another replication origin.
    Parallel.forEach(
        List.of(publisher, subscriber),
        office ->
            office.executeAsAdmin(
                "SELECT pg_replication_origin_session_setup('pg_' || oid) FROM pg_subscription",
                seed,
                "SELECT pg_replication_origin_session_reset() FROM pg_subscription"));
    publisher.executeAsAdmin("SELECT pg_create_logical_replication_slot('native', 'pgoutput')");
    setSubscribed(publisher, subscriber, true);
  }

  private void setSubscribed(BenchOffice publisher, BenchOffice subscriber, boolean isSubscribed)
      throws SQLException, InterruptedException {
    subscriber.executeAsAdmin("ALTER SUBSCRIPTION native " + (isSubscribed ? "ENABLE" : "DISABLE"));
    waitUntil(
        publisher,
        "the subscription to " + (isSubscribed ? "start" : "stop"),
        connection ->
            Sql.queryBoolean(
                connection,
                "SELECT active = ? FROM pg_replication_slots WHERE slot_name = 'native'",
                isSubscribed));
  }

  private void waitUntil(
      BenchOffice office, String description, ConnectionPool.Query<Boolean> condition)
      throws SQLException, InterruptedException {
    try (Connection connection = office.connectAsAdmin()) {
      for (long startNanos = System.nanoTime(); !condition.run(connection); Thread.sleep(5)) {
        if (System.nanoTime() - startNanos > options.timeout().toNanos()) {
          throw new SQLException("timed out at " + office.name() + " waiting for " + description);
        }
      }
    }
  }

  /** The backlog was written faster than the agent captures it, unlike one of a real outage. */
  private Markers writeMarkerAndAwaitCapture(int round, BenchOffice sender)
      throws IOException, SQLException, InterruptedException {
    Markers markers = Markers.write(round, List.of(sender));
    boolean hasAgent = sender.equals(deployment.getHead());
    if (hasAgent) {
      waitUntil(
          sender, "the capture of the backlog", connection -> isMarkerCaptured(connection, round));
    }
    return markers;
  }

  private static boolean isMarkerCaptured(Connection connection, int round) throws SQLException {
    return Sql.query(
            connection,
            "SELECT _origin, _origin_counter FROM marker WHERE round = ?",
            row -> new ChangeId(row.getLong(1), row.getLong(2)),
            round)
        .stream()
        .anyMatch(VersionVectorStore.APPLIED.read(connection)::contains);
  }

  private ScenarioResult.Usage measureCatchUp(
      BenchOffice sender, BenchOffice receiver, int runIndex, LinkSwitch link)
      throws IOException, SQLException, InterruptedException {
    List<BenchOffice> both = List.of(sender, receiver);
    try (OfficeMonitor monitor = new OfficeMonitor(receiver)) {
      Markers.write(2 * runIndex, List.of(sender))
          .waitUntilApplied(List.of(monitor), options.timeout(), log);
      link.setCut(true);
      Parallel.forEach(
          both, office -> office.executeAsAdmin("TRUNCATE audit", "VACUUM ANALYZE shipment"));
      new Backlog(options, new ShipmentNumbers(options, runIndex)).writeEdits(sender, List.of());
      Markers markers = writeMarkerAndAwaitCapture(2 * runIndex + 1, sender);
      Parallel.forEach(both, office -> office.executeAsAdmin("CHECKPOINT"));
      OfficeSample start = monitor.takeSample();
      link.setCut(false);
      OfficeSample end =
          requireNonNull(
              markers
                  .waitUntilApplied(List.of(monitor), options.timeout(), log)
                  .get(receiver.name()));
      Set<String> digests = ConcurrentHashMap.newKeySet();
      Parallel.forEach(
          both,
          office -> {
            try (Connection connection = office.connect()) {
              digests.add(Sql.queryString(connection, DIGEST));
            }
          });
      if (digests.size() > 1) {
        throw new IllegalStateException("wrong result: the two copies differ: " + digests);
      }
      return end.computeUsageSince(start);
    }
  }
}
