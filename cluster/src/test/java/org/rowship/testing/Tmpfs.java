package org.rowship.testing;

import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rowship.cluster.process.Commands;

/** A file system in memory, whose size a test can change. */
public record Tmpfs(Path directory) {
  /** Aborts the test without the privilege to mount. */
  public static Tmpfs mount(Path directory) {
    try {
      Commands.runCommand("mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", directory.toString());
    } catch (IOException e) {
      abort("cannot mount a tmpfs: " + e.getMessage());
    }
    return new Tmpfs(directory);
  }

  public void setFreeBytes(long byteCount) throws IOException {
    var store = Files.getFileStore(directory);
    long size = store.getTotalSpace() - store.getUnallocatedSpace() + byteCount;
    Commands.runCommand("mount", "-o", "remount,size=" + size, directory.toString());
  }

  public void unmount() throws IOException {
    Commands.runCommand("umount", "--lazy", directory.toString());
  }
}
