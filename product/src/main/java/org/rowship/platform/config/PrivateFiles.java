package org.rowship.platform.config;

import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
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
    try (PendingFile pending = new PendingFile(file)) {
      pending.getOutput().write(content);
      pending.commit();
    }
  }

  /** The new content of a file. Closing it without a commit leaves that file as it was. */
  public static final class PendingFile implements AutoCloseable {
    private final Path file;
    private final Path directory;
    private final Path temporaryFile;
    private final FileChannel channel;

    public PendingFile(Path file) throws IOException {
      if (Files.isDirectory(file)) {
        throw new IOException(file + " is a directory, expected a file");
      }
      this.file = file;
      directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
      if (!Files.isDirectory(directory)) {
        Files.createDirectories(
            directory,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      }
      // A temporary file is created with mode 600.
      temporaryFile = Files.createTempFile(directory, ".new-", ".tmp");
      channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE);
    }

    public OutputStream getOutput() {
      return Channels.newOutputStream(channel);
    }

    public void commit() throws IOException {
      channel.force(true);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      try (FileChannel directoryChannel = FileChannel.open(directory)) {
        directoryChannel.force(true);
      }
    }

    @Override
    public void close() throws IOException {
      try (channel) {
        Files.deleteIfExists(temporaryFile);
      }
    }
  }

  static void writeYaml(Path file, Object value) throws IOException {
    YAMLMapper mapper =
        YAMLMapper.builder().disable(YAMLGenerator.Feature.WRITE_DOC_START_MARKER).build();
    writeText(file, mapper.writeValueAsString(value));
  }
}
