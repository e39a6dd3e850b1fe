package org.rowship.cluster.process;

import com.google.common.util.concurrent.Striped;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.locks.Lock;

/** Mutual exclusion between threads and between processes. */
public final class FileMutex {
  private static final Striped<Lock> THREAD_LOCKS = Striped.lazyWeakLock(Integer.MAX_VALUE / 2);

  private FileMutex() {}

  /** Work that is done under the lock. */
  @FunctionalInterface
  public interface Action {
    void run() throws IOException;
  }

  /** Runs {@code action} while it holds the lock on {@code path} + ".lock". Not reentrant. */
  public static void runLocked(Path path, Action action) throws IOException {
    Path lockFile = Path.of(path + ".lock");
    Lock threadLock = THREAD_LOCKS.get(lockFile);
    threadLock.lock();
    try (FileChannel channel =
        FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      channel.lock();
      action.run();
    } finally {
      threadLock.unlock();
    }
  }
}
