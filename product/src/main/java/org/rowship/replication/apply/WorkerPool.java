package org.rowship.replication.apply;

import java.sql.SQLException;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import org.rowship.platform.task.TaskGroup;

/**
 * Starts a thread with its own {@link ApplyWorker} whenever none is idle. The caller bounds them.
 */
final class WorkerPool {
  @FunctionalInterface
  interface WorkerFactory {
    ApplyWorker createWorker() throws SQLException;
  }

  /** Returns what to run once the worker is idle again. */
  @FunctionalInterface
  interface Work {
    Runnable run(ApplyWorker worker) throws Exception;
  }

  private final TaskGroup tasks;
  private final WorkerFactory factory;

  /** Last in, first out: light traffic stays on one connection, whose plans are cached. */
  private final BlockingDeque<BlockingQueue<Work>> idleInboxes = new LinkedBlockingDeque<>();

  WorkerPool(TaskGroup tasks, WorkerFactory factory) {
    this.tasks = tasks;
    this.factory = factory;
  }

  void submit(Work work) {
    BlockingQueue<Work> idleInbox = idleInboxes.pollFirst();
    if (idleInbox != null) {
      idleInbox.add(work);
      return;
    }
    BlockingQueue<Work> inbox = new LinkedBlockingQueue<>();
    inbox.add(work);
    tasks.start(
        "apply-worker",
        () -> {
          ApplyWorker worker = factory.createWorker();
          while (true) {
            Runnable completion = inbox.take().run(worker);
            idleInboxes.addFirst(inbox);
            completion.run();
          }
        });
  }
}
