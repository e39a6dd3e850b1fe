package org.rowship.app.cli;

import java.time.Duration;
import picocli.CommandLine.Option;

/** The {@code --timeout} option of the commands that wait for all offices. */
final class ConvergenceTimeoutOption {
  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "2m",
      description =
          "How long to wait for offices that are behind: seconds, or a number with ms, s, m, h or d. Default: ${DEFAULT-VALUE}.")
  private Duration duration;

  Duration getDuration() {
    return duration;
  }
}
