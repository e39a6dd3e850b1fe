package org.rowship.cluster;

import com.google.common.hash.Hashing;
import com.google.common.io.Resources;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.rowship.cluster.postgres.DataTemplate;
import org.rowship.cluster.postgres.PostgresInstallation;
import org.rowship.cluster.postgres.PostgresServer;
import org.rowship.cluster.process.Commands;
import org.rowship.cluster.process.ManagedProcess;
import org.rowship.core.route.RouteDelays;
import org.rowship.platform.config.JvmProfile;
import org.rowship.platform.config.OfficeSettings;
import org.rowship.platform.database.Database;
import org.rowship.storage.catalog.LocalState;

/** One office of a local cluster: a directory, a PostgreSQL server and an agent. */
public final class LocalOffice {
  static final String HOST = "127.0.0.1";
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(60);

  private final ClusterLayout layout;
  private final ClusterState state;
  private final ClusterState.Member member;
  private final PostgresServer server;
  private final ManagedProcess agent;

  LocalOffice(ClusterLayout layout, ClusterState state, ClusterState.Member member) {
    this.layout = layout;
    this.state = state;
    this.member = member;
    String name = member.name();
    agent = layout.getProcess(name + "-agent", "the agent of " + name);
    server =
        new PostgresServer(
            new PostgresInstallation(Path.of(member.postgresBin())),
            layout.getOfficeDirectory(name).resolve("postgres"),
            member.databasePort(),
            state.credentials(),
            layout.getProcess(name + "-database", "the database of " + name));
  }

  public String getName() {
    return member.name();
  }

  public int getId() {
    return member.id();
  }

  public Path getDirectory() {
    return layout.getOfficeDirectory(getName());
  }

  public PostgresServer getServer() {
    return server;
  }

  public ManagedProcess getAgent() {
    return agent;
  }

  /** Connects as the application role. */
  public Connection connect() throws SQLException {
    return new Database(server.getApplicationUrl()).connectWithDefaults();
  }

  /** Connects as the superuser. */
  public Connection connectAsAdmin() throws SQLException {
    return new Database(server.getAdminUrl()).connectWithDefaults();
  }

  /** Sends SIGKILL, and returns when the processes have ended. */
  public void kill(ProcessKind kind) throws IOException {
    if (kind != ProcessKind.DATABASE) {
      agent.kill();
    }
    if (kind != ProcessKind.AGENT) {
      server.kill();
    }
  }

  public void pause(ProcessKind kind) throws IOException {
    for (ManagedProcess process : getExistingProcesses(kind)) {
      process.pause();
    }
  }

  public void resume(ProcessKind kind) throws IOException {
    for (ManagedProcess process : getExistingProcesses(kind)) {
      process.resume();
    }
  }

  /** Stops both processes with a clean shutdown. */
  public void stop() throws IOException {
    agent.stop("TERM", STOP_TIMEOUT);
    server.process().stop("INT", STOP_TIMEOUT);
  }

  /** Stops both processes without a checkpoint. */
  void stopImmediately() throws IOException {
    agent.kill();
    server.process().stop("QUIT", STOP_TIMEOUT);
  }

  /** Starts a server on a new data directory that has the cluster's roles and no tables. */
  void createServer() throws IOException {
    String key =
        Hashing.murmur3_32_fixed()
            .hashString(member.postgresBin(), StandardCharsets.UTF_8)
            .toString();
    Path templateDirectory = layout.getRunDirectory().resolve("template-" + key);
    new DataTemplate(templateDirectory, server.installation(), state.credentials())
        .copyTo(server.dataDirectory());
    startServer();
  }

  void startServer() throws IOException {
    server.start(state.postgresSettings());
  }

  void startAgent() throws IOException {
    if (agent.getState() == ManagedProcess.State.STOPPED) {
      JvmProfile profile = JvmProfile.openFile(getDirectory()).read().orElse(JvmProfile.STANDARD);
      List<String> options = new ArrayList<>();
      for (String name : List.of("agent-jvm.options", profile.getOptionsFileName())) {
        options.addAll(Resources.readLines(Resources.getResource(name), StandardCharsets.UTF_8));
      }
      options.removeIf(line -> !line.startsWith("-"));
      if (state.members().size() > 2) {
        // Each agent would size its heap as if it had the host to itself.
        options.add("-XX:InitialRAMPercentage=0");
      }
      options.addAll(state.agentJavaOptions());
      agent.start(
          Commands.buildJavaCommand(
              options,
              "org.rowship.app.cli.Main",
              "run",
              "--directory",
              getDirectory().toString()));
    }
  }

  /** Waits until a running agent accepts commands, unless it has no database to work with. */
  void waitUntilAgentReady() throws IOException {
    if (agent.getState() != ManagedProcess.State.PAUSED
        && server.process().getState() == ManagedProcess.State.RUNNING) {
      agent.waitUntilReady(this::isAdminPortOpen);
    }
  }

  /** Returns whether the office has its first copy of the rows. */
  public boolean hasRows() throws IOException {
    try (Connection connection = connectAsAdmin()) {
      return LocalState.hasRows(connection);
    } catch (SQLException e) {
      throw new IOException(getName() + ": " + e.getMessage(), e);
    }
  }

  OfficeSettings createSettings() {
    return new OfficeSettings(
        getName(),
        getId(),
        server.getAdminUrl(),
        HostAndPort.fromParts(HOST, member.computeListenPort()),
        HostAndPort.fromParts(HOST, member.computeAdminPort()),
        HostAndPort.fromParts(HOST, member.computeSocksPort()),
        null,
        // Relative to the office's directory, so that the cluster can be moved.
        Path.of(".."),
        RouteDelays.DEFAULT);
  }

  private boolean isAdminPortOpen() throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), member.computeAdminPort())) {
      return socket.isConnected();
    } catch (ConnectException e) {
      return false;
    }
  }

  private List<ManagedProcess> getProcesses(ProcessKind kind) {
    return switch (kind) {
      case AGENT -> List.of(agent);
      case DATABASE -> List.of(server.process());
      case BOTH -> List.of(agent, server.process());
    };
  }

  private List<ManagedProcess> getExistingProcesses(ProcessKind kind) throws IOException {
    List<ManagedProcess> processes = new ArrayList<>();
    for (ManagedProcess process : getProcesses(kind)) {
      if (process.getState() != ManagedProcess.State.STOPPED) {
        processes.add(process);
      }
    }
    return processes;
  }
}
