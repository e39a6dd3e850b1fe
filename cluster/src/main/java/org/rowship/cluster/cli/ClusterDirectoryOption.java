package org.rowship.cluster.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.rowship.cluster.LocalCluster;
import picocli.CommandLine.Option;

/** The option that every {@code cluster} command takes. */
final class ClusterDirectoryOption {
  @Option(
      names = "--directory",
      paramLabel = "DIR",
      required = true,
      defaultValue = "${env:ROWSHIP_DIRECTORY}",
      description = "The cluster's directory. Default: ROWSHIP_DIRECTORY.")
  private Path directory;

  Path getPath() {
    return directory;
  }

  LocalCluster open() throws IOException {
    return LocalCluster.open(directory);
  }
}
