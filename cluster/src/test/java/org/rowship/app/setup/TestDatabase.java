package org.rowship.app.setup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.rowship.cluster.PortRange;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.testing.CommandResult;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** A further database on an office's server, with an office directory and an agent. */
final class TestDatabase implements AutoCloseable {
  static final String APPLICATION_ROLE = "app";

  final String name;
  final String adminUrl;
  final Path directory;
  private final String applicationUrl;
  private final TestCluster cluster;
  private final String office;
  private Process agent;

  TestDatabase(TestCluster cluster, String name) {
    this(cluster, "head", name);
  }

  TestDatabase(TestCluster cluster, String office, String name) {
    this.cluster = cluster;
    this.office = office;
    this.name = name;
    var server = cluster.getOffice(office).getServer();
    adminUrl = server.getAdminUrl().replaceFirst("\\w+$", name);
    applicationUrl = server.getApplicationUrl().replaceFirst("\\w+$", name);
    directory = cluster.getDirectory().resolve("_" + name);
  }

  TestDatabase create() throws SQLException {
    cluster.executeAsAdmin(office, "CREATE DATABASE " + name + " OWNER " + APPLICATION_ROLE);
    return this;
  }

  void execute(String script) throws SQLException {
    executeAt(applicationUrl, script);
  }

  void executeAsAdmin(String script) throws SQLException {
    executeAt(adminUrl, script);
  }

  List<String> queryStrings(String query) throws SQLException {
    try (var connection = new Database(adminUrl).connectWithDefaults()) {
      return Sql.query(connection, query, row -> row.getString(1));
    }
  }

  CommandResult runCommand(Object... arguments) throws IOException {
    return CommandResult.runRowship(
        Stream.concat(Stream.of(arguments), Stream.of("--directory", directory))
            .map(Object::toString)
            .toArray(String[]::new));
  }

  /** Runs {@code init} or {@code join}. */
  CommandResult runSetup(Object... arguments) throws IOException {
    String address = "127.0.0.1:" + PortRange.reservePorts(1);
    return runCommand(
        Stream.concat(
                Stream.of(arguments), Stream.of("--database", adminUrl, "--admin-listen", address))
            .toArray());
  }

  void startAgent() throws IOException {
    agent = CommandResult.startAgent(directory, directory.resolve("agent.log"));
  }

  /** Starts the agent, and waits until it serves commands. */
  void startAgentAndWait() throws IOException {
    startAgent();
    Waits.waitUntilAsserted(
        () -> assertThat(runCommand("status", "--json").stdout()).contains("\"offices\""));
  }

  @Override
  public void close() {
    if (agent != null) {
      agent.destroyForcibly().onExit().join();
    }
  }

  private static void executeAt(String url, String script) throws SQLException {
    try (var connection = new Database(url).connectWithDefaults()) {
      Sql.execute(connection, script);
    }
  }
}
