package org.rowship.storage.store;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.rowship.core.change.Change;
import org.rowship.core.delta.BaseReader;
import org.rowship.platform.database.Database;
import org.rowship.platform.task.TaskGroup;
import org.rowship.storage.catalog.CatalogCache;

/**
 * Runs the lookups of all thin links on a few connections, which are open only while there is work.
 * While {@code max_connections} is used up, each base is missing.
 */
public final class BaseLookups implements BaseReader {
  private static final int MAX_WORKER_COUNT = 3;
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);

  private final Database database;
  private final TaskGroup tasks;
  private final CatalogCache catalogs;
  private final Queue<QueuedLookup> queue = new ArrayDeque<>();
  private int workerCount;
  private int idleWorkerCount;

  private static final class QueuedLookup implements Lookup {
    final List<Change> deltas;
    final long maxBytes;
    final Runnable endListener;
    volatile @Nullable List<byte @Nullable []> bases;

    QueuedLookup(List<Change> deltas, long maxBytes, Runnable endListener) {
      this.deltas = deltas;
      this.maxBytes = maxBytes;
      this.endListener = endListener;
    }

    @Override
    public @Nullable List<byte @Nullable []> pollBases() {
      return bases;
    }
  }

  public BaseLookups(Database database, TaskGroup tasks, CatalogCache catalogs) {
    this.database = database;
    this.tasks = tasks;
    this.catalogs = catalogs;
  }

  @Override
  public synchronized Lookup startLookup(List<Change> deltas, long maxBytes, Runnable endListener) {
    QueuedLookup lookup = new QueuedLookup(deltas, maxBytes, endListener);
    queue.add(lookup);
    if (queue.size() > idleWorkerCount) {
      startWorker();
    }
    notifyAll();
    return lookup;
  }

  private synchronized void startWorker() {
    if (workerCount < MAX_WORKER_COUNT) {
      workerCount++;
      tasks.start("base-lookup", this::runWorker);
    }
  }

  /** A worker without a connection ends after the timeout, so that the next one tries again. */
  private void runWorker() throws SQLException, InterruptedException {
    try (Connection connection = database.tryConnect(tasks)) {
      StoredBaseReader reader = connection == null ? null : new StoredBaseReader(connection);
      long endNanos = System.nanoTime() + IDLE_TIMEOUT.toNanos();
      for (QueuedLookup lookup; (lookup = takeLookup(endNanos)) != null; ) {
        if (reader == null) {
          lookup.bases = Collections.nCopies(lookup.deltas.size(), null);
        } else {
          lookup.bases = reader.readBases(catalogs.get(), lookup.deltas, lookup.maxBytes);
          endNanos = System.nanoTime() + IDLE_TIMEOUT.toNanos();
        }
        lookup.endListener.run();
      }
    }
  }

  /** Returns null once {@code endNanos} has passed, and the worker must then end. */
  private synchronized @Nullable QueuedLookup takeLookup(long endNanos)
      throws InterruptedException {
    for (long waitNanos; (waitNanos = endNanos - System.nanoTime()) > 0; ) {
      if (!queue.isEmpty()) {
        return queue.remove();
      }
      idleWorkerCount++;
      TimeUnit.NANOSECONDS.timedWait(this, waitNanos);
      idleWorkerCount--;
    }
    workerCount--;
    if (!queue.isEmpty()) {
      startWorker();
    }
    return null;
  }
}
