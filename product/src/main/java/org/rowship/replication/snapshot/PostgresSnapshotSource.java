package org.rowship.replication.snapshot;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.core.subset.Subscription;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.log.LogWriter;
import org.rowship.storage.store.StoredChanges;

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
      public List<SnapshotHeader> buildSnapshots(VersionVector since, List<Output> outputs)
          throws SQLException, InterruptedException {
        return new SnapshotBuilder(context, connection, since, outputs).buildSnapshots(writer);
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
                SnapshotEstimator.estimateSnapshotRowCounts(
                    connection,
                    CatalogReader.readCatalog(connection),
                    since,
                    List.of(subscription))[0]);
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
  public @Nullable SnapshotHeader readExport(int officeId) throws SQLException {
    return context
        .pool()
        .call(connection -> new OutgoingSnapshots(connection).readHeaders())
        .get(SnapshotStore.getExportId(officeId));
  }

  /** Each office that runs a migration adds a replicated row to {@code rowship.schema_version}. */
  @Override
  public boolean hasLaterMigration(VersionVector covered) throws SQLException {
    String query =
        "SELECT EXISTS (SELECT FROM rowship.migration WHERE applied_at IS NULL OR version > ALL (SELECT version FROM rowship.schema_version t WHERE NOT (%s)))"
            .formatted(
                StoredChanges.getUnknownCondition(covered, "t._origin", "t._origin_counter"));
    return context.pool().call(connection -> Sql.queryBoolean(connection, query));
  }

  @Override
  public void updateStore(StoreUpdate update) throws SQLException {
    context.pool().run(connection -> update.run(new OutgoingSnapshots(connection)));
  }
}
