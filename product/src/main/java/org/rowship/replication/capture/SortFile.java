package org.rowship.replication.capture;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A temporary file of byte arrays, which is created by the first write. */
final class SortFile implements AutoCloseable {
  record Extent(long offset, int length) {}

  private @Nullable RandomAccessFile file;

  Extent appendBytes(byte[] bytes) {
    try {
      Extent extent = new Extent(getFile().length(), bytes.length);
      getFile().seek(extent.offset);
      getFile().write(bytes);
      return extent;
    } catch (IOException e) {
      throw describeFailure(e);
    }
  }

  byte[] readBytes(Extent extent) {
    try {
      byte[] bytes = new byte[extent.length];
      getFile().seek(extent.offset);
      getFile().readFully(bytes);
      return bytes;
    } catch (IOException e) {
      throw describeFailure(e);
    }
  }

  @Override
  public void close() {
    if (file != null) {
      try {
        file.close();
      } catch (IOException e) {
        throw describeFailure(e);
      }
    }
  }

  /** The file is unlinked as soon as it is open, so a crash leaves nothing. */
  private RandomAccessFile getFile() throws IOException {
    if (file == null) {
      Path path = Files.createTempFile("rowship-sort", null);
      file = new RandomAccessFile(path.toFile(), "rw");
      Files.delete(path);
    }
    return file;
  }

  private static UncheckedIOException describeFailure(IOException cause) {
    return new UncheckedIOException(
        "cannot sort a large transaction in the directory java.io.tmpdir", cause);
  }
}
