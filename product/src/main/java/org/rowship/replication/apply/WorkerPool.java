package org.rowship.replication.apply;

import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.rowship.platform.database.Database;
import org.rowship.platform.task.TaskGroup;

/**
 * Runs work on apply connections, starting it in submission order. Some connections stay open, so
 * apply continues when applications have used up {@code max_connections}. Others are opened while
 * work waits, if the server allows it, and closed when they are idle. The caller bounds the work.
 */
final class WorkerPool {

  /** One for a long transaction, and one for the other channels meanwhile. */
  private static final int RESERVED_WORKER_COUNT = 2;

  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration REFUSAL_DELAY = Duration.ofSeconds(1);

  /** Returns what to run once the worker is available again. */
  @FunctionalInterface
  interface Work {
    Runnable run(ApplyWorker worker) throws Exception;
  }

  private final TaskGroup tasks;
  private final Database database;
  private final ApplyWorker.Context context;
  private final Queue<Work> pending = new ArrayDeque<>();

  /** Last in, first out: light traffic stays on one connection, whose plans are cached. */
  private final Deque<BlockingQueue<Work>> idleInboxes = new ArrayDeque<>();

  private int workerCount;
  private int connectingCount;
  private long connectAtNanos = System.nanoTime();

  WorkerPool(TaskGroup tasks, Database database, ApplyWorker.Context context) {
    this.tasks = tasks;
    this.database = database;
    this.context = context;
  }

  synchronized void startReservedWorkers() {
    for (int index = 0; index < RESERVED_WORKER_COUNT; index++) {
      connectingCount++;
      tasks.start("apply-worker", () -> serveWork(database.connect(tasks)));
    }
  }

  synchronized void submit(Work work) {
    if (!idleInboxes.isEmpty()) {
      idleInboxes.pop().add(work);
      return;
    }
    pending.add(work);
    if (connectingCount < pending.size() && System.nanoTime() - connectAtNanos >= 0) {
      connectingCount++;
      tasks.start("apply-worker", this::runAdditionalWorker);
    }
  }

  private void runAdditionalWorker() throws Exception {
    Connection connection = database.tryConnect(tasks);
    if (connection == null) {
      synchronized (this) {
        connectingCount--;
        connectAtNanos = System.nanoTime() + REFUSAL_DELAY.toNanos();
      }
      return;
    }
    serveWork(connection);
  }

  private void serveWork(Connection connection) throws Exception {
    ApplyWorker worker = new ApplyWorker(connection, context);
    BlockingQueue<Work> inbox = new LinkedBlockingQueue<>();
    synchronized (this) {
      connectingCount--;
      workerCount++;
      requestWork(inbox);
    }
    try (worker) {
      while (true) {
        Work work = inbox.poll(IDLE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        if (work != null) {
          Runnable completion = work.run(worker);
          requestWork(inbox);
          completion.run();
        } else if (tryRetire(inbox)) {
          return;
        }
      }
    }
  }

  private synchronized void requestWork(BlockingQueue<Work> inbox) {
    if (pending.isEmpty()) {
      idleInboxes.push(inbox);
    } else {
      inbox.add(pending.remove());
    }
  }

  private synchronized boolean tryRetire(BlockingQueue<Work> inbox) {
    boolean isRetired = workerCount > RESERVED_WORKER_COUNT && idleInboxes.remove(inbox);
    workerCount -= isRetired ? 1 : 0;
    return isRetired;
  }
}
