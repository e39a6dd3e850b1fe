package org.rowship.platform.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScriptDirectoryTest {
  /** A failed session interrupts all its tasks. */
  @Test
  void listsTheScriptsOfAJarInAnInterruptedThread(@TempDir Path directory) throws IOException {
    Path jar = directory.resolve("module.jar");
    try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(jar))) {
      for (String name :
          List.of("sql/tables/", "sql/tables/2.sql", "sql/tables/1.sql", "other/3.sql")) {
        output.putNextEntry(new ZipEntry(name));
      }
    }
    Thread.currentThread().interrupt();
    try {
      assertThat(ScriptDirectory.readNames(jar)).containsExactly("tables/1.sql", "tables/2.sql");
    } finally {
      Thread.interrupted();
    }
  }
}
