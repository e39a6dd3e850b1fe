package org.rowship.cluster.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code rowship cluster down}. */
@Command(
    name = "down",
    description = "Stops every process and keeps the data.",
    footer = "  rowship cluster down --directory /tmp/net")
final class DownCommand implements Callable<Integer> {
  @Mixin private ClusterDirectoryOption directory;

  @Override
  public Integer call() throws IOException {
    directory.open().stopAll();
    return 0;
  }
}
