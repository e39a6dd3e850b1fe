package org.rowship.platform.task;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tasks and resources that fail together. After any failure the owner closes the group and starts
 * again from the durable state, so a task needs no recovery code of its own. The tasks share one
 * timer and one thread pool, and a thread has the name of the task that it runs.
 */
public final class TaskGroup implements TaskStarter, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TaskGroup.class);
  private static final String IDLE_THREAD_NAME = "task-idle";
  private static final Duration RESTART_DELAY = Duration.ofSeconds(1);

  private record Resource(AutoCloseable closer, BooleanSupplier isClosed) {}

  private final ExecutorService workers =
      Executors.newCachedThreadPool(ThreadPools.createFactory(IDLE_THREAD_NAME));
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(ThreadPools.createFactory("task-timer"));
  private final Deque<Resource> resources = new ArrayDeque<>();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private volatile boolean closed;
  private volatile @Nullable Throwable closeCause;

  /** Work that ends when it returns, throws or is interrupted. */
  @FunctionalInterface
  public interface Task {
    void run() throws Exception;
  }

  /** Runs {@code task} at once in another thread. An exception fails the group. */
  @Override
  public synchronized void start(String name, Task task) {
    if (!closed) {
      workers.execute(() -> runTask(name, task));
    }
  }

  /** Runs {@code task} now, and again {@code interval} after each run ends. */
  public void startPeriodic(String name, Duration interval, Task task) {
    start(
        name,
        () -> {
          task.run();
          runLater(interval, () -> startPeriodic(name, interval, task));
        });
  }

  /**
   * Returns a task that repeats {@code task} after an exception instead of failing the group. It is
   * for work that replication does not need.
   */
  public Task isolateFailures(Task task) {
    return () -> {
      for (String lastCause = ""; !closed; Thread.sleep(RESTART_DELAY.toMillis())) {
        try {
          task.run();
          return;
        } catch (InterruptedException | FatalAgentException e) {
          throw e;
        } catch (Exception e) {
          if (closed) {
            return;
          } else if (!e.toString().equals(lastCause)) {
            LOG.warn(
                "task {} failed and will be repeated: {}",
                Thread.currentThread().getName(),
                e.toString());
          }
          lastCause = e.toString();
        }
      }
    };
  }

  /** Closes {@code resource} with the group, in reverse order of registration. */
  public <T extends AutoCloseable> T register(T resource) {
    registerUntilClosed(resource, () -> false);
    return resource;
  }

  /** Like {@link #register}, but the group drops its reference once {@code isClosed} is true. */
  public synchronized void registerUntilClosed(AutoCloseable resource, BooleanSupplier isClosed) {
    if (closed) {
      closeResource(resource);
    } else {
      resources.removeIf(registered -> registered.isClosed().getAsBoolean());
      resources.push(new Resource(resource, isClosed));
    }
  }

  public void fail(Throwable cause) {
    failure.complete(cause);
  }

  /** Returns the failure that preceded {@link #close}, which causes further ones, or null. */
  public @Nullable Throwable getCloseCause() {
    return closeCause;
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
      closeCause = failure.getNow(null);
    }
    timer.shutdownNow();
    workers.shutdownNow();
    resources.forEach(resource -> closeResource(resource.closer()));
    Uninterruptibles.awaitTerminationUninterruptibly(workers);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The action only starts a task.
  private synchronized void runLater(Duration delay, Runnable action) {
    if (!closed) {
      timer.schedule(action, delay.toNanos(), TimeUnit.NANOSECONDS);
    }
  }

  private void runTask(String name, Task task) {
    Thread.currentThread().setName(name);
    try {
      task.run();
    } catch (Throwable e) {
      fail(e);
    } finally {
      Thread.currentThread().setName(IDLE_THREAD_NAME);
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
