package org.rowship.testing;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rowship.cluster.process.Commands;

/**
 * Makes agents and commands run from the launcher's jars and class-data archive, which saves a
 * third of their start. No archive can cover a test's own class path, because that has directories.
 */
final class PackagedJvm {
  /** These processes are too short-lived to repay most of the compiler's work. */
  static final List<String> OPTIONS =
      List.of(
          "-XX:+UseSerialGC",
          "-XX:TieredStopAtLevel=1",
          "-XX:CompileThresholdScaling=5",
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:ArchiveRelocationMode=0");

  private static final Pattern ARCHIVE_OPTION =
      Pattern.compile("-XX:SharedArchiveFile=(.+?\\.jsa)");

  private PackagedJvm() {}

  /** The launcher builds the jars and the archive if they are outdated. */
  static synchronized void selectForChildProcesses() {
    if (System.getProperty(Commands.CLASS_PATH_PROPERTY) != null) {
      return;
    }
    ProcessBuilder launcher = new ProcessBuilder("bin/rowship", "--version");
    launcher.environment().put("JAVA_HOME", System.getProperty("java.home"));
    launcher.environment().put("ROWSHIP_JAVA_OPTIONS", "-XX:+PrintCommandLineFlags");
    try {
      Matcher archive = ARCHIVE_OPTION.matcher(Commands.runCommand("bin/rowship", launcher, ""));
      if (archive.find()) {
        System.setProperty(Commands.ARCHIVE_PROPERTY, archive.group(1));
      }
      Path target = Path.of("target").toRealPath();
      System.setProperty(
          Commands.CLASS_PATH_PROPERTY,
          target.resolve("rowship.jar")
              + File.pathSeparator
              + target.resolve("rowship-cluster.jar"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
