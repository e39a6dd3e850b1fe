package org.rowship.cluster.process;

import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** An action that runs if the JVM exits first, as on Ctrl-C. No process starts after it begins. */
public final class ExitCleanup {
  private static final Set<ExitCleanup> PENDING = ConcurrentHashMap.newKeySet();
  private static final ReadWriteLock EXIT_LOCK = new ReentrantReadWriteLock();
  private static volatile boolean exiting;

  static {
    Runtime.getRuntime().addShutdownHook(new Thread(ExitCleanup::runPending, "exit-cleanup"));
  }

  private final FileMutex.Action action;

  private ExitCleanup(FileMutex.Action action) {
    this.action = action;
  }

  public static ExitCleanup register(FileMutex.Action action) {
    ExitCleanup cleanup = new ExitCleanup(action);
    PENDING.add(cleanup);
    return cleanup;
  }

  /** Runs the action unless it has run or was cancelled. Another thread waits for its end. */
  public synchronized void runNow() throws IOException {
    if (PENDING.contains(this)) {
      try {
        action.run();
      } finally {
        cancel();
      }
    }
  }

  public void cancel() {
    PENDING.remove(this);
  }

  static void runUnlessExiting(FileMutex.Action start) throws IOException {
    EXIT_LOCK.readLock().lock();
    try {
      if (exiting) {
        throw new IOException("interrupted");
      }
      start.run();
    } finally {
      EXIT_LOCK.readLock().unlock();
    }
  }

  private static void runPending() {
    EXIT_LOCK.writeLock().lock();
    try {
      exiting = true;
    } finally {
      EXIT_LOCK.writeLock().unlock();
    }
    for (ExitCleanup cleanup : PENDING) {
      try {
        cleanup.runNow();
      } catch (IOException e) {
        System.err.println("rowship: clean-up failed: " + e.getMessage());
      }
    }
  }
}
