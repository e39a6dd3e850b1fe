package org.rowship.platform.database;

import com.google.common.base.Suppliers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/** Lists the SQL scripts in this module's jar or class directory. */
public final class ScriptDirectory {
  private static final String ROOT = "sql/";

  /**
   * A static initializer that fails once would make the class unusable until the agent restarts.
   */
  private static final Supplier<List<String>> NAMES =
      Suppliers.memoize(() -> readNames(getModulePath()));

  private ScriptDirectory() {}

  /** Returns the sorted names, as {@link Sql#readScript} takes them, in {@code sql/directory}. */
  public static List<String> listScripts(String directory) {
    return NAMES.get().stream().filter(name -> name.startsWith(directory + "/")).toList();
  }

  /** Also works in an interrupted thread, in which NIO's zip file system would fail. */
  static List<String> readNames(Path module) {
    try {
      if (Files.isDirectory(module)) {
        try (Stream<Path> files = Files.walk(module.resolve(ROOT))) {
          return toScriptNames(files.map(file -> module.relativize(file).toString()));
        }
      }
      try (ZipFile jar = new ZipFile(module.toFile())) {
        return toScriptNames(jar.stream().map(ZipEntry::getName));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<String> toScriptNames(Stream<String> paths) {
    return paths
        .filter(path -> path.startsWith(ROOT) && path.endsWith(".sql"))
        .map(path -> path.substring(ROOT.length()))
        .sorted()
        .toList();
  }

  private static Path getModulePath() {
    return Path.of(
        URI.create(Sql.class.getProtectionDomain().getCodeSource().getLocation().toString()));
  }
}
