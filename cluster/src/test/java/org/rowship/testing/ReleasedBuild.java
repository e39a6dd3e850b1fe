package org.rowship.testing;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.rowship.cluster.process.Commands;
import org.rowship.cluster.process.FileMutex;

/** An earlier release, which is built from this repository's history on first use. */
public final class ReleasedBuild {
  private ReleasedBuild() {}

  public static CommandResult runRowship(ReleasedVersion version, List<String> arguments)
      throws IOException {
    return CommandResult.runProcess(createBuilder(version, arguments));
  }

  public static ProcessBuilder createBuilder(ReleasedVersion version, List<String> arguments)
      throws IOException {
    Path directory = Path.of("target", "release-" + version.release).toAbsolutePath();
    FileMutex.runLocked(
        directory.resolveSibling("release-checkout"), () -> extractSources(version, directory));
    ProcessBuilder builder = new ProcessBuilder(directory.resolve("bin/rowship").toString());
    builder.command().addAll(arguments);
    return builder;
  }

  private static void extractSources(ReleasedVersion version, Path directory) throws IOException {
    if (!Files.exists(directory)) {
      Path sources = Files.createTempDirectory(directory.getParent(), "release-");
      String archive = sources.resolve("sources.tar").toString();
      Commands.runCommand("git", "archive", "--output", archive, version.commit);
      Commands.runCommand("tar", "-xf", archive, "-C", sources.toString());
      Files.move(sources, directory);
    }
  }
}
