package org.rowship.platform.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A JSON file in an office's directory, with state that must outlast a restore of the database. The
 * agent also runs with a damaged file or a read-only directory, so failures are only logged.
 */
public final class StateFile<T> {
  private static final Logger LOG = LoggerFactory.getLogger(StateFile.class);

  private final Path file;
  private final Class<T> type;
  private byte @Nullable [] storedContent;
  private @Nullable T writtenValue;
  private boolean hasWriteFailed;

  public StateFile(Path file, Class<T> type) {
    this.file = file;
    this.type = type;
  }

  /** Returns nothing if the file is missing or unreadable. */
  public Optional<T> read() {
    try {
      if (Files.exists(file)) {
        byte[] content = Files.readAllBytes(file);
        T value = Json.decode(content, type);
        storedContent = content;
        writtenValue = null;
        return Optional.of(value);
      }
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("cannot read {}, which is written again: {}", file, e.toString());
    }
    return Optional.empty();
  }

  public void delete() {
    storedContent = null;
    writtenValue = null;
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      LOG.warn("cannot delete {}: {}", file, e.toString());
    }
  }

  /**
   * Does nothing if the immutable {@code value} was the last to be read or successfully written.
   */
  public void write(T value) {
    if (Objects.deepEquals(value, writtenValue)) {
      return;
    }
    byte[] content = Json.encode(value);
    try {
      if (!Arrays.equals(content, storedContent)) {
        PrivateFiles.writeBytes(file, content);
        storedContent = content;
      }
      writtenValue = value;
      hasWriteFailed = false;
    } catch (IOException e) {
      if (!hasWriteFailed) {
        LOG.warn("cannot write {}: {}", file, e.toString());
      }
      hasWriteFailed = true;
    }
  }
}
