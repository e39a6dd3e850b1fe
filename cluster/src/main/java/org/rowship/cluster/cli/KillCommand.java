package org.rowship.cluster.cli;

import java.io.IOException;
import org.rowship.cluster.LocalCluster;
import org.rowship.cluster.ProcessKind;
import picocli.CommandLine.Command;

/** {@code rowship cluster kill}. */
@Command(
    name = "kill",
    description = "Sends SIGKILL to an office's processes.",
    footer = "  rowship cluster kill depot-1 --process agent --directory /tmp/net")
final class KillCommand extends ProcessCommand {
  @Override
  void applyAction(LocalCluster cluster, String officeName, ProcessKind kind) throws IOException {
    cluster.getOffice(officeName).kill(kind);
  }
}
