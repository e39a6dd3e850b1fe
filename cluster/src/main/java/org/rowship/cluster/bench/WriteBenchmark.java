package org.rowship.cluster.bench;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.rowship.cluster.TableDigests;
import org.rowship.cluster.process.Parallel;
import org.rowship.platform.database.Sql;

/**
 * Runs each kind of write on a plain copy of {@code shipment} and then on the replicated table,
 * while the agents replicate it to a second office.
 */
public final class WriteBenchmark {
  private static final Duration TIMEOUT = Duration.ofMinutes(30);
  private static final int CLIENT_COUNT = 8;
  private static final String PLAIN_SCHEMA = "plain";
  private static final String VALUE_COLUMNS =
      "customer_id, tracking_code, origin_depot, destination_depot, status, weight_kg, price, note, updated_at";
  private static final String TARGET = "shipment (id, " + VALUE_COLUMNS + ")";

  private static final String BULK_INSERT = "INSERT INTO " + TARGET + " " + selectNewRows(0);
  private static final String UPDATE =
      "UPDATE shipment SET status = 'in_transit', updated_at = now(), revision = revision + 1 WHERE id";
  private static final String DELETE = "DELETE FROM shipment WHERE id";
  private static final List<String> SINGLE_STATEMENTS =
      List.of(
          "INSERT INTO "
              + TARGET
              + " SELECT n, 1, 'PF' || n, 1, n % 40, 'booked', 3.5, 4.5, 'dock', now() FROM (SELECT ?::int8 AS n) parameter",
          UPDATE + " = ?",
          DELETE + " = ?");

  /**
   * The WAL sender's times are CPU microseconds for each row. It also reads the plain table's WAL.
   */
  public record Measurement(
      String name,
      double plainRowsPerSecond,
      double rowsPerSecond,
      double plainWalSenderMicros,
      double walSenderMicros) {
    String formatText() {
      return String.format(
          Locale.ROOT,
          "%-15s %,9.0f rows/s, plain %,9.0f: %3.0f%%, or %4.1f times as long; WAL sender %4.1f us, plain %4.1f",
          name,
          rowsPerSecond,
          plainRowsPerSecond,
          100 * rowsPerSecond / plainRowsPerSecond,
          plainRowsPerSecond / rowsPerSecond,
          walSenderMicros,
          plainWalSenderMicros);
    }
  }

  public record Result(List<Measurement> measurements) implements BenchmarkResult {
    @Override
    public String formatText() {
      return measurements.stream().map(Measurement::formatText).collect(Collectors.joining("\n"));
    }
  }

  private record Cost(double elapsedSeconds, double walSenderSeconds) {}

  @FunctionalInterface
  private interface Write {
    void run(Connection connection, int clientIndex) throws SQLException, IOException;
  }

  private final Deployment deployment;
  private final FreightNetwork network;
  private final int bulkRowCount;
  private final int keysPerClient;
  private final List<Measurement> measurements = new ArrayList<>();
  private int probeCount;

  /** Each bulk statement writes as many rows as {@code options} seeds. */
  public WriteBenchmark(Deployment deployment, ScenarioOptions options, int keysPerClient) {
    this.deployment = deployment;
    this.keysPerClient = keysPerClient;
    network = new FreightNetwork(options);
    bulkRowCount = options.rowCount();
  }

  public Result run() throws IOException, SQLException {
    ByteArrayOutputStream copyData = new ByteArrayOutputStream();
    try (Connection connection = connect(PLAIN_SCHEMA)) {
      Sql.execute(connection, "CREATE SCHEMA " + PLAIN_SCHEMA + ";" + network.renderSchema());
      Sql.execute(connection, network.renderSeed());
      Sql.execute(connection, "CREATE TABLE source AS TABLE shipment ORDER BY id DESC");
      getCopyManager(connection)
          .copyOut("COPY (" + selectNewRows(bulkRowCount) + ") TO STDOUT", copyData);
    }
    long firstKey = bulkRowCount + 1L;
    long keyCount = (long) CLIENT_COUNT * keysPerClient;
    measureSingle("warm-up", firstKey, SINGLE_STATEMENTS);
    measureSingle("single insert", firstKey + keyCount, SINGLE_STATEMENTS.subList(0, 1));
    measureSingle("single update", firstKey + keyCount, SINGLE_STATEMENTS.subList(1, 2));
    measureSingle("single delete", firstKey + keyCount, SINGLE_STATEMENTS.subList(2, 3));
    measureSingle("single, mixed", firstKey + 2 * keyCount, SINGLE_STATEMENTS);
    measureBulk("bulk insert", BULK_INSERT);
    measureBulk("bulk update", UPDATE + " < 0");
    measureBulk("bulk delete", DELETE + " < 0");
    measureBulk("bulk re-insert", BULK_INSERT);
    measureWrites(
        "copy",
        1,
        bulkRowCount,
        (connection, index) ->
            getCopyManager(connection)
                .copyIn(
                    "COPY " + TARGET + " FROM STDIN",
                    new ByteArrayInputStream(copyData.toByteArray())));
    List<String> tables = List.of("shipment");
    checkState(
        TableDigests.computeDigests(deployment.getHead().adminUrl(), tables)
            .equals(TableDigests.computeDigests(getDepot().adminUrl(), tables)),
        "the two copies of shipment differ");
    return new Result(List.copyOf(measurements.subList(1, measurements.size())));
  }

