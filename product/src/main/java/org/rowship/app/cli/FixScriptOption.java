package org.rowship.app.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.text.TextTable;
import org.rowship.storage.catalog.IncompatibilityReport;
import picocli.CommandLine.Option;

/** The {@code --fix-script} option of the commands that find obstacles. */
final class FixScriptOption {
  @Option(
      names = "--fix-script",
      paramLabel = "FILE",
      description = "Writes the SQL that removes the obstacles. Read it before you run it.")
  private @Nullable Path file;

  boolean isEnabled() {
    return file != null;
  }

  void writeScript(IncompatibilityReport report) throws IOException {
    if (file != null) {
      Files.writeString(file, report.fixScript());
    }
  }

  /**
   * Prints the findings and writes the script. Returns whether there is no obstacle.
   *
   * @param command runs the script
   */
  boolean reportFindings(IncompatibilityReport report, String command) throws IOException {
    writeScript(report);
    report.warnings().forEach(warning -> printLine("warning: " + warning));
    report.obstacles().forEach(obstacle -> printLine(obstacle.message()));
    if (!report.obstacles().isEmpty()) {
      printLine(
          "obstacles: %s, with a fix: %s; %s"
              .formatted(
                  report.obstacles().size(),
                  report.obstacles().stream().filter(obstacle -> obstacle.fix() != null).count(),
                  file == null
                      ? "--fix-script FILE writes the fixes"
                      : "read the fixes, then run: " + command + " " + file));
    }
    return report.obstacles().isEmpty();
  }

  private static void printLine(String message) {
    System.err.println("rowship: " + TextTable.escapeControls(message));
  }
}
