package org.rowship.cluster.bench;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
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
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.rowship.cluster.LocalCluster;
import org.rowship.cluster.LocalOffice;
import org.rowship.platform.database.Sql;

/**
 * Clients acquire rows of {@code rate} in a {@link FreightNetwork} and increment their revision.
 */
public final class TokenBenchmark {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final String ACQUIRE = "CALL rowship.acquire_token('rate', ?::jsonb, '5 min')";
  private static final int SPREAD_KEYS_PER_CALL = 100;

  private final LocalCluster cluster;
  private final FreightNetwork network;
  private final Options options;
  private final Set<Increment> increments = ConcurrentHashMap.newKeySet();
  private final LongAdder refusedCount = new LongAdder();

  private record Increment(int id, int revision) {}

  private record EpochSample(long epochSum, double seconds) {}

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
      long refusedCount)
      implements BenchmarkResult {
    @Override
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
      cluster.waitUntilConverged(TIMEOUT);
      spreadTokens();
      Histogram loaded = new ConcurrentHistogram(3);
      double handoffsPerSecond = runLoad(head, loaded);
      cluster.waitUntilConverged(TIMEOUT);
      Histogram uncontended = runUncontended();
      checkIncrements();
      return new Result(
          handoffsPerSecond,
          new Latency(loaded),
          new Latency(uncontended),
          increments.size(),
          refusedCount.sum());
    }
  }

  /** Returns the handoffs/s. The clients connect, warm up and are measured without a pause. */
  private double runLoad(Connection head, Histogram micros) throws Exception {
    List<Connection> connections = new ArrayList<>();
    try {
      for (LocalOffice office : cluster.getOffices()) {
        for (int index = 0; index < options.clientCount(); index++) {
          connections.add(office.connect());
        }
      }
      long startNanos = System.nanoTime() + options.duration().toNanos();
      long endNanos = startNanos + options.duration().toNanos();
      List<Callable<Boolean>> tasks = new ArrayList<>();
      for (Connection connection : connections) {
        tasks.add(
            () -> {
              for (long now = System.nanoTime(); now < endNanos; now = System.nanoTime()) {
                long elapsedMicros = incrementRows(connection, drawIds());
                if (now >= startNanos) {
                  micros.recordValue(elapsedMicros);
                }
              }
              return true;
            });
      }
      FutureTask<Double> rate =
          new FutureTask<>(() -> measureHandoffRate(head, startNanos, endNanos));
      tasks.add(0, Executors.callable(rate, true));
      runClients(tasks);
      return rate.get();
    } finally {
      for (Connection connection : connections) {
        connection.close();
      }
    }
  }

  private int[] drawIds() {
    return ThreadLocalRandom.current()
        .doubles(options.keysPerCall())
        .mapToInt(uniform -> 1 + (int) (Math.pow(uniform, options.skew()) * options.keyCount()))
        .toArray();
  }

  /** A handoff between two offices is a release and a grant, and each raises the epoch by one. */
  private static double measureHandoffRate(Connection head, long startNanos, long endNanos)
      throws InterruptedException, SQLException {
    EpochSample first = sampleEpochs(head, startNanos);
    EpochSample last = sampleEpochs(head, endNanos);
    return (last.epochSum() - first.epochSum()) / 2.0 / (last.seconds() - first.seconds());
  }

  private static EpochSample sampleEpochs(Connection head, long atNanos)
      throws InterruptedException, SQLException {
    TimeUnit.NANOSECONDS.sleep(atNanos - System.nanoTime());
    return Sql.queryOne(
        head,
        "SELECT sum(_token_epoch), extract(epoch FROM now()) FROM rate",
        row -> new EpochSample(row.getLong(1), row.getDouble(2)));
  }

  /** Gives each office an equal share of the tokens, so that most calls need a whole handoff. */
  private void spreadTokens() throws InterruptedException, ExecutionException {
    List<LocalOffice> offices = cluster.getOffices();
    List<Callable<Boolean>> clients = new ArrayList<>();
    for (LocalOffice office : offices) {
      List<String> keys =
          IntStream.iterate(
                  clients.size() + 1, id -> id <= options.keyCount(), id -> id + offices.size())
              .mapToObj(TokenBenchmark::formatKey)
              .toList();
      clients.add(
          () -> {
            try (Connection connection = office.connect()) {
              for (List<String> part : Lists.partition(keys, SPREAD_KEYS_PER_CALL)) {
                Sql.update(connection, ACQUIRE, part.toString());
              }
            }
            return true;
          });
    }
    runClients(clients);
  }

  private static String formatKey(int id) {
    return "{\"id\": " + id + "}";
  }

  private static void runClients(List<Callable<Boolean>> clients)
      throws InterruptedException, ExecutionException {
    ExecutorService executor = Executors.newCachedThreadPool();
    try {
      for (Future<Boolean> client : executor.invokeAll(clients)) {
        client.get();
      }
    } finally {
      executor.shutdownNow();
    }
  }

  /** Two depots below different hubs take one row in turn, so each call is a whole handoff. */
  private Histogram runUncontended() throws SQLException {
    Histogram micros = new Histogram(3);
    long endNanos = System.nanoTime() + options.duration().toNanos();
    try (Connection first = cluster.getOffice(network.getProbeSourceName()).connect();
        Connection second = cluster.getOffice(network.getProbeTargetName()).connect()) {
      while (System.nanoTime() < endNanos) {
        micros.recordValue(incrementRows(first, new int[] {1}));
        micros.recordValue(incrementRows(second, new int[] {1}));
      }
    }
    return micros;
  }

  /** Returns the microseconds that acquiring the tokens took. */
  private long incrementRows(Connection connection, int[] ids) throws SQLException {
    String keys = Arrays.stream(ids).mapToObj(TokenBenchmark::formatKey).toList().toString();
    long startNanos = System.nanoTime();
    Sql.update(connection, ACQUIRE, keys);
    long elapsedMicros = TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos);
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
    return elapsedMicros;
  }

  private void checkIncrements()
      throws IOException, InterruptedException, SQLException, TimeoutException {
    cluster.waitUntilConverged(TIMEOUT);
    for (LocalOffice office : cluster.getOffices()) {
      try (Connection connection = office.connect()) {
        long total = Sql.queryLong(connection, "SELECT sum(revision) FROM rate");
        long conflictCount = Sql.queryLong(connection, "SELECT count(*) FROM rowship.conflict");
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
}
