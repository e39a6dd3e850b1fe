package org.rowship.cluster.cli;

import java.io.IOException;
import org.rowship.cluster.LocalCluster;
import org.rowship.cluster.ProcessKind;
import picocli.CommandLine.Command;

/** {@code rowship cluster start}. */
@Command(
    name = "start",
    description = "Starts an office's stopped processes. An office without a directory is rebuilt.",
    footer = "  rowship cluster start depot-1 --process agent --directory /tmp/net")
final class StartCommand extends ProcessCommand {
  @Override
  void applyAction(LocalCluster cluster, String officeName, ProcessKind kind) throws IOException {
    cluster.start(officeName, kind);
  }
}
