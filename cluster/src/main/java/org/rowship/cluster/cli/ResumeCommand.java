package org.rowship.cluster.cli;

import java.io.IOException;
import org.rowship.cluster.LocalCluster;
import org.rowship.cluster.ProcessKind;
import picocli.CommandLine.Command;

/** {@code rowship cluster resume}. */
@Command(
    name = "resume",
    description = "Sends SIGCONT to an office's processes.",
    footer = "  rowship cluster resume depot-1 --process agent --directory /tmp/net")
final class ResumeCommand extends ProcessCommand {
  @Override
  void applyAction(LocalCluster cluster, String officeName, ProcessKind kind) throws IOException {
    cluster.getOffice(officeName).resume(kind);
  }
}
