package org.rowship.coordination.migration;

import static java.util.Objects.requireNonNull;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import org.rowship.core.expiry.ExpiredKeys;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.LocalState;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TableRemover;
import org.rowship.storage.store.VisibleVersionVector;

/**
 * The second transaction of a {@link PartitionExpiry}, which does not lock the replicated table. It
 * saves the edits that the head office had not received, and drops the partition. No later
 * migration precedes it.
 *
 * @param hasUnseenChanges whether the partition can have such edits
 */
record DetachedPartition(int version, int tableId, String name, boolean hasUnseenChanges) {

  /** Runs in the migration's transaction, before it writes a replicated row. */
  static void insertEntry(
      Connection connection, int version, Table table, String name, boolean hasUnseenChanges)
      throws SQLException {
    Sql.update(
        connection,
        "INSERT INTO rowship.detached_partition VALUES (?, ?, ?::regclass, ?)",
        version,
        table.id(),
        name,
        hasUnseenChanges);
  }

  /** Like {@link #insertEntry}, at an office that replays {@code migration}. */
  static void insertReplayedEntry(
      Connection connection, Migration migration, Table table, int officeId) throws SQLException {
    PartitionExpiry expiry = requireNonNull(migration.change().expiry());
    boolean hasRows = LocalState.hasRows(connection);
    VersionVector visible = VisibleVersionVector.readVersionVector(connection);
    insertEntry(
        connection,
        migration.version(),
        table,
        expiry.partitionName(),
        hasRows
            && DiscardedValues.hasOwnChanges(
                connection, visible.subtract(migration.headVersionVector()), officeId));
    if (LocalState.hasHadRows(connection)
        && expiry.keepingOfficeId() == officeId
        && !visible.containsAll(migration.headVersionVector())) {
      RemovedRows.recordStaleTable(connection, expiry.partitionName());
    }
  }

  /** Does nothing if no partition is detached. */
  static void completeExpiry(Connection connection, Catalog catalog, int officeId)
      throws SQLException {
    Optional<DetachedPartition> entry =
        Sql.queryFirst(
            connection,
            "DELETE FROM rowship.detached_partition RETURNING version, table_id, (SELECT relation::text FROM pg_class WHERE oid = relation), has_unseen_changes",
            row ->
                new DetachedPartition(
                    row.getInt(1),
                    row.getInt(2),
                    Optional.ofNullable(row.getString(3)).orElse(""),
                    row.getBoolean(4)));
    if (entry.isPresent()) {
      entry.get().removePartition(connection, catalog, officeId);
    }
  }

  /** {@code name} is empty if a user has dropped the partition meanwhile. */
  private void removePartition(Connection connection, Catalog catalog, int officeId)
      throws SQLException {
    Migration migration = MigrationStore.readMigration(connection, version);
    Table table = catalog.getTable(tableId);
    ExpiredKeys expiredKeys = requireNonNull(migration.findExpiredKeys());
    if (hasUnseenChanges) {
      DiscardedValues.saveDeletes(connection, migration, table, expiredKeys::containsKey, officeId);
    }
    new ExpiredState(connection, table.schemaVersion(), expiredKeys).deleteTombstones();
    if (name.isEmpty()) {
      return;
    } else if (hasUnseenChanges) {
      DiscardedValues.saveRows(connection, migration, table, name, officeId);
    }
    Sql.execute(connection, "SET LOCAL session_replication_role = replica");
    if (requireNonNull(migration.change().expiry()).keepingOfficeId() == officeId) {
      Sql.executeGenerated(
          connection,
          "SELECT format('DROP TRIGGER IF EXISTS rowship_expiry ON %s', rowship.get_table_tree(?::regclass))",
          name);
      TableRemover.dropStampColumns(connection, name);
    } else {
      Sql.execute(connection, "DROP TABLE " + name);
    }
    Sql.execute(connection, "SET LOCAL session_replication_role = origin");
  }
}
