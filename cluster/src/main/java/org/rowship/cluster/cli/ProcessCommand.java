package org.rowship.cluster.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.rowship.cluster.LocalCluster;
import org.rowship.cluster.ProcessKind;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that acts on an office's processes. */
abstract class ProcessCommand implements Callable<Integer> {
  @Mixin private ClusterDirectoryOption directory;

  @Parameters(paramLabel = "OFFICE", description = "The office's name.")
  private String officeName;

  @Option(
      names = "--process",
      paramLabel = "agent|database",
      defaultValue = "both",
      description = "Only this process. Default: both.")
  private ProcessKind kind;

  abstract void applyAction(LocalCluster cluster, String officeName, ProcessKind kind)
      throws IOException;

  @Override
  public Integer call() throws IOException {
    applyAction(directory.open(), officeName, kind);
    return 0;
  }
}
