package org.rowship.app.cli;

import picocli.AutoComplete;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code rowship completion}. */
@Command(
    name = "completion",
    description = "Prints a completion script for Bash or Zsh.",
    footer = "  source <(rowship completion)")
final class CompletionCommand implements Runnable {
  @Spec private CommandSpec spec;

  @Override
  public void run() {
    spec.commandLine().getOut().println(AutoComplete.bash("rowship", spec.root().commandLine()));
  }
}
