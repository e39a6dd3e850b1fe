package org.rowship.cluster.process;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs a blocking action for many items at once. */
public final class Parallel {
  private Parallel() {}

  /** The work for one item. */
  @FunctionalInterface
  public interface Action<T> {
    void run(T item) throws IOException, SQLException;
  }

  /** Waits for all actions, also after a failure, and then throws the first failure. */
  public static <T> void forEach(Collection<T> items, Action<T> action) throws IOException {
    forEach(items, Math.max(8, 2 * Runtime.getRuntime().availableProcessors()), action);
  }

  /** Like the other overload, with at most {@code threadCount} actions at once. */
  public static <T> void forEach(Collection<T> items, int threadCount, Action<T> action)
      throws IOException {
    ExecutorService executor = Executors.newFixedThreadPool(threadCount);
    ConcurrentLinkedQueue<Exception> failures = new ConcurrentLinkedQueue<>();
    try {
      List<CompletableFuture<Void>> futures =
          items.stream()
              .map(
                  item ->
                      CompletableFuture.runAsync(
                          () -> {
                            try {
                              action.run(item);
                            } catch (IOException | SQLException | RuntimeException e) {
                              failures.add(e);
                            }
                          },
                          executor))
              .toList();
      futures.forEach(CompletableFuture::join);
    } finally {
      executor.shutdown();
    }
    Exception failure = failures.peek();
    if (failure != null) {
      Throwables.throwIfUnchecked(failure);
      Throwables.throwIfInstanceOf(failure, IOException.class);
      throw new IOException(failure.getMessage(), failure);
    }
  }
}
