package org.rowship.platform.database;

import com.google.common.util.concurrent.Uninterruptibles;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import org.postgresql.PGConnection;
import org.rowship.platform.task.Pipeline;
import org.rowship.platform.task.TaskGroup;
import org.rowship.platform.task.ThreadPools;

/** Runs the statements of one bulk job on several connections. Only one thread calls it. */
public final class ConnectionWorkers implements AutoCloseable {
  /** Nothing is submitted while a larger task runs, which bounds the memory for large rows. */
  private static final long MAX_OVERLAPPED_BYTES = 2 << 20;

  private final List<Connection> connections;
  private final Deque<Connection> idleConnections;
  private final ExecutorService executor;
  private final CompletionService<Connection> completions;
  private boolean hasFailed;

  /** Work on one connection. */
  @FunctionalInterface
  public interface Task {
    void run(Connection connection) throws SQLException, InterruptedException;
  }

  /** Takes ownership of {@code connections}. */
  public ConnectionWorkers(String threadName, List<Connection> connections) {
    this.connections = connections;
    idleConnections = new ArrayDeque<>(connections);
    executor = ThreadPools.createUnbounded(threadName);
    completions = new ExecutorCompletionService<>(executor);
  }

  /** Opens up to {@code maxCount} connections, at least one, and runs {@code script} on each. */
  public static ConnectionWorkers open(
      String threadName, Database database, TaskGroup tasks, int maxCount, String script)
      throws SQLException {
    List<Connection> connections = new ArrayList<>();
    try {
      for (Connection next = database.connect(tasks);
          next != null;
          next = connections.size() < maxCount ? database.tryConnect(tasks) : null) {
        connections.add(next);
        Sql.execute(next, script);
      }
    } catch (SQLException e) {
      for (Connection connection : connections) {
        connection.close();
      }
      throw e;
    }
    return new ConnectionWorkers(threadName, connections);
  }

  public List<Connection> getConnections() {
    return connections;
  }

  /** Starts {@code task} once a connection is free, or throws the failure of an earlier task. */
  public void submit(Task task) throws SQLException, InterruptedException {
    checkUsable();
    if (idleConnections.isEmpty()) {
      awaitTask();
    }
    Connection connection = idleConnections.remove();
    var unused =
        completions.submit(
            () -> {
              task.run(connection);
              return connection;
            });
  }

  /** Like {@link #submit(Task)}, for a task that holds {@code byteCount} bytes. */
  public void submit(long byteCount, Task task) throws SQLException, InterruptedException {
    submit(task);
    if (byteCount > MAX_OVERLAPPED_BYTES) {
      finish();
    }
  }

  /**
   * Waits for all tasks, and throws the first failure. After a failure, each further call fails
   * too.
   */
  public void finish() throws SQLException, InterruptedException {
    checkUsable();
    while (idleConnections.size() < connections.size()) {
      awaitTask();
    }
  }

  /** Cancels the running statements, and returns when no task runs. */
  @Override
  public void close() throws SQLException {
    executor.shutdownNow();
    for (Connection connection : connections) {
      if (idleConnections.contains(connection)) {
        connection.close();
      } else if (!connection.isClosed()) {
        connection.unwrap(PGConnection.class).cancelQuery();
        connection.abort(Runnable::run);
      }
    }
    Uninterruptibles.awaitTerminationUninterruptibly(executor);
  }

  private void awaitTask() throws SQLException, InterruptedException {
    Future<Connection> completion = completions.take();
    hasFailed = true;
    idleConnections.add(Pipeline.getResult(completion));
    hasFailed = false;
  }

  /** The work of a failed task is missing, and its connection never becomes idle. */
  private void checkUsable() throws SQLException {
    if (hasFailed) {
      throw new SQLException("an earlier statement of this job has failed on another connection");
    }
  }
}
