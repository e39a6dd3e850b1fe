package org.rowship.platform.database;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Lists the SQL scripts in this module's jar or class directory. */
public final class ScriptDirectory {
  private static final List<String> NAMES = readNames();

  private ScriptDirectory() {}

  /** Returns the sorted names, as {@link Sql#readScript} takes them, in {@code sql/directory}. */
  public static List<String> listScripts(String directory) {
    return NAMES.stream().filter(name -> name.startsWith(directory + "/")).toList();
  }

  private static List<String> readNames() {
    Path module =
        Path.of(
            URI.create(Sql.class.getProtectionDomain().getCodeSource().getLocation().toString()));
    try (FileSystem jar = Files.isDirectory(module) ? null : FileSystems.newFileSystem(module)) {
      Path root = jar == null ? module.resolve("sql") : jar.getPath("sql");
      try (Stream<Path> files = Files.walk(root)) {
        return files
            .map(file -> root.relativize(file).toString())
            .filter(name -> name.endsWith(".sql"))
            .sorted()
            .toList();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
