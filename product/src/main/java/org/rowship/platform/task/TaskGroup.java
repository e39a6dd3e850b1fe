package org.rowship.platform.task;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Threads and resources that fail together. After any failure the owner closes the group and starts
 * again from the durable state, so a task needs no recovery code of its own.
 */
public final class TaskGroup implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TaskGroup.class);

  private final Set<Thread> threads = ConcurrentHashMap.newKeySet();
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private volatile boolean closed;

  /** Work that ends when it returns, throws or is interrupted. */
  @FunctionalInterface
  public interface Task {
    void run() throws Exception;
  }

  /** Runs {@code task} in a new thread. An exception fails the group. */
  public synchronized void start(String name, Task task) {
    if (closed) {
      return;
    }
    Thread thread = new Thread(() -> runTask(task), name);
    thread.setDaemon(true);
    threads.add(thread);
    thread.start();
  }

  /** Runs {@code task} now, and again {@code interval} after each run ends. */
  public void startPeriodic(String name, Duration interval, Task task) {
    start(
        name,
        () -> {
          while (!closed) {
            task.run();
            Thread.sleep(interval.toMillis());
          }
        });
  }

  /** Closes {@code resource} with the group, in reverse order of registration. */
  public synchronized <T extends AutoCloseable> T register(T resource) {
    if (closed) {
      closeResource(resource);
    } else {
      resources.push(resource);
    }
    return resource;
  }

  public void fail(Throwable cause) {
    failure.complete(cause);
  }

  /** Blocks until a task fails, and returns the first failure. */
  public Throwable awaitFailure() throws InterruptedException {
    try {
      return failure.get();
    } catch (ExecutionException e) {
      return e;
    }
  }

  /** Interrupts the threads, closes the resources and waits for the threads to end. */
  @Override
  public void close() {
    synchronized (this) {
      if (closed) {
        return;
      }
      closed = true;
    }
    threads.forEach(Thread::interrupt);
    resources.forEach(TaskGroup::closeResource);
    threads.forEach(Uninterruptibles::joinUninterruptibly);
  }

  private void runTask(Task task) {
    try {
      task.run();
    } catch (Throwable e) {
      fail(e);
    } finally {
      threads.remove(Thread.currentThread());
    }
  }

  private static void closeResource(AutoCloseable resource) {
    try {
      resource.close();
    } catch (Exception e) {
      LOG.debug("closing {} failed", resource, e);
    }
  }
}
