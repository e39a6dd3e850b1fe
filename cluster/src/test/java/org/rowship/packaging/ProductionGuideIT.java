package org.rowship.packaging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.testing.Waits.waitUntilAsserted;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rowship.cluster.PortRange;
import org.rowship.cluster.postgres.Credentials;
import org.rowship.cluster.postgres.DataTemplate;
import org.rowship.cluster.postgres.PostgresInstallation;
import org.rowship.cluster.postgres.PostgresServer;
import org.rowship.cluster.process.ManagedProcess;

/**
 * Types the commands of docs/production.md into one shell for each office, with the tarball and
 * servers at stock settings. Only addresses and the password are replaced.
 */
final class ProductionGuideIT {
  private static final Duration STOP_TIMEOUT = Duration.ofMinutes(1);

  private final List<Host> hosts = new ArrayList<>();
  private final Credentials credentials = Credentials.generate();
  private int firstPort;

  @TempDir Path directory;

  private final class Host {
    final Path home;
    final PostgresServer server;
    final Process shell;
    final int adminPort;
    final Map<String, String> settings =
        new HashMap<>(Map.of("listen_addresses", "127.0.0.1", "unix_socket_directories", ""));
    int commandCount;

    Host(String name, Map<String, String> chosenSettings) throws IOException {
      home = Files.createDirectory(directory.resolve(name));
      int port = firstPort + 2 + 2 * hosts.size();
      adminPort = port + 1;
      var installation = PostgresInstallation.find(null);
      Path data = home.resolve("data");
      new DataTemplate(directory.resolve("template"), installation, credentials).copyTo(data);
      var process =
          new ManagedProcess(name, home.resolve("server.pid"), home.resolve("server.log"));
      server = new PostgresServer(installation, data, port, credentials, process);
      String tarball = "rowship-" + System.getProperty("rowship.version") + ".tar.gz";
      Files.copy(Path.of("target", tarball), home.resolve(tarball));
      ProcessBuilder builder = new ProcessBuilder("bash").directory(home.toFile());
      builder.environment().put("HOME", home.toString());
      builder.environment().put("PATH", System.getenv("PATH") + ":" + installation.binDirectory());
      shell =
          builder.redirectErrorStream(true).redirectOutput(home.resolve("out").toFile()).start();
      hosts.add(this);
      settings.putAll(chosenSettings);
      server.start(settings);
      runScript("trap 'echo \"FAILED: $BASH_COMMAND\"' ERR");
      runBlock("tar -xzf");
      runBlock("export ROWSHIP_DATABASE");
    }

    String readBlock(String excerpt) throws IOException {
      return Pattern.compile("(?s)```\\w+\n(.*?)```")
          .matcher(Files.readString(Path.of("docs/production.md")))
          .results()
          .map(match -> match.group(1))
          .filter(block -> block.contains(excerpt))
          .findFirst()
          .orElseThrow()
          .replace("head.example.com:7480", "127.0.0.1:" + firstPort)
          .replace("hub-1.example.com:7480", "127.0.0.1:" + (firstPort + 1))
          .replace(
              "PASSWORD@localhost:5432",
              credentials.adminPassword() + "@127.0.0.1:" + server.port())
          .replace("hub-1.invitation", home.getFileName() + ".invitation")
          .replaceAll("rowship (init|join)", "$0 --admin-listen 127.0.0.1:" + adminPort);
    }

    String runBlock(String excerpt) throws IOException {
      String output = runScript(readBlock(excerpt));
      assertThat(output).doesNotContain("FAILED");
      return output;
    }

    /** Restarts the server if the script asks for that. Returns the script's output. */
    String runScript(String script) throws IOException {
      int offset = readOutput(0).length();
      String marker = "END " + ++commandCount;
      shell.outputWriter().append(script).append("\necho " + marker + "\n").flush();
      waitUntilAsserted(
          () -> assertThat(readOutput(offset)).containsAnyOf(marker, "needs a restart"));
      if (!readOutput(offset).contains(marker)) {
        server.process().stop("INT", STOP_TIMEOUT);
        server.start(settings);
        waitUntilAsserted(() -> assertThat(readOutput(offset)).contains(marker));
      }
      return readOutput(offset);
    }

    String runSql(String sql) throws IOException {
      return runScript("psql -XAt \"$ROWSHIP_DATABASE\" -c \"" + sql + "\"");
    }

    private String readOutput(int offset) throws IOException {
      return Files.readString(home.resolve("out")).substring(offset);
    }
  }

  @AfterEach
  void stopHosts() throws IOException {
    for (Host host : hosts) {
      host.shell.descendants().forEach(ProcessHandle::destroyForcibly);
      host.shell.destroyForcibly();
      host.server.process().stop("QUIT", STOP_TIMEOUT);
    }
  }

  @Test
  void replicatesAnExistingDatabaseToEmptyServers() throws IOException {
    firstPort = PortRange.reservePorts(8);
    Host head = new Host("head", Map.of());
    head.runScript("psql \"${ROWSHIP_DATABASE%/*}\" -c 'CREATE DATABASE freight'");
    head.runSql(
        """
        CREATE TABLE customer (id serial PRIMARY KEY, name text); CREATE TABLE rate (id bigserial PRIMARY KEY);
        CREATE TABLE shipment (id serial PRIMARY KEY, customer_id int REFERENCES customer);
        CREATE ROLE staff; CREATE ROLE clerk LOGIN IN ROLE staff; GRANT ALL ON customer TO staff;
        INSERT INTO customer (name) VALUES ('seeded')""");
    Files.writeString(head.home.resolve("network.yaml"), head.readBlock("offices:"));
    assertThat(head.runScript(head.readBlock("--dry-run"))).contains("obstacles: 3, with a fix: 3");
    assertThat(head.runBlock("-f fix.sql"))
        .contains("Set wal_level = logical (was replica)", "Set shared_buffers", "needs a restart");
    head.runBlock("office invite");

    for (String name : List.of("hub-1", "depot-1")) {
      Host host = new Host(name, Map.of("shared_buffers", "128MB", "max_wal_size", "200MB"));
      String invitation = name + ".invitation";
      Files.copy(head.home.resolve("invitations/" + invitation), host.home.resolve(invitation));
      assertThat(host.runBlock("rowship join"))
          .contains("Created the database freight", "Created the role \"clerk\"")
          .doesNotContain("shared_buffers", "wal_size");
      waitUntilAsserted(() -> assertThat(host.runSql("TABLE customer")).contains("seeded"));
    }
    Host depot = hosts.get(2);
    depot.runSql("SET ROLE clerk; INSERT INTO customer (name) VALUES ('from the depot')");
    depot.runBlock("rowship verify");
    assertThat(head.runSql("TABLE customer")).contains("from the depot");
    for (Host host : hosts) {
      assertThat(host.home.resolve("rowship-office/office.yaml"))
          .content()
          .doesNotContain(credentials.adminPassword());
    }
  }
}
