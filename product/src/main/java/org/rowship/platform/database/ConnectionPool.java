package org.rowship.platform.database;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;
import org.rowship.platform.task.Deadline;
import org.rowship.platform.task.TaskGroup;

/**
 * Auto-commit connections that tasks borrow for a few statements. Two always stay open, so the
 * agent keeps working when applications use up {@code max_connections}.
 */
public final class ConnectionPool {
  private static final int RESERVED_COUNT = 2;

  /** A borrower waits this long for an idle connection before it opens another. */
  private static final Duration GROWTH_DELAY = Duration.ofMillis(50);

  /**
   * Beyond this many borrowed connections, only one is opened in each {@link #SURPLUS_INTERVAL}.
   * Each link of a hub can borrow one at the same moment, which would use up {@code
   * max_connections}. A fixed limit could deadlock borrowers that need a second connection.
   */
  private static final int BURST_COUNT = 16;

  private static final Duration SURPLUS_INTERVAL = Duration.ofMillis(500);

  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(30);

  private record IdleConnection(Connection connection, long returnedAtNanos) {}

  private final Database database;
  private final TaskGroup tasks;

  /** A stack, so that surplus connections stay unused and expire. */
  private final BlockingDeque<IdleConnection> idleConnections = new LinkedBlockingDeque<>();

  private final AtomicInteger borrowedCount = new AtomicInteger();
  private Deadline nextSurplus = Deadline.now();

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
      borrowedCount.decrementAndGet();
      if (connection.isClosed()) {
        return;
      }
      if (!connection.getAutoCommit()) {
        connection.rollback();
        connection.setAutoCommit(true);
      } else if (connection.unwrap(BaseConnection.class).getTransactionState()
          != TransactionState.IDLE) {
        Sql.execute(connection, "ROLLBACK");
      }
      idleConnections.push(new IdleConnection(connection, System.nanoTime()));
    }
  }

  public ConnectionPool(Database database, TaskGroup tasks) throws SQLException {
    this.database = database;
    this.tasks = tasks;
    for (int index = 0; index < RESERVED_COUNT; index++) {
      borrowedCount.incrementAndGet();
      createLease(database.connect(tasks)).close();
    }
    tasks.startPeriodic("pool-expiry", IDLE_TIMEOUT.dividedBy(2), this::closeExpiredConnections);
  }

  public Lease borrow() throws SQLException {
    try {
      for (int attempt = 1; ; attempt++) {
        IdleConnection idle =
            idleConnections.poll(
                GROWTH_DELAY.toMillis() * Math.min(attempt, 20), TimeUnit.MILLISECONDS);
        if (idle != null) {
          borrowedCount.incrementAndGet();
          return new Lease(idle.connection());
        }
        Lease opened = tryOpenLease();
        if (opened != null) {
          return opened;
        }
      }
    } catch (InterruptedException e) {
      throw Database.convertInterruption(e);
    }
  }

  /** A connection counts as borrowed while it is being opened. */
  private @Nullable Lease tryOpenLease() throws SQLException {
    Lease lease = null;
    try {
      if (borrowedCount.incrementAndGet() <= BURST_COUNT || tryTakeSurplus()) {
        Connection opened = database.tryConnect(tasks);
        lease = opened == null ? null : createLease(opened);
      }
      return lease;
    } finally {
      if (lease == null) {
        borrowedCount.decrementAndGet();
      }
    }
  }

  private synchronized boolean tryTakeSurplus() {
    boolean isDue = nextSurplus.isExpired();
    if (isDue) {
      nextSurplus = Deadline.after(SURPLUS_INTERVAL);
    }
    return isDue;
  }

  private Lease createLease(Connection connection) throws SQLException {
    connection.setNetworkTimeout(Runnable::run, (int) READ_TIMEOUT.toMillis());
    return new Lease(connection);
  }

  private void closeExpiredConnections() throws SQLException {
    for (IdleConnection idle : idleConnections.stream().skip(RESERVED_COUNT).toList()) {
      if (System.nanoTime() - idle.returnedAtNanos() > IDLE_TIMEOUT.toNanos()
          && idleConnections.remove(idle)) {
        idle.connection().close();
      }
    }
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
