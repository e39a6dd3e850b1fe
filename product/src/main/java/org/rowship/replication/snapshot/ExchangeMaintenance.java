package org.rowship.replication.snapshot;

import com.google.common.base.Ticker;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.rowship.platform.database.ApplicationSettings;
import org.rowship.platform.database.Sql;
import org.rowship.replication.exchange.ApplyPause;
import org.rowship.replication.exchange.DiskSpace;
import org.rowship.replication.exchange.ShadowCleaner;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets one merge use the shadow schema at a time, and cleans up after each. Thread-safe. */
public final class ExchangeMaintenance {
  private static final Logger LOG = LoggerFactory.getLogger(ExchangeMaintenance.class);

  /** The changes that were made during a transfer are replayed first. */
  private static final Duration VACUUM_DELAY = Duration.ofSeconds(10);

  private final SnapshotContext context;
  private final Lock lock = new ReentrantLock(true);
  private boolean mayHaveShadows = true;
  private long callCount;
  private volatile BooleanSupplier isFinishing = () -> false;

  private volatile ApplyPause applyPause = new ApplyPause(Ticker.systemTicker());

  /** Work that may create shadows. It returns the names of the tables that it exchanged. */
  @FunctionalInterface
  interface Merge {
    List<String> run(ApplyPause applyPause) throws SQLException, InterruptedException;
  }

  public ExchangeMaintenance(SnapshotContext context) {
    this.context = context;
  }

  /** Takes an auto-commit connection, and does nothing while a merge runs. */
  public void dropShadows(Connection connection) throws SQLException {
    if (lock.tryLock()) {
      try {
        // Each attempt can stall writers briefly, so the intervals grow.
        callCount++;
        if (mayHaveShadows && (Long.bitCount(callCount) == 1 || callCount % 64 == 0)) {
          mayHaveShadows =
              !tryDropShadows(connection)
                  || !ShadowCleaner.tryDropTriggers(connection)
                  || !ShadowCleaner.tryDropStandbyGuard(connection);
        }
      } finally {
        lock.unlock();
      }
    }
  }

  /** The checkpoint has a thread of its own, because the caller's also runs other maintenance. */
  private boolean tryDropShadows(Connection connection) throws SQLException {
    boolean hadShadows = ShadowCleaner.hasShadows(connection);
    boolean isDropped = ShadowCleaner.tryDropShadows(connection);
    if (hadShadows && isDropped) {
      context.tasks().start("shadow-checkpoint", this::reclaimDroppedFiles);
    }
    return isDropped;
  }

  /** Applications and replay use the space of the shadows next. */
  private void reclaimDroppedFiles() {
    try {
      context.pool().run(connection -> DiskSpace.reclaimDroppedFiles(connection, 0));
    } catch (SQLException e) {
      LOG.warn("the checkpoint after dropping shadow tables failed: {}", e.getMessage());
    }
  }

  /**
   * Returns whether a merge has all its rows and is not delayed, so that other bulk work should
   * follow it.
   */
  public boolean isMergeFinishing() {
    return isFinishing.getAsBoolean();
  }

  /** Returns whether an exchange needs all channels to wait. */
  boolean isApplyPaused() {
    return applyPause.isActive();
  }

  /** Runs {@code merge}, unless another one still runs after {@code timeout}. */
  void runMerge(Duration timeout, BooleanSupplier isMergeFinishing, Merge merge)
      throws SQLException, InterruptedException {
    if (!lock.tryLock(timeout.toSeconds(), TimeUnit.SECONDS)) {
      return;
    }
    List<String> exchangedTables;
    try {
      mayHaveShadows = true;
      callCount = 0;
      isFinishing = isMergeFinishing;
      applyPause = new ApplyPause(Ticker.systemTicker());
      exchangedTables = merge.run(applyPause);
    } finally {
      isFinishing = () -> false;
      lock.unlock();
    }
    context.pool().run(this::dropShadows);
    if (!exchangedTables.isEmpty()) {
      vacuumTables(String.join(", ", exchangedTables));
    }
  }

  /** Autovacuum has counted none of the new rows. The checkpoint shortens a crash recovery. */
  private void vacuumTables(String names) throws InterruptedException {
    try (Connection connection = context.database().connect(context.tasks())) {
      Sql.execute(connection, ApplicationSettings.read(connection).formatStatement(false));
      Sql.execute(connection, "ANALYZE " + names);
      Thread.sleep(VACUUM_DELAY.toMillis());
      Sql.execute(connection, "VACUUM (TRUNCATE off) " + names);
      Sql.execute(connection, "CHECKPOINT");
    } catch (SQLException e) {
      LOG.warn("maintenance after a table exchange failed: {}", e.getMessage());
    }
  }
}
