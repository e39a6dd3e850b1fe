package org.rowship.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.google.common.collect.Lists;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.function.ThrowingSupplier;
import org.rowship.cluster.AntiEntropyFindings;
import org.rowship.cluster.ClusterOptions;
import org.rowship.cluster.LocalCluster;
import org.rowship.cluster.LocalOffice;
import org.rowship.cluster.PortRange;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.TableDigests;
import org.rowship.cluster.process.Commands;
import org.rowship.cluster.process.ExitCleanup;
import org.rowship.cluster.process.Parallel;
import org.rowship.cluster.proxy.LinkConditions;
import org.rowship.core.topology.Office;
import org.rowship.operations.convergence.Convergence;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.config.ForcedThinLinks;
import org.rowship.platform.config.NetworkConfig;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.config.TableConfig;
import org.rowship.platform.database.Sql;

/**
 * A local cluster for one test class:
 *
 * <pre>{@code
 * @RegisterExtension
 * static final TestCluster cluster =
 *     new TestCluster(TestCluster.CHAIN, "item: {}", "CREATE TABLE item (id int PRIMARY KEY)");
 * }</pre>
 *
 * <p>After each test it heals the links and starts what was killed; after a failure it first prints
 * the ends of the logs. Without JUnit's extension, call {@link #start()} and {@link #close()}.
 * ROWSHIP_PORT_RANGE (like 10000-19999) limits the ports, and ROWSHIP_POSTGRES_BIN selects the
 * PostgreSQL version.
 */
