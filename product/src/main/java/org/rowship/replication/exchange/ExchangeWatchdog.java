package org.rowship.replication.exchange;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.text.Units;

/**
 * Aborts the connections of an exchange before it fills the disk, and once a migration has made its
 * shadows useless. A single statement of the exchange can run for minutes.
 */
final class ExchangeWatchdog implements AutoCloseable {
  private static final int INTERVAL_MILLIS = 50;
  private static final long MAX_RESERVED_BYTES = 1L << 30;

  private final DiskSpace space;
  private final ConnectionPool pool;
  private final long reservedBytes;
  private final BooleanSupplier isMigrated;
  private final List<Connection> connections;
  private final CountDownLatch closed = new CountDownLatch(1);
  private volatile @Nullable SQLException abortCause;

  ExchangeWatchdog(
      DiskSpace space,
      ConnectionPool pool,
      BooleanSupplier isMigrated,
      List<Connection> connections)
      throws SQLException {
    this.space = space;
    this.pool = pool;
    this.isMigrated = isMigrated;
    this.connections = connections;
    reservedBytes = Math.min(MAX_RESERVED_BYTES, space.readFreeBytes() / 6);
  }

  void run() throws SQLException, InterruptedException {
    while (!closed.await(INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) {
      abortCause = findAbortCause();
      if (abortCause != null) {
        for (Connection connection : connections) {
          try {
            connection.unwrap(PGConnection.class).cancelQuery();
            connection.abort(Runnable::run);
          } catch (SQLException e) {
            // The exchange has closed it meanwhile.
            abortCause.addSuppressed(e);
          }
        }
        return;
      }
    }
  }

  /** Returns why the connections were aborted, or else {@code failure}. */
  SQLException explainFailure(SQLException failure) {
    return Objects.requireNonNullElse(abortCause, failure);
  }

  @Override
  public void close() {
    closed.countDown();
  }

  private @Nullable SQLException findAbortCause() throws SQLException {
    space.refresh(pool);
    if (space.readFreeBytes() <= reservedBytes) {
      return new ExchangeRefusedException(
          "shadow tables would leave less than "
              + Units.formatBytes(reservedBytes)
              + " of disk space");
    }
    return isMigrated.getAsBoolean() ? new DefinitionChangedException() : null;
  }
}
