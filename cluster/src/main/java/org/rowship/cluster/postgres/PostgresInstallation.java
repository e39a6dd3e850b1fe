package org.rowship.cluster.postgres;

import com.google.common.base.Splitter;
import com.sun.security.auth.module.UnixSystem;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rowship.cluster.process.Commands;

/** A directory of PostgreSQL programs. Root runs them as an unprivileged user. */
public record PostgresInstallation(Path binDirectory) {
  /** In the arguments of a server command, stands for the path of the data directory. */
  static final String DATA_PATH = "DATA_PATH";

  private static final int MIN_VERSION = 15;
  private static final int MAX_VERSION = 18;
  private static final List<String> PROGRAMS = List.of("postgres", "initdb", "psql");
  private static final boolean IS_ROOT = new UnixSystem().getUid() == 0;

  /** Uses {@code binDirectory}, else ROWSHIP_POSTGRES_BIN, else the first suitable installation. */
  public static PostgresInstallation find(@Nullable Path binDirectory) throws IOException {
    String variable = System.getenv("ROWSHIP_POSTGRES_BIN");
    Path chosenDirectory =
        binDirectory == null && variable != null ? Path.of(variable) : binDirectory;
    if (chosenDirectory != null) {
      if (!isSuitable(chosenDirectory)) {
        throw new IllegalArgumentException(
            "%s must hold the programs %s of PostgreSQL %d to %d"
                .formatted(chosenDirectory, PROGRAMS, MIN_VERSION, MAX_VERSION));
      }
      return new PostgresInstallation(chosenDirectory.toAbsolutePath());
    }
    List<String> candidates =
        new ArrayList<>(
            Splitter.on(File.pathSeparator).splitToList(System.getenv().getOrDefault("PATH", "")));
    for (int version = MAX_VERSION; version >= MIN_VERSION; version--) {
      candidates.add("/usr/lib/postgresql/" + version + "/bin");
      candidates.add("/usr/pgsql-" + version + "/bin");
    }
    for (String candidate : candidates) {
      if (isSuitable(Path.of(candidate))) {
        return new PostgresInstallation(Path.of(candidate).toAbsolutePath());
      }
    }
    throw new IllegalStateException(
        "found no PostgreSQL %d to %d; install it with 'sudo apt-get install postgresql' or 'micromamba install -c conda-forge postgresql', or set ROWSHIP_POSTGRES_BIN to its bin directory"
            .formatted(MIN_VERSION, MAX_VERSION));
  }

  public String getProgram(String name) {
    return binDirectory.resolve(name).toString();
  }

  /**
   * Returns the command that runs {@code program} on {@code dataDirectory}, as its owner.
   *
   * <p>If that user cannot traverse the directory's ancestors, root opens the directory and the
   * program reaches it through the inherited descriptor. No permission has to be widened.
   */
  List<String> buildServerCommand(String program, Path dataDirectory, String... arguments)
      throws IOException {
    List<String> command = new ArrayList<>();
    String dataPath = dataDirectory.toRealPath().toString();
    if (IS_ROOT) {
      if (!isReachableByOthers(dataDirectory)) {
        command.addAll(List.of("sh", "-c", "exec \"$@\" 9<\"$0\"", dataPath));
        dataPath = "/proc/self/fd/9";
      }
      command.addAll(
          List.of(
              "setpriv",
              "--reuid=" + Files.getAttribute(dataDirectory, "unix:uid"),
              "--regid=" + Files.getAttribute(dataDirectory, "unix:gid"),
              "--clear-groups"));
    }
    command.add(getProgram(program));
    for (String argument : arguments) {
      command.add(argument.equals(DATA_PATH) ? dataPath : argument);
    }
    return command;
  }

  /** Gives a new or copied data directory the owner and the mode that PostgreSQL requires. */
  static void setOwnership(Path dataDirectory) throws IOException {
    String path = dataDirectory.toRealPath().toString();
    if (IS_ROOT) {
      // A chown of every file would make a restart look like a restored file copy.
      Commands.runCommand(
          "sh",
          "-c",
          "id postgres >/dev/null 2>&1 && user=postgres || user=nobody; find \"$0\" ! -user $user -exec chown -h $user: {} +",
          path);
    }
    Commands.runCommand("chmod", "700", path);
  }

  private static boolean isReachableByOthers(Path directory) throws IOException {
    for (Path path = directory.toRealPath().getParent(); path != null; path = path.getParent()) {
      if (!Files.getPosixFilePermissions(path).contains(PosixFilePermission.OTHERS_EXECUTE)) {
        return false;
      }
    }
    return true;
  }

  private static boolean isSuitable(Path directory) throws IOException {
    if (!PROGRAMS.stream().allMatch(name -> Files.isExecutable(directory.resolve(name)))) {
      return false;
    }
    String output = Commands.runCommand(directory.resolve("postgres").toString(), "--version");
    Matcher matcher = Pattern.compile("\\(PostgreSQL\\) (\\d+)").matcher(output);
    int version = matcher.find() ? Integer.parseInt(matcher.group(1)) : 0;
    return version >= MIN_VERSION && version <= MAX_VERSION;
  }
}
