package org.rowship.platform.database;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.task.TaskGroup;

/** Auto-commit connections that tasks borrow for a few statements. */
public final class ConnectionPool {
  private static final int MAX_IDLE_COUNT = 2;

  private final Database database;
  private final TaskGroup tasks;
  private final BlockingQueue<Connection> idleConnections =
      new LinkedBlockingQueue<>(MAX_IDLE_COUNT);

  /** Work with a result. It must leave no session state, such as a setting or a lock. */
  @FunctionalInterface
  public interface Query<T extends @Nullable Object> {
    T run(Connection connection) throws SQLException;
  }

  /** Work without a result. It must leave no session state, such as a setting or a lock. */
  @FunctionalInterface
  public interface Update {
    void run(Connection connection) throws SQLException;
  }

  /** A borrowed connection. Closing it rolls back an open transaction. */
  public final class Lease implements AutoCloseable {
    private final Connection connection;

    private Lease(Connection connection) {
      this.connection = connection;
    }

    public Connection getConnection() {
      return connection;
    }

    @Override
    public void close() throws SQLException {
      if (!connection.getAutoCommit()) {
        connection.rollback();
        connection.setAutoCommit(true);
      }
      if (!idleConnections.offer(connection)) {
        connection.close();
      }
    }
  }

  public ConnectionPool(Database database, TaskGroup tasks) {
    this.database = database;
    this.tasks = tasks;
  }

  public Lease borrow() throws SQLException {
    Connection idle = idleConnections.poll();
    return new Lease(idle != null ? idle : database.connect(tasks));
  }

  public <T extends @Nullable Object> T call(Query<T> query) throws SQLException {
    try (Lease lease = borrow()) {
      return query.run(lease.connection);
    }
  }

  public void run(Update update) throws SQLException {
    try (Lease lease = borrow()) {
      update.run(lease.connection);
    }
  }
}
