package org.rowship.platform.config;

import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.util.Objects;

/** Writes files that only their owner can read, atomically and durably. */
public final class PrivateFiles {
  private PrivateFiles() {}

  public static void writeText(Path file, String text) throws IOException {
    writeBytes(file, text.getBytes(StandardCharsets.UTF_8));
  }

  /** Keeps the owner of {@code file}, also if root calls it. */
  static void replaceText(Path file, String text) throws IOException {
    UserPrincipal owner = Files.getOwner(file);
    writeText(file, text);
    Files.setOwner(file, owner);
  }

  /** Replaces {@code file}. Missing parent directories are created with mode 700. */
  public static void writeBytes(Path file, byte[] content) throws IOException {
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    if (!Files.isDirectory(directory)) {
      Files.createDirectories(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }
    // A temporary file is created with mode 600.
    Path temporaryFile = Files.createTempFile(directory, ".new-", ".tmp");
    try {
      Files.write(temporaryFile, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }

  static void writeYaml(Path file, Object value) throws IOException {
    YAMLMapper mapper =
        YAMLMapper.builder().disable(YAMLGenerator.Feature.WRITE_DOC_START_MARKER).build();
    writeText(file, mapper.writeValueAsString(value));
  }
}
