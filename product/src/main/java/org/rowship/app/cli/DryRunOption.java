package org.rowship.app.cli;

import picocli.CommandLine.Option;

/** The {@code --dry-run} option of the commands that change something. */
final class DryRunOption {
  @Option(
      names = "--dry-run",
      description = "Checks and shows what would happen, and changes nothing.")
  private boolean enabled;

  boolean isEnabled() {
    return enabled;
  }
}
