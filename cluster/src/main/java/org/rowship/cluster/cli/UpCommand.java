package org.rowship.cluster.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.rowship.app.cli.JsonOption;
import org.rowship.cluster.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rowship cluster up}. */
@Command(
    name = "up",
    description = {
      "Creates and starts a cluster, and returns when every office has the rows.",
      "An existing cluster is restarted with its data, ports and settings, and with healed links."
    },
    footer = "  rowship cluster up --directory /tmp/net --config network.yaml --schema schema.sql")
final class UpCommand implements Callable<Integer> {
  @Mixin private ClusterDirectoryOption directory;
  @Mixin private ServerOptions servers;
  @Mixin private JsonOption json;

  @Option(names = "--config", paramLabel = "FILE", description = "The network file.")
  private @Nullable Path configFile;

  @Option(names = "--schema", paramLabel = "FILE", description = "SQL to run at every office.")
  private @Nullable Path schemaFile;

  @Option(names = "--seed", paramLabel = "FILE", description = "SQL to run at the head office.")
  private @Nullable Path seedFile;

  @Override
  public Integer call() throws IOException {
    LocalCluster cluster = LocalCluster.exists(directory.getPath()) ? restartCluster() : create();
    int officeCount = cluster.getOffices().size();
    String urlFile = cluster.getDirectory().resolve("cluster.json").toString();
    json.print(
        Map.of("office_count", officeCount, "url_file", urlFile),
        () -> "Offices running: " + officeCount + ". Their database URLs are in " + urlFile);
    return 0;
  }

  private LocalCluster create() throws IOException {
    if (configFile == null || schemaFile == null) {
      throw new IllegalArgumentException("a new cluster needs --config and --schema");
    }
    return LocalCluster.create(
        directory.getPath(), servers.createOptions(configFile, schemaFile, seedFile));
  }

  private LocalCluster restartCluster() throws IOException {
    LocalCluster cluster = directory.open();
    if (configFile != null && schemaFile != null) {
      cluster.checkSameFiles(configFile, schemaFile);
    } else if (configFile != null || schemaFile != null) {
      throw new IllegalArgumentException("pass both --config and --schema, or neither");
    }
    System.err.println("Restarting the existing cluster with its data, ports and settings.");
    cluster.startAll();
    return cluster;
  }
}
