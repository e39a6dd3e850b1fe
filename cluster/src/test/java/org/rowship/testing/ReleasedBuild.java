package org.rowship.testing;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.rowship.cluster.process.Commands;
import org.rowship.cluster.process.FileMutex;

/** Release 0.1.0, which is built from this repository's history on first use. */
public final class ReleasedBuild {
  private static final String COMMIT = "c697abcde6c0be24702357978ccb5c74778fc2e3";
  private static final Path DIRECTORY = Path.of("target", "release-0.1.0").toAbsolutePath();

  private ReleasedBuild() {}

  public static CommandResult runRowship(List<String> arguments) throws IOException {
    return CommandResult.runProcess(createBuilder(arguments));
  }

  public static ProcessBuilder createBuilder(List<String> arguments) throws IOException {
    FileMutex.runLocked(
        DIRECTORY.resolveSibling("release-checkout"), ReleasedBuild::extractSources);
    ProcessBuilder builder = new ProcessBuilder(DIRECTORY.resolve("bin/rowship").toString());
    builder.command().addAll(arguments);
    return builder;
  }

  private static void extractSources() throws IOException {
    if (!Files.exists(DIRECTORY)) {
      Path sources = Files.createTempDirectory(DIRECTORY.getParent(), "release-");
      String archive = sources.resolve("sources.tar").toString();
      Commands.runCommand("git", "archive", "--output", archive, COMMIT);
      Commands.runCommand("tar", "-xf", archive, "-C", sources.toString());
      Files.move(sources, DIRECTORY);
    }
  }
}
