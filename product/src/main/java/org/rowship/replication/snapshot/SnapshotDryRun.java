package org.rowship.replication.snapshot;

import java.sql.SQLException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.segment.SnapshotRole;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Sql;
import org.rowship.replication.apply.ApplyDryRun;
import org.rowship.replication.apply.ApplyTransaction;

/** Tries the winner of each row of a snapshot whose merge keeps failing. */
final class SnapshotDryRun extends ApplyDryRun {
  private final ConnectionPool.Query<SnapshotReader> readerFactory;
  private final VersionVector applied;

  SnapshotDryRun(ConnectionPool.Query<SnapshotReader> readerFactory, VersionVector applied) {
    this.readerFactory = readerFactory;
    this.applied = applied;
  }

  /** A snapshot has only each row's last change, and stands for its ancestors. */
  @Override
  protected boolean isApplied(ApplyTransaction transaction, ChangeId id) {
    return true;
  }

  @Override
  protected void tryAllChanges(ApplyTransaction transaction)
      throws SQLException, InterruptedException {
    SnapshotReader reader = readerFactory.run(transaction.getConnection());
    for (List<Change> batch = reader.readBatch(); !batch.isEmpty(); batch = reader.readBatch()) {
      // Batches share no row, so each releases its locks at once.
      Sql.execute(transaction.getConnection(), "SAVEPOINT batch");
      List<Change> changes =
          transaction
              .getCatalog()
              .upgradeChanges(removeWriterViolations(transaction, findWinners(batch, applied)));
      tryChanges(transaction, consumer -> consumer.accept(changes));
      Sql.execute(transaction.getConnection(), "ROLLBACK TO batch; RELEASE batch");
    }
  }

  /** Returns the highest head of each row of {@code batch}, unless it is {@code applied}. */
  static List<Change> findWinners(List<Change> batch, VersionVector applied) {
    Map<RowKey, Change> winners = new LinkedHashMap<>();
    for (Change change : batch) {
      if (SnapshotRole.of(change) == SnapshotRole.HEAD) {
        winners.merge(
            change.key(), change, BinaryOperator.maxBy(Comparator.comparing(Change::stamp)));
      }
    }
    winners.values().removeIf(winner -> applied.contains(winner.id()));
    return List.copyOf(winners.values());
  }
}
