package org.rowship.replication.snapshot;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Supplier;
import org.rowship.core.route.Route;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Database;
import org.rowship.platform.task.TaskGroup;
import org.rowship.replication.apply.Applier;
import org.rowship.replication.exchange.ApplyPause;
import org.rowship.replication.exchange.ExchangeObserver;
import org.rowship.replication.exchange.ExchangeSource;
import org.rowship.replication.exchange.ShadowCleaner;
import org.rowship.replication.exchange.TableExchange;
import org.rowship.storage.catalog.CatalogCache;
import org.rowship.storage.log.AppliedVersionVector;
import org.rowship.storage.log.Marks;
import org.rowship.storage.log.SegmentLog;

/** What an office's snapshot sender and receiver share. */
public record SnapshotContext(
    long origin,
    Database database,
    ConnectionPool pool,
    TaskGroup tasks,
    CatalogCache catalogs,
    SegmentLog log,
    AppliedVersionVector applied,
    Marks marks,
    Supplier<Route> route,
    Applier applier,
    MigrationGate migrations) {
  int getOfficeId() {
    return ChangeId.getOfficeId(origin);
  }

  /** Runs one {@link TableExchange}, and returns the names of the exchanged tables. */
  List<String> exchangeTables(
      ExchangeSource source,
      ExchangeObserver observer,
      ApplyPause applyPause,
      DroppedFiles droppedFiles,
      TableExchange.BatchSource batches,
      TableExchange.Committer committer)
      throws SQLException, InterruptedException {
    pool.run(ShadowCleaner::checkDrop);
    try (Connection control = database.connect(tasks);
        TableExchange exchange =
            new TableExchange(
                database, tasks, control, catalogs, applied, source, observer, applyPause)) {
      droppedFiles.reclaimSpace(control);
      return exchange.exchangeTables(pool, droppedFiles.trackWrites(batches), committer);
    } catch (SQLException e) {
      applier.recordWriteFailure(e);
      throw e;
    }
  }
}
