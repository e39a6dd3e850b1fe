package org.rowship.operations.comparison;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rowship.core.verify.TimeBudget;
import org.rowship.core.version.VersionVector;
import org.rowship.operations.comparison.ComparisonProtocol.Mode;
import org.rowship.operations.comparison.ComparisonProtocol.Target;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Database;
import org.rowship.replication.progress.Replication;
import org.rowship.storage.catalog.Catalog;

/** This office's snapshots. Each has a lease, since an abandoned one would delay vacuum and DDL. */
final class OpenSnapshots implements AutoCloseable {
  private static final int MAX_FOREGROUND_COUNT = 4;
  private static final int MAX_BACKGROUND_COUNT = 3;
  private static final Duration LEASE = Duration.ofSeconds(10);

  private final Database database;
  private final ConnectionPool pool;
  private final Replication replication;
  private final Supplier<Catalog> catalogs;
  private final TimeBudget budget = new TimeBudget(System.nanoTime());
  private final Map<Long, Entry> entries = new ConcurrentHashMap<>();

  private record Entry(OfficeSnapshot snapshot, Target target, long usedAtNanos) {}

  /** Answers a request from an open snapshot. */
  @FunctionalInterface
  interface Handler<Q, R> {
    R handle(OfficeSnapshot snapshot, Q request) throws Exception;
  }

  OpenSnapshots(
      Database database, ConnectionPool pool, Replication replication, Supplier<Catalog> catalogs) {
    this.database = database;
    this.pool = pool;
    this.replication = replication;
    this.catalogs = catalogs;
  }

  /** Replaces any snapshot with the same ID. */
  ComparisonProtocol.Snapshot openSnapshot(Target target) throws SQLException {
    if (!replication.hasRows()) {
      throw new IllegalStateException("the office does not have its first copy of the rows");
    }
    closeSnapshot(target.snapshotId());
    enforceLimit(target.belongsToAntiEntropy());
    VersionVector checked = replication.getCheckedVersionVector();
    Connection connection = database.connect();
    long startNanos = System.nanoTime();
    try {
      OfficeSnapshot snapshot = new OfficeSnapshot(connection, target, catalogs.get());
      closeEntry(entries.put(target.snapshotId(), new Entry(snapshot, target, System.nanoTime())));
      return snapshot.getSummary(checked);
    } catch (SQLException | RuntimeException e) {
      connection.close();
      throw e;
    } finally {
      recordWork(target, startNanos);
    }
  }

  /**
   * At the limit, a background snapshot is refused, and any other replaces the longest idle one.
   */
  private void enforceLimit(boolean isBackground) throws SQLException {
    List<Long> ids =
        entries.entrySet().stream()
            .filter(entry -> entry.getValue().target().belongsToAntiEntropy() == isBackground)
            .sorted(Comparator.comparingLong(entry -> entry.getValue().usedAtNanos()))
            .map(Map.Entry::getKey)
            .toList();
    if (isBackground && ids.size() >= MAX_BACKGROUND_COUNT) {
      throw new IllegalStateException("the office is comparing its copy with other neighbors");
    } else if (!isBackground && ids.size() >= MAX_FOREGROUND_COUNT) {
      closeSnapshot(ids.get(0));
    }
  }

  <Q extends ComparisonProtocol.Request, R> R handleRequest(Q request, Handler<Q, R> handler)
      throws Exception {
    OfficeSnapshot snapshot = renewLease(request.target());
    synchronized (snapshot) {
      long startNanos = System.nanoTime();
      try {
        R response = handler.handle(snapshot, request);
        snapshot.releaseLocks();
        snapshot.checkMigrationId(pool);
        renewLease(request.target());
        recordWork(request.target(), startNanos);
        return response;
      } catch (SQLException e) {
        closeSnapshot(request.target().snapshotId());
        throw e;
      }
    }
  }

  OfficeSnapshot renewLease(Target target) {
    Entry entry =
        entries.computeIfPresent(
            target.snapshotId(),
            (id, old) -> new Entry(old.snapshot(), old.target(), System.nanoTime()));
    if (entry == null) {
      throw new IllegalStateException("the snapshot has expired, or the agent has restarted");
    }
    return entry.snapshot();
  }

  ComparisonProtocol.Closed closeSnapshot(long snapshotId) throws SQLException {
    closeEntry(entries.remove(snapshotId));
    return new ComparisonProtocol.Closed(budget.getDelay(System.nanoTime()).toMillis());
  }

  void closeExpiredSnapshots() throws SQLException {
    for (Map.Entry<Long, Entry> entry : entries.entrySet()) {

      if (System.nanoTime() - entry.getValue().usedAtNanos() > LEASE.toNanos()) {
        closeSnapshot(entry.getKey());
      }
    }
  }

  @Override
  public void close() throws SQLException {
    for (Entry entry : entries.values()) {
      entry.snapshot().getConnection().abort(Runnable::run);
    }
  }

  private void recordWork(Target target, long startNanos) {
    if (target.mode() == Mode.BACKGROUND) {
      budget.recordWork(startNanos, System.nanoTime());
    }
  }

  private static void closeEntry(@Nullable Entry entry) throws SQLException {
    if (entry != null) {
      entry.snapshot().getConnection().close();
    }
  }
}
