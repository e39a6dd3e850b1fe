package org.rowship.cli;

import com.google.common.reflect.ClassPath;
import java.io.IOException;
import java.util.List;
import org.rowship.config.Json;
import org.rowship.core.topology.Office;

/** Loads the classes that {@code bin/rowship} stores in its class-data archive. */
public final class ClassPreloader {
  private static final List<String> PACKAGE_PREFIXES =
      List.of(
          "org.rowship.",
          "org.postgresql.core.",
          "org.postgresql.jdbc.",
          "org.postgresql.util.",
          "org.yaml.snakeyaml.",
          "com.fasterxml.jackson.dataformat.yaml.",
          "io.netty.buffer.",
          "io.netty.channel.",
          "io.netty.util.concurrent.");

  private ClassPreloader() {}

  public static void main(String[] arguments) throws IOException {
    var unusedUsage = Main.createCommandLine().getUsageMessage();
    Office office = new Office(1, "head", Office.NONE, null, false);
    var unusedOffice = Json.decode(Json.encode(office), Office.class);
    for (ClassPath.ClassInfo info :
        ClassPath.from(ClassLoader.getSystemClassLoader()).getAllClasses()) {
      if (PACKAGE_PREFIXES.stream().anyMatch(info.getName()::startsWith)) {
        try {
          var unused = info.load();
        } catch (NoClassDefFoundError e) {
          // The class needs an optional dependency of its library, so Rowship never loads it.
        }
      }
    }
  }
}
