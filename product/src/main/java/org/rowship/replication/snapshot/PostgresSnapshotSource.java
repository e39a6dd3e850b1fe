package org.rowship.replication.snapshot;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.function.Consumer;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.subset.Subscription;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.log.ChunkWriter;
import org.rowship.storage.log.LogWriter;

/** Builds snapshots of the replicated tables, and stores their chunks through {@code writer}. */
public record PostgresSnapshotSource(SnapshotContext context, LogWriter writer)
    implements SnapshotSource {
  @Override
  public SnapshotSource.Session openSession() throws SQLException {
    Connection connection = context.database().connect(context.tasks());
    return new SnapshotSource.Session() {
      @Override
      public SnapshotStore getStore() {
        return new OutgoingSnapshots(connection);
      }

      @Override
      public SnapshotHeader buildSnapshot(
          VersionVector since, Subscription subscription, Consumer<SnapshotHeader> listener)
          throws SQLException, InterruptedException {
        return new SnapshotBuilder(context, connection, since, subscription)
            .buildSnapshot(new ChunkWriter(writer, context.getOfficeId()), listener);
      }

      @Override
      public void close() throws SQLException {
        connection.close();
      }
    };
  }

  @Override
  public long estimateTableRowCount() throws SQLException {
    return context.pool().call(SnapshotEstimator::estimateTableRowCount);
  }

  @Override
  public long estimateSnapshotRowCount(VersionVector since, Subscription subscription)
      throws SQLException {
    return context
        .pool()
        .call(
            connection ->
                SnapshotEstimator.estimateSnapshotRowCount(
                    connection, CatalogReader.readCatalog(connection), since, subscription));
  }

  @Override
  public VersionVector readMembershipChange(int officeId) throws SQLException {
    return context
        .pool()
        .call(
            connection ->
                Sql.queryFirst(
                    connection,
                    "SELECT _origin, _origin_counter FROM rowship.office WHERE id = ?",
                    row -> VersionVector.of(new ChangeId(row.getLong(1), row.getLong(2))),
                    officeId))
        .orElse(VersionVector.EMPTY);
  }

  @Override
  public void updateStore(StoreUpdate update) throws SQLException {
    context.pool().run(connection -> update.run(new OutgoingSnapshots(connection)));
  }
}
