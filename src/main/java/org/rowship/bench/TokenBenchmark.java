package org.rowship.bench;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.rowship.cluster.LocalCluster;
import org.rowship.cluster.LocalOffice;
import org.rowship.config.OfficeDirectory;
import org.rowship.convergence.Convergence;
import org.rowship.database.Sql;

/**
 * Clients acquire rows of {@code rate} in a {@link FreightNetwork} and increment their revision.
 */
public final class TokenBenchmark {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  private final LocalCluster cluster;
  private final FreightNetwork network;
  private final Options options;
  private final Set<Increment> increments = ConcurrentHashMap.newKeySet();
  private final LongAdder refusedCount = new LongAdder();

  private record Increment(int id, int revision) {}

  /**
   * The size of a run.
   *
   * @param clientCount for each office
   * @param skew a key is drawn as {@code keyCount} times a uniform number to this power
   */
  public record Options(
      int keyCount, int clientCount, int keysPerCall, double skew, Duration duration) {
    public Options {
      checkArgument(
          keyCount >= FreightNetwork.RATE_COUNT,
          "--keys must be at least %s",
          FreightNetwork.RATE_COUNT);
      checkArgument(
          clientCount > 0 && keysPerCall > 0, "--clients and --keys-per-call must be positive");
      checkArgument(skew >= 1, "--skew must be at least 1, but is %s", skew);
      checkArgument(duration.toMillis() > 0, "--duration must be positive");
    }
  }

  /** The time that {@code acquire_token} took. */
  public record Latency(long callCount, double p50Ms, double p99Ms) {
    Latency(Histogram micros) {
      this(
          micros.getTotalCount(),
          micros.getValueAtPercentile(50) / 1e3,
          micros.getValueAtPercentile(99) / 1e3);
    }

    String formatText() {
      return String.format(
          Locale.ROOT, "p50 %.1f ms, p99 %.1f ms in %,d calls", p50Ms, p99Ms, callCount);
    }
  }

  /**
   * The figures of a run.
   *
   * @param handoffsPerSecond half the releases and grants, so a move to or from the head office
   *     counts half
   * @param refusedCount writes that came too late after their acquire, and were skipped
   */
  public record Result(
      double handoffsPerSecond,
      Latency loaded,
      Latency uncontended,
      long incrementCount,
      long refusedCount) {
    public String formatText() {
      return String.format(
          Locale.ROOT,
          "Skewed load:  %,.0f handoffs/s; %s%nUncontended:  %s%nChecked:      %,d increments; %,d writes were refused",
          handoffsPerSecond,
          loaded.formatText(),
          uncontended.formatText(),
          incrementCount,
          refusedCount);
    }
  }

  public TokenBenchmark(LocalCluster cluster, FreightNetwork network, Options options) {
    this.cluster = cluster;
    this.network = network;
    this.options = options;
  }

  /** Throws {@link IllegalStateException} if an increment was repeated or lost. */
  public Result run() throws Exception {
    try (Connection head = cluster.getHead().connect()) {
      Sql.update(
          head,
          "INSERT INTO rate SELECT n, 0, 0, 1 FROM generate_series(?, ?) n",
          FreightNetwork.RATE_COUNT + 1,
          options.keyCount());
      waitUntilConverged();
      runLoad(); // Warms up the agents, and spreads the tokens.
      long startEpochs = queryLong(head, "SELECT sum(_token_epoch) FROM rate");
      long startNanos = System.nanoTime();
      Histogram loaded = runLoad();
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      // A handoff between two offices is a release and a grant.
      double handoffCount =
          (queryLong(head, "SELECT sum(_token_epoch) FROM rate") - startEpochs) / 2.0;
      waitUntilConverged();
      Histogram uncontended = runUncontended();
      checkIncrements();
      return new Result(
          handoffCount / seconds,
          new Latency(loaded),
          new Latency(uncontended),
          increments.size(),
          refusedCount.sum());
    }
  }

  private Histogram runLoad() throws InterruptedException, ExecutionException {
    Histogram micros = new ConcurrentHistogram(3);
    long endNanos = System.nanoTime() + options.duration().toNanos();
    IntSupplier keys =
        () ->
            1
                + (int)
                    (Math.pow(ThreadLocalRandom.current().nextDouble(), options.skew())
                        * options.keyCount());
    List<Callable<Boolean>> clients = new ArrayList<>();
    for (LocalOffice office : cluster.getOffices()) {
      for (int index = 0; index < options.clientCount(); index++) {
        clients.add(
            () -> {
              try (Connection connection = office.connect()) {
                while (System.nanoTime() < endNanos) {
                  incrementRows(
                      connection,
                      IntStream.generate(keys).limit(options.keysPerCall()).toArray(),
                      micros);
                }
              }
              return true;
            });
      }
    }
    ExecutorService executor = Executors.newCachedThreadPool();
    try {
      for (Future<Boolean> client : executor.invokeAll(clients)) {
        client.get();
      }
    } finally {
      executor.shutdownNow();
    }
    return micros;
  }

  /** Two depots below different hubs take one row in turn, so each call is a whole handoff. */
  private Histogram runUncontended() throws SQLException {
    Histogram micros = new Histogram(3);
    long endNanos = System.nanoTime() + options.duration().toNanos();
    try (Connection first = cluster.getOffice(network.getProbeSourceName()).connect();
        Connection second = cluster.getOffice(network.getProbeTargetName()).connect()) {
      while (System.nanoTime() < endNanos) {
        incrementRows(first, new int[] {1}, micros);
        incrementRows(second, new int[] {1}, micros);
      }
    }
    return micros;
  }

  private void incrementRows(Connection connection, int[] ids, Histogram micros)
      throws SQLException {
    String keys = Arrays.stream(ids).mapToObj(id -> "{\"id\": " + id + "}").toList().toString();
    long startNanos = System.nanoTime();
    Sql.update(connection, "CALL rowship.acquire_token('rate', ?::jsonb, '5 min')", keys);
    micros.recordValue(TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos));
    try {
      for (Increment increment :
          Sql.query(
              connection,
              """
              UPDATE rate SET revision = revision + 1
              WHERE id = ANY (ARRAY(SELECT id FROM rate WHERE id = ANY (?) ORDER BY id FOR UPDATE)) RETURNING id, revision
              """,
              row -> new Increment(row.getInt(1), row.getInt(2)),
              ids)) {
        checkState(increments.add(increment), "two clients wrote %s", increment);
      }
    } catch (SQLException e) {
      if (!"RS001".equals(e.getSQLState())) {
        throw e;
      }
      refusedCount.increment();
    }
  }

  private void checkIncrements()
      throws IOException, InterruptedException, SQLException, TimeoutException {
    waitUntilConverged();
    for (LocalOffice office : cluster.getOffices()) {
      try (Connection connection = office.connect()) {
        long total = queryLong(connection, "SELECT sum(revision) FROM rate");
        long conflictCount = queryLong(connection, "SELECT count(*) FROM rowship.conflict");
        checkState(
            total == increments.size() && conflictCount == 0,
            "%s has %s increments and %s conflicts, expected %s and none",
            office.getName(),
            total,
            conflictCount,
            increments.size());
      }
    }
  }

  private void waitUntilConverged() throws IOException, InterruptedException, TimeoutException {
    Convergence.await(OfficeDirectory.open(cluster.getHead().getDirectory()), TIMEOUT);
  }

  private static long queryLong(Connection connection, String sql) throws SQLException {
    return Sql.queryOne(connection, sql, row -> row.getLong(1));
  }
}