public final class TestCluster
    implements BeforeAllCallback, AfterEachCallback, AfterAllCallback, AutoCloseable {
  public static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** head - hub-1 - depot-1. */
  public static final String CHAIN =
      """
      head: {id: 1}
      hub-1: {id: 2, parent: head}
      depot-1: {id: 3, parent: hub-1}
      """;

  /** Two hubs below head, with depot-1 below hub-1 and depot-2 below hub-2. */
  public static final String TREE =
      CHAIN
          + """
          hub-2: {id: 4, parent: head}
          depot-2: {id: 5, parent: hub-2}
          """;

  private static final Duration START_TIMEOUT = Duration.ofMinutes(5);

  /** Enough for seven offices. */
  private static final int RELEASED_PORT_COUNT = 29;

  private static final int LOG_TAIL_BYTES = 3000;

  private final String config;
  private final String schema;
  private final Map<String, String> postgresSettings =
      new ConcurrentHashMap<>(Map.of("shared_buffers", "64MB"));
  private final Map<String, Path> officePostgresBins = new ConcurrentHashMap<>();
  private final List<String> agentJavaOptions = new ArrayList<>(PackagedJvm.OPTIONS);
  private String seed = "";
  private boolean expectsDamage;
  private ReleasedVersion releasedVersion = ReleasedVersion.FORMAT_1;
  private Path directory;
  private LocalCluster cluster;
  private ExitCleanup cleanup;

  /** {@code offices} and {@code tables} are the entries of the network file's two sections. */
  public TestCluster(String offices, String tables, String schema) {
    config = "offices:\n" + offices.indent(2) + "tables:\n" + tables.indent(2);
    this.schema = schema;
  }

  public TestCluster withSeed(String sql) {
    seed = sql;
    return this;
  }

  public TestCluster withPostgresSetting(String name, String value) {
    postgresSettings.put(name, value);
    return this;
  }

  public TestCluster withPostgresBin(String office, Path binDirectory) {
    officePostgresBins.put(office, binDirectory);
    return this;
  }

  /** Gives {@code office} the installation in ROWSHIP_OTHER_POSTGRES_BIN, if that is set. */
  public TestCluster withOtherPostgres(String office) {
    return withPostgresOf(office, "ROWSHIP_OTHER_POSTGRES_BIN");
  }

  /** Gives {@code office} the installation that an environment variable names, if that is set. */
  public TestCluster withPostgresOf(String office, String variableName) {
    String binDirectory = System.getenv(variableName);
    return binDirectory == null ? this : withPostgresBin(office, Path.of(binDirectory));
  }

  public TestCluster withAgentJavaOption(String option) {
    agentJavaOptions.add(option);
    return this;
  }

  /** Makes each agent use the encodings for a thin link, whatever its links' speed. */
  public TestCluster withForcedThinLinks() {
    return withAgentJavaOption("-D" + ForcedThinLinks.SETTING_NAME + "=true");
  }

  /** Without this, each test fails if anti-entropy has repaired a row or found one that differs. */
  public TestCluster withExpectedDamage() {
    expectsDamage = true;
    return this;
  }

  /**
   * Returns when every office replicates, has the seed, has cleaned up after its first copy, and
   * knows that no other office has an earlier release.
   */
  public TestCluster start() throws IOException {
    start(() -> LocalCluster.create(directory, writeOptions()));
    getOfficeNames().forEach(this::waitUntilFirstCopyCleanedUp);
    waitUntilReleasesAreKnown();
    if (getOfficeNames().size() == 1) {
      // No first copy has shown that the agent's start has finished.
      waitUntilConverged();
    }
    return this;
  }

  /** The agent drops the policies, planner checks and shadow tables after the copy's commit. */
  public void waitUntilFirstCopyCleanedUp(String office) {
    waitUntilValue(
        office,
        """
        SELECT (SELECT count(*) FROM rowship.guarded_table)
          + (SELECT count(*) FROM pg_statistic_ext WHERE starts_with(stxname, 'first_copy_check_'))
          + (SELECT count(*) FROM pg_class WHERE relnamespace = to_regnamespace('rowship_shadow'))
        """,
        0);
  }

  /** Creates the cluster with release 0.1.0. Restarting an agent upgrades its office. */
  public TestCluster startReleased() throws IOException {
    return startReleased(ReleasedVersion.FORMAT_1);
  }

  /** Creates the cluster with {@code version}. See {@link #upgradeOffice}. */
  public TestCluster startReleased(ReleasedVersion version) throws IOException {
    releasedVersion = version;
    // The first command builds the release, which must not count toward START_TIMEOUT.
    ReleasedBuild.runRowship(version, List.of("--version")).assertSuccess();
    return start(
        () -> {
          ClusterOptions options = writeOptions();
          List<String> arguments =
              Lists.newArrayList(
                  "cluster",
                  "up",
                  // An earlier release's search for ports binds those that other clusters have
                  // reserved.
                  "--base-port=" + PortRange.reservePorts(RELEASED_PORT_COUNT),
                  "--config=" + options.configFile(),
                  "--schema=" + options.schemaFile(),
                  "--seed=" + options.seedFile());
          postgresSettings.forEach((name, value) -> arguments.add("--set=" + name + "=" + value));
          officePostgresBins.forEach(
              (office, bin) -> arguments.add("--office-postgres-bin=" + office + "=" + bin));
          agentJavaOptions.forEach(option -> arguments.add("--agent-java-option=" + option));
          runReleasedCommand(arguments.toArray(String[]::new)).assertSuccess();
          return LocalCluster.open(directory);
        });
  }

  private ClusterOptions writeOptions() throws IOException {
    return new ClusterOptions(
        Files.writeString(directory.resolve("network.yaml"), config),
        Files.writeString(directory.resolve("schema.sql"), schema),
        Files.writeString(directory.resolve("seed.sql"), seed),
        null,
        null,
        officePostgresBins,
        postgresSettings,
        agentJavaOptions);
  }

  private TestCluster start(ThrowingSupplier<LocalCluster> creation) throws IOException {
    PackagedJvm.selectForChildProcesses();
    directory = Files.createTempDirectory("rowship-test-");
    cleanup = ExitCleanup.register(this::destroyCluster);
    try {
      cluster = assertTimeoutPreemptively(START_TIMEOUT, creation);
    } finally {
      if (cluster == null) {
        printLogs();
        close();
      }
    }
    return this;
  }

  public LocalCluster getCluster() {
    return cluster;
  }

  public Path getDirectory() {
    return directory;
  }

  public LocalOffice getOffice(String office) {
    return cluster.getOffice(office);
  }

  public List<String> getOfficeNames() {
    return cluster.getOffices().stream().map(LocalOffice::getName).toList();
  }

  /** Connects as the application role. The caller closes the connection. */
  public Connection connect(String office) throws SQLException {
    return getOffice(office).connect();
  }

  public Connection connectAsAdmin(String office) throws SQLException {
    return getOffice(office).connectAsAdmin();
  }

  /** Runs one or more statements as the application role, on a new connection. */
  public void execute(String office, String script) throws SQLException {
    try (Connection connection = connect(office)) {
      Sql.execute(connection, script);
    }
  }

  public void executeAsAdmin(String office, String script) throws SQLException {
    try (Connection connection = connectAsAdmin(office)) {
      Sql.execute(connection, script);
    }
  }

  /** Returns the first column of each row as text. The query runs as the superuser. */
  public List<String> queryStrings(String office, String sql, Object... parameters)
      throws SQLException {
    try (Connection connection = connectAsAdmin(office)) {
      return Sql.query(connection, sql, row -> row.getString(1), parameters);
    }
  }

  /** Returns the only value of a query as text, or null if there is no row. */
  public String queryString(String office, String sql, Object... parameters) throws SQLException {
    return getOnlyValue(sql, queryStrings(office, sql, parameters));
  }

  private static String getOnlyValue(String sql, List<String> values) {
    assertThat(values).as(sql).hasSizeLessThan(2);
    return values.isEmpty() ? null : values.get(0);
  }

  public long queryLong(String office, String sql, Object... parameters) throws SQLException {
    return Long.parseLong(queryString(office, sql, parameters));
  }

  /** Waits until the only value of {@code sql} has the text of {@code expected}. */
  public void waitUntilValue(String office, String sql, Object expected) {
    String expectedText = expected == null ? null : expected.toString();
    try (PollingConnection connection = new PollingConnection(getOffice(office))) {
      Waits.waitUntilAsserted(
          () ->
              assertThat(getOnlyValue(sql, connection.queryStrings(sql)))
                  .as(office + ": " + sql)
                  .isEqualTo(expectedText));
    }
  }

  /** Runs {@code rowship ARGUMENTS --directory CLUSTER} in a new JVM. */
  public CommandResult runCommand(String... arguments) throws IOException {
    return CommandResult.runRowship(
        Stream.concat(Arrays.stream(arguments), Stream.of("--directory", directory.toString()))
            .toArray(String[]::new));
  }

  /** Like {@link #runCommand}, with the release that created the cluster, or else 0.1.0. */
  public CommandResult runReleasedCommand(String... arguments) throws IOException {
    return ReleasedBuild.runRowship(
        releasedVersion, List.of(ObjectArrays.concat(arguments, "--directory=" + directory)));
  }

  /** Runs {@code rowship schema apply} on a file that holds {@code script}. */
  public CommandResult applyMigration(String script, String... options) throws IOException {
    Path file = Files.writeString(directory.resolve("change.sql"), script);
    return runCommand(
        ObjectArrays.concat(
            new String[] {"schema", "apply", file.toString()}, options, String.class));
  }

  /** Requests a monitoring endpoint of the agent. */
  public HttpResponse<String> sendGet(String office, String path)
      throws IOException, InterruptedException {
    Path directory = getOffice(office).getDirectory();
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create(new AdminClient(OfficeDirectory.open(directory)).getBaseUrl() + path))
            .header(
                "Authorization",
                "Bearer " + Files.readString(directory.resolve("metrics.token")).strip())
            .build();
    return HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString());
  }

  public void cutLink(String office) throws IOException {
    cluster.cutLink(office, LinkConditions.Direction.BOTH);
  }

  public void slowLink(String office, int delayMs, double bandwidthMbitS) throws IOException {
    cluster.slowLink(office, delayMs, bandwidthMbitS);
  }

  public void healLink(String office) throws IOException {
    cluster.healLink(office);
  }

  public void kill(String office, ProcessKind kind) throws IOException {
    getOffice(office).kill(kind);
  }

  public void pause(String office, ProcessKind kind) throws IOException {
    getOffice(office).pause(kind);
  }

  public void resume(String office, ProcessKind kind) throws IOException {
    getOffice(office).resume(kind);
  }

  /** Starts stopped processes, and rebuilds the office if its disk was deleted. */
  public void start(String office, ProcessKind kind) throws IOException {
    cluster.start(office, kind);
  }

  /** Replaces the agent with this release's, and runs {@code rowship upgrade} as the superuser. */
  public void upgradeOffice(String office) throws IOException {
    kill(office, ProcessKind.AGENT);
    start(office, ProcessKind.AGENT);
    // The command gives up on a lock that a writer holds.
    Waits.waitUntilAsserted(() -> runCommand("upgrade", "--office", office).assertSuccess());
  }

  public void upgradeAllOffices() throws IOException {
    Parallel.forEach(getOfficeNames(), this::upgradeOffice);
    waitUntilReleasesAreKnown();
  }

  private void waitUntilReleasesAreKnown() {
    for (String office : getOfficeNames()) {
      waitUntilValue(office, "SELECT rowship.get_outdated_offices()", "{}");
    }
  }

  /** Kills the office, copies its disk and returns the copy. The office stays down. */
  public Path copyDisk(String office) throws IOException {
    kill(office, ProcessKind.BOTH);
    Path copy = Files.createTempDirectory(directory, "_backup-");
    Commands.runCommand("cp", "-rT", getOffice(office).getDirectory().toString(), copy.toString());
    return copy;
  }

  /** Kills the office and deletes its disk. The office stays down. */
  public void deleteDisk(String office) throws IOException {
    kill(office, ProcessKind.BOTH);
    Commands.runCommand("rm", "-rf", getOffice(office).getDirectory().toString());
  }

  /** Kills the office and replaces its disk with {@code copy}. The office stays down. */
  public void restoreDisk(String office, Path copy) throws IOException {
    deleteDisk(office);
    Commands.runCommand("cp", "-rT", copy.toString(), getOffice(office).getDirectory().toString());
  }

  /** Waits until every office has applied every change, and all copies are equal. */
  public void waitUntilConverged() {
    try {
      Convergence.awaitConvergence(OfficeDirectory.open(cluster.getHead().getDirectory()), TIMEOUT);
    } catch (IOException | InterruptedException | TimeoutException e) {
      throw new AssertionError(e.getMessage(), e);
    }
    Waits.waitUntilAsserted(this::assertCopiesEqual);
    assertNothingFound();
  }

  /** A repair would hide a fault of the code that the test is about. */
  private void assertNothingFound() {
    if (!expectsDamage) {
      assertThat(AntiEntropyFindings.listFindings(cluster)).isEmpty();
    }
  }

  /**
   * Compares the values and stamps of the configured tables at all offices. A partial office must
   * have exactly the head office's rows that it holds.
   */
  public void assertCopiesEqual() throws IOException {
    NetworkConfig network = cluster.getNetwork();
    List<String> tables = network.tables().stream().map(TableConfig::name).toList();
    assertCopiesEqual(
        getOfficeNames().stream().filter(name -> !network.getOffice(name).isPartial()).toList(),
        tables);
    Parallel.forEach(
        network.topology().offices().stream().filter(Office::isPartial).toList(),
        office ->
            assertThat(TableDigests.computeDigests(getOffice(office.name()), tables))
                .as("the tables of %s, compared with the rows of its subscription", office.name())
                .isEqualTo(
                    TableDigests.computeHeldDigests(
                        cluster.getHead(), network.tables(), office.subscription())));
  }

  public void assertCopiesEqual(List<String> offices, List<String> tables) throws IOException {
    Map<String, Map<String, String>> digests = new ConcurrentHashMap<>();
    Parallel.forEach(
        offices,
        office -> digests.put(office, TableDigests.computeDigests(getOffice(office), tables)));
    for (String office : offices) {
      assertThat(digests.get(office))
          .as("the tables of %s, compared with %s", office, offices.get(0))
          .isEqualTo(digests.get(offices.get(0)));
    }
  }

  public String readAgentLog(String office) throws IOException {
    return getOffice(office).getAgent().readLogTail(Integer.MAX_VALUE);
  }

  public void printLogs() throws IOException {
    if (!Files.exists(directory.resolve("_cluster/state.json"))) {
      return;
    }
    for (LocalOffice office : LocalCluster.open(directory).getOffices()) {
      for (var process : List.of(office.getAgent(), office.getServer().process())) {
        System.err.println("--- " + process.getLogFile().getFileName());
        System.err.println(process.readLogTail(LOG_TAIL_BYTES));
      }
    }
  }

  @Override
  public void beforeAll(ExtensionContext context) throws IOException {
    start();
  }

  @Override
  public void afterEach(ExtensionContext context) throws IOException {
    if (context.getExecutionException().isPresent()) {
      printLogs();
    }
    assertTimeoutPreemptively(START_TIMEOUT, cluster::startAll);
    assertNothingFound();
  }

  @Override
  public void afterAll(ExtensionContext context) throws IOException {
    close();
  }

  @Override
  public void close() throws IOException {
    if (cleanup != null) {
      cleanup.runNow();
    }
  }

  private void destroyCluster() throws IOException {
    LocalCluster.destroyIfPresent(directory);
    Commands.runCommand("rm", "-rf", directory.toString());
  }
}
