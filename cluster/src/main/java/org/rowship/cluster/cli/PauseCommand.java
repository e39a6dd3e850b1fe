package org.rowship.cluster.cli;

import java.io.IOException;
import org.rowship.cluster.LocalCluster;
import org.rowship.cluster.ProcessKind;
import picocli.CommandLine.Command;

/** {@code rowship cluster pause}. */
@Command(
    name = "pause",
    description = "Sends SIGSTOP to an office's processes.",
    footer = "  rowship cluster pause depot-1 --process agent --directory /tmp/net")
final class PauseCommand extends ProcessCommand {
  @Override
  void applyAction(LocalCluster cluster, String officeName, ProcessKind kind) throws IOException {
    cluster.getOffice(officeName).pause(kind);
  }
}
