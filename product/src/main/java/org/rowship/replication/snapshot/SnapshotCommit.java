package org.rowship.replication.snapshot;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.core.change.Change;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.platform.task.Pipeline;
import org.rowship.replication.apply.ApplyJob;
import org.rowship.replication.apply.ApplyTransaction;
import org.rowship.replication.exchange.ExchangeSource;
import org.rowship.replication.exchange.TableExchange;
import org.rowship.storage.log.VersionVectorStore;
import org.rowship.storage.store.AbsentBases;
import org.rowship.storage.store.Arrival;
import org.rowship.storage.store.ComparisonRequests;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The apply transaction that makes a snapshot visible, on either path. It records the version
 * vector after {@code rowWriter} has put the rows into the tables.
 *
 * @param addition what it adds to the version vector: all that it covers, except in a row recovery
 * @param managesLocks whether {@code rowWriter} is an exchange
 */
record SnapshotCommit(
    SnapshotContext context,
    IncomingSnapshot snapshot,
    ExchangeSource source,
    VersionVector addition,
    SnapshotSamples samples,
    TableExchange.Step rowWriter,
    boolean managesLocks)
    implements ApplyJob {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotCommit.class);

  @Override
  public VersionVector getVersionVector() {
    return addition;
  }

  @Override
  public Arrival getArrival(Change change) {
    return source.getArrival(change);
  }

  @Override
  public void apply(ApplyTransaction transaction) throws SQLException, InterruptedException {
    Connection connection = transaction.getConnection();
    rowWriter.run(transaction);
    // Deleting the chunks takes too long for an exchange's locks. The sender deletes them with this
    // entry.
    new OutgoingSnapshots(connection).assignSnapshot(context.getOfficeId(), snapshot.getHeader());
    OmittedRows.mergeRows(transaction, source.covered(), snapshot.getHeader().subscription());
    if (source.isFirstCopy()) {
      if (managesLocks) {
        // Each MVCC snapshot that survives an exchange sees all rows.
        FirstCopyGuard.removePolicies(connection, transaction.getCatalog().getTables());
        Sql.execute(connection, TableExchange.KEEP_CATALOG_VERSION);
      }
      KeyCounter.raiseAboveStoredKeys(connection, transaction.getCatalog());
    } else {
      AbsentBases.recordBases(
          connection,
          AbsentBases.ANY_TABLE_ID,
          context.applied().get().intersect(source.covered()));
    }
    VersionVectorStore.LOG_START.append(connection, getLogStartAddition());
    samples.archiveSamples(connection);
    if (!isRowRecovery()) {
      ComparisonRequests.requestComparison(connection);
    } else {
      // A recovered head can be an ancestor that another partial office has replaced.
      ComparisonRequests.requestUrgentComparison(connection);
    }
    // The log cannot replay this transaction, so its commit is flushed.
    Sql.execute(
        connection,
        "UPDATE rowship.local_state SET has_rows = true WHERE NOT has_rows; SET LOCAL synchronous_commit = local");
    // It comes last, because its planner checks also refuse the agent until has_rows is set.
    if (source.isFirstCopy() && !managesLocks && !FirstCopyRelease.tryRemovePolicies(connection)) {
      FirstCopyGuard.admitReaders(connection);
    }
  }

  /**
   * Commits the transaction, or throws why it was rolled back. Each repetition waits longer for
   * locks.
   */
  void runExclusively() throws SQLException, InterruptedException {
    VersionVector logStartAddition = getLogStartAddition();
    Pipeline.getResult(context.applier().runExclusively(this));
    context.log().raiseLogStart(logStartAddition);
    if (isRowRecovery()) {
      LOG.warn("recovered rows from office {} that no full office had", source.peerId());
    }
  }

  private boolean isRowRecovery() {
    return !addition.equals(source.covered());
  }

  private VersionVector getLogStartAddition() {
    return addition.subtract(context.log().getLogged());
  }
}
