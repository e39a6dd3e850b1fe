package org.rowship.cluster.cli;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rowship.cluster.ClusterOptions;
import org.rowship.cluster.LocalCluster;
import org.rowship.cluster.bench.FreightNetwork;
import org.rowship.cluster.bench.NetworkFiles;
import org.rowship.cluster.bench.ScenarioOptions;
import org.rowship.cluster.process.Commands;
import org.rowship.cluster.process.ExitCleanup;
import org.rowship.platform.config.ForcedThinLinks;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A cluster with the freight tables for the length of one command, and its options. */
final class TemporaryCluster {
  @Mixin private ServerOptions servers;

  @Option(
      names = "--directory",
      paramLabel = "DIR",
      description = "An empty directory for the cluster. Default: a temporary one.")
  private @Nullable Path directory;

  @Option(names = "--keep", description = "Leave the cluster running afterwards.")
  private boolean keep;

  @Option(
      names = "--delay-ms",
      paramLabel = "N",
      description = "One-way delay of every link. Default: 0.")
  private int delayMs;

  @Option(
      names = "--executable",
      paramLabel = "FILE",
      description = "The rowship command of another release, which then runs the offices.")
  private @Nullable Path executable;

  @FunctionalInterface
  interface Workload {
    void run(LocalCluster cluster) throws Exception;
  }

  @FunctionalInterface
  interface NetworkWriter {
    NetworkFiles writeFiles(Path directory) throws IOException;
  }

  void run(ScenarioOptions options, PrintStream log, Workload workload) throws Exception {
    FreightNetwork network = new FreightNetwork(options);
    run(
        String.format(
            Locale.ROOT, "%s with %,d shipments", network.describeOffices(), options.rowCount()),
        clusterDirectory -> network.writeFiles(clusterDirectory, List.of()),
        log,
        workload);
  }

  void run(String description, NetworkWriter network, PrintStream log, Workload workload)
      throws Exception {
    Path clusterDirectory = createDirectory();
    ExitCleanup cleanup = ExitCleanup.register(() -> deleteCluster(clusterDirectory));
    try {
      log.println("Starting " + description + " in " + clusterDirectory);
      workload.run(startCluster(clusterDirectory, network, log));
    } finally {
      if (keep) {
        cleanup.cancel();
        log.println("Stop the cluster with: rowship cluster down --directory " + clusterDirectory);
      }
      cleanup.runNow();
    }
  }

  /** Makes each agent use the encodings for a thin link, whatever it has measured. */
  void forceThinLinks() {
    servers.addAgentJavaOption("-D" + ForcedThinLinks.SETTING_NAME + "=true");
  }

  int getDelayMs() {
    return delayMs;
  }

  /** Returns the free space on the disk that the cluster would use. */
  long getUsableBytes() throws IOException {
    Path path =
        directory != null
            ? directory.toAbsolutePath()
            : Path.of(System.getProperty("java.io.tmpdir"));
    while (!Files.exists(path)) {
      path = Objects.requireNonNull(path.getParent());
    }
    return Files.getFileStore(path).getUsableSpace();
  }

  private Path createDirectory() throws IOException {
    if (directory == null) {
      return Files.createTempDirectory("rowship-");
    }
    if (!LocalCluster.isMissingOrEmpty(directory)) {
      throw new IllegalArgumentException("--directory must be empty, but " + directory + " is not");
    }
    return Files.createDirectories(directory);
  }

  private LocalCluster startCluster(Path clusterDirectory, NetworkWriter network, PrintStream log)
      throws IOException {
    long startNanos = System.nanoTime();
    NetworkFiles files = network.writeFiles(clusterDirectory);
    ClusterOptions clusterOptions =
        servers.createOptions(files.config(), files.schema(), files.seed());
    LocalCluster cluster =
        executable == null
            ? LocalCluster.create(clusterDirectory, clusterOptions)
            : createWithExecutable(executable, clusterDirectory, clusterOptions);
    log.printf(
        Locale.ROOT,
        "Every office has the rows after %.1f s%n",
        (System.nanoTime() - startNanos) / 1e9);
    return cluster;
  }

  private static LocalCluster createWithExecutable(
      Path executable, Path clusterDirectory, ClusterOptions options) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                executable.toAbsolutePath().toString(),
                "cluster",
                "up",
                "--directory=" + clusterDirectory,
                "--config=" + options.configFile(),
                "--schema=" + options.schemaFile(),
                "--seed=" + options.seedFile()));
    Optional.ofNullable(options.basePort()).ifPresent(port -> command.add("--base-port=" + port));
    Optional.ofNullable(options.postgresBin())
        .ifPresent(path -> command.add("--postgres-bin=" + path));
    options
        .officePostgresBins()
        .entrySet()
        .forEach(entry -> command.add("--office-postgres-bin=" + entry));
    options.postgresSettings().entrySet().forEach(entry -> command.add("--set=" + entry));
    options.agentJavaOptions().forEach(option -> command.add("--agent-java-option=" + option));
    Commands.runCommand(command.toArray(String[]::new));
    return LocalCluster.open(clusterDirectory);
  }

  private void deleteCluster(Path clusterDirectory) throws IOException {
    LocalCluster.destroyIfPresent(clusterDirectory);
    for (String name : List.of("network.yaml", "schema.sql", "seed.sql")) {
      Files.deleteIfExists(clusterDirectory.resolve(name));
    }
    if (directory == null) {
      Files.delete(clusterDirectory);
    }
  }
}
