package org.rowship.cli;

import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code rowship} command. */
@Command(
    name = "rowship",
    mixinStandardHelpOptions = true,
    description = "Replicates PostgreSQL tables between offices.")
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new Main()).execute(arguments));
  }
}
