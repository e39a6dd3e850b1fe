package org.rowship.app.agent;

import com.github.luben.zstd.util.Native;
import java.nio.file.Path;
import org.rowship.platform.task.FatalAgentException;

/** Loads zstd, which is unpacked from the jar into a directory that must allow execution. */
final class NativeLibrary {
  private NativeLibrary() {}

  /** Uses {@code officeDirectory} if the temporary directory is unusable, as on a noexec mount. */
  static void load(Path officeDirectory) {
    try {
      Native.load();
    } catch (LinkageError temporaryDirectoryFailure) {
      try {
        Native.load(officeDirectory.toAbsolutePath().toFile());
      } catch (LinkageError e) {
        throw new FatalAgentException(
            "the zstd library cannot be loaded from %s or %s; set ROWSHIP_JAVA_OPTIONS=-Djava.io.tmpdir=DIRECTORY to a writable directory that is not mounted noexec: %s"
                .formatted(System.getProperty("java.io.tmpdir"), officeDirectory, e.getMessage()));
      }
    }
  }
}
