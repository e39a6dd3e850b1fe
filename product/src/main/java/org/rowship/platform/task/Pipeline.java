package org.rowship.platform.task;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;

/**
 * Runs steps that start with independent work and end with work that must be done in order. While
 * one step is in its ordered part, the next does its independent part, and the caller reads the
 * input of a third.
 */
public final class Pipeline implements AutoCloseable {
  private static final int THREAD_COUNT = 2;

  /** No input is read while a larger step runs, which bounds the memory for large rows. */
  private static final long MAX_OVERLAPPED_BYTES = 2 << 20;

  private final ExecutorService executor;
  private final Deque<Future<?>> steps = new ArrayDeque<>();

  /** The right to do the ordered part of a step. */
  @FunctionalInterface
  public interface Turn {
    /** Returns once the earlier steps have ended, or throws a {@link CancellationException}. */
    void await();
  }

  /** Work that calls {@link Turn#await} before it touches anything that other steps use. */
  @FunctionalInterface
  public interface Step {
    void run(Turn turn) throws SQLException, InterruptedException;
  }

  public Pipeline(String threadName) {
    executor = ThreadPools.createFixed(threadName, THREAD_COUNT);
  }

  /** Starts a step that holds {@code byteCount} bytes, or throws the failure of an earlier one. */
  public void submit(long byteCount, Step step) throws SQLException, InterruptedException {
    awaitSteps(THREAD_COUNT - 1);
    Future<?> previous =
        steps.isEmpty() ? CompletableFuture.completedFuture(true) : steps.getLast();
    Turn turn = () -> awaitPrevious(previous);
    steps.add(
        executor.submit(
            () -> {
              step.run(turn);
              turn.await();
              return true;
            }));
    if (byteCount > MAX_OVERLAPPED_BYTES) {
      finish();
    }
  }

  /** Waits for all steps, and throws the first failure. */
  public void finish() throws SQLException, InterruptedException {
    awaitSteps(0);
  }

  /** Interrupts the steps that are left, and returns when none runs. */
  @Override
  public void close() {
    executor.shutdownNow();
    Uninterruptibles.awaitTerminationUninterruptibly(executor);
  }

  private void awaitSteps(int maxCount) throws SQLException, InterruptedException {
    while (steps.size() > maxCount) {
      getResult(steps.remove());
    }
  }

  /** Waits for database work on another thread, and throws its own failure. */
  public static <T> T getResult(Future<T> future) throws SQLException, InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      Throwables.throwIfInstanceOf(cause, SQLException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IllegalStateException(cause);
    }
  }

  private static void awaitPrevious(Future<?> previous) {
    try {
      Uninterruptibles.getUninterruptibly(previous);
    } catch (ExecutionException e) {
      throw new CancellationException("an earlier step failed");
    }
  }
}
