package org.rowship.config;

import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** Writes files that only their owner can read, atomically and durably. */
public final class PrivateFiles {
  private PrivateFiles() {}

  public static void writeText(Path file, String text) throws IOException {
    // A temporary file is created with mode 600.
    Path temporaryFile = Files.createTempFile(file.toAbsolutePath().getParent(), ".new-", ".tmp");
    try {
      Files.writeString(
          temporaryFile,
          text,
          StandardCharsets.UTF_8,
          StandardOpenOption.WRITE,
          StandardOpenOption.SYNC);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  static void writeYaml(Path file, Object value) throws IOException {
    YAMLMapper mapper =
        YAMLMapper.builder().disable(YAMLGenerator.Feature.WRITE_DOC_START_MARKER).build();
    writeText(file, mapper.writeValueAsString(value));
  }
}