  /** Returns a query for rows with keys below {@code -offset} and unique tracking codes. */
  private static String selectNewRows(int offset) {
    return "SELECT -id - %s, %s FROM plain.source"
        .formatted(offset, VALUE_COLUMNS.replace("tracking_code", "tracking_code || " + offset));
  }

  private void measureBulk(String name, String sql) throws IOException, SQLException {
    measureWrites(
        name,
        1,
        bulkRowCount,
        (connection, index) -> checkRowCount(sql, Sql.update(connection, sql), bulkRowCount));
  }

  private void measureSingle(String name, long firstKey, List<String> statements)
      throws IOException, SQLException {
    measureWrites(
        name,
        CLIENT_COUNT,
        (long) keysPerClient * statements.size(),
        (connection, clientIndex) -> {
          for (int index = 0; index < keysPerClient; index++) {
            for (String sql : statements) {
              // The driver keeps the server's prepared statement.
              try (PreparedStatement statement = connection.prepareStatement(sql)) {
                statement.setLong(1, firstKey + (long) clientIndex * keysPerClient + index);
                checkRowCount(sql, statement.executeUpdate(), 1);
              }
            }
          }
        });
  }

  private void measureWrites(String name, int connectionCount, long rowsPerConnection, Write write)
      throws IOException, SQLException {
    double rowCount = (double) connectionCount * rowsPerConnection;
    Cost plain = measureCost(PLAIN_SCHEMA, connectionCount, write);
    Cost replicated = measureCost("public", connectionCount, write);
    measurements.add(
        new Measurement(
            name,
            rowCount / plain.elapsedSeconds,
            rowCount / replicated.elapsedSeconds,
            1e6 * plain.walSenderSeconds / rowCount,
            1e6 * replicated.walSenderSeconds / rowCount));
  }

  private Cost measureCost(String schema, int connectionCount, Write write)
      throws IOException, SQLException {
    try (OfficeMonitor monitor = new OfficeMonitor(deployment.getHead())) {
      OfficeSample start = monitor.takeSample();
      double elapsedSeconds = measureSeconds(schema, connectionCount, write);
      waitUntilReplicated(++probeCount);
      return new Cost(
          elapsedSeconds,
          monitor
              .takeSample()
              .computeUsageSince(start)
              .cpuSeconds()
              .getOrDefault("wal_sender", Double.NaN));
    }
  }

  /** Returns the time of the slowest client, without that for connecting. */
  private double measureSeconds(String schema, int connectionCount, Write write)
      throws IOException {
    long[] elapsedNanos = new long[connectionCount];
    Parallel.forEach(
        IntStream.range(0, connectionCount).boxed().toList(),
        index -> {
          try (Connection connection = connect(schema)) {
            long startNanos = System.nanoTime();
            write.run(connection, index);
            elapsedNanos[index] = System.nanoTime() - startNanos;
          }
        });
    return Longs.max(elapsedNanos) / 1e9;
  }

  private void waitUntilReplicated(int probeId) throws IOException, SQLException {
    deployment.getHead().executeAsAdmin("INSERT INTO probe VALUES (" + probeId + ")");
    long startNanos = System.nanoTime();
    try (Connection depot = getDepot().connect()) {
      while (!Sql.queryBoolean(depot, "SELECT EXISTS (SELECT FROM probe WHERE id = ?)", probeId)) {
        checkState(
            System.nanoTime() - startNanos < TIMEOUT.toNanos(),
            "the depot lacks the writes after %s",
            TIMEOUT);
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
      }
    }
  }

  private Connection connect(String schema) throws SQLException {
    Connection connection = deployment.getHead().connect();
    Sql.execute(connection, "SET search_path = " + schema);
    return connection;
  }

  private BenchOffice getDepot() {
    return deployment.getOffices().get(1);
  }

  private static CopyManager getCopyManager(Connection connection) throws SQLException {
    return connection.unwrap(PGConnection.class).getCopyAPI();
  }

  private static void checkRowCount(String sql, int rowCount, int expected) {
    checkState(rowCount == expected, "%s wrote %s rows, expected %s", sql, rowCount, expected);
  }
}
