package org.rowship.storage.store;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.core.change.Change;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.TombstoneTable;

/** Set-based statements on the tombstones of one table, for the keys of changes. */
public final class TombstoneStore {
  private final Connection connection;
  private final SchemaVersion schemaVersion;
  private final TombstoneTable table;

  public TombstoneStore(Connection connection, SchemaVersion schemaVersion) {
    this.connection = connection;
    this.schemaVersion = schemaVersion;
    table = new TombstoneTable(schemaVersion);
  }

  /**
   * Returns the tombstones with the keys of {@code changes}. That of an evicted row has an empty
   * array as its values, which only a {@link WinnerReader} reads.
   */
  public List<Change> readStamps(List<Change> changes) throws SQLException {
    if (changes.isEmpty()) {
      return List.of();
    }
    ChangeRelation relation = createKeyRelation(changes);
    return Sql.query(
        connection,
        "SELECT %s FROM %s, %s"
            .formatted(
                StoredChanges.getTombstoneStampRecord(schemaVersion),
                relation.toSql(),
                getLookup()),
        StoredChanges::readChange,
        relation.getParameters());
  }

  List<Change> readTombstones(List<Change> changes, ReadLimit limit) throws SQLException {
    return changes.isEmpty()
        ? List.of()
        : limit.readRecords(
            connection,
            changes,
            StoredChanges.getTombstoneRecord(schemaVersion),
            createKeyRelation(changes),
            getLookup());
  }

  private String getLookup() {
    return "LATERAL (SELECT * FROM %s t WHERE t.compact_key = %s OFFSET 0) t"
        .formatted(table.getSubquery(), table.compactImage("u.key"));
  }

  /**
   * Locks keys that have no row until the transaction ends, and waits for open inserts of them. The
   * caller reads the rows and tombstones again afterwards.
   */
  public void lockKeys(List<Change> changes) throws SQLException {
    if (!changes.isEmpty()) {
      FillerRows.lockKeys(connection, schemaVersion, changes);
    }
    ChangeRelation relation = createKeyRelation(changes);
    executeUpdate(
        changes,
        relation,
        "INSERT INTO %s (compact_key) SELECT %s FROM %s ON CONFLICT (compact_key) DO UPDATE SET version = 0 WHERE false"
            .formatted(table.getName(), table.compactImage("u.key"), relation.toSql()));
    executeUpdate(changes, relation, getDelete(relation) + " AND t.origin = 0");
  }

  public void writeTombstones(List<Change> changes) throws SQLException {
    ChangeRelation relation = createKeyRelation(changes).withStamp().withNewKey();
    executeUpdate(changes, relation, table.getUpsert(relation.toSql(), ChangeRelation.NEW_KEY));
  }

  /**
   * Like {@link #writeTombstones}, but has no effect and returns false if a key has a tombstone.
   */
  public boolean tryAppendTombstones(List<Change> changes) throws SQLException {
    ChangeRelation relation = createKeyRelation(changes).withStamp().withNewKey();
    return OptimisticInsert.tryInsert(
        connection, table.getInsert(relation.toSql(), ChangeRelation.NEW_KEY), relation);
  }

  public void deleteTombstones(List<Change> changes) throws SQLException {
    ChangeRelation relation = createKeyRelation(changes);
    executeUpdate(changes, relation, getDelete(relation));
  }

  /** {@code ANY} forces an index probe for each key, as in {@link ChangeRelation#KEY_MATCH}. */
  private String getDelete(ChangeRelation relation) {
    return "DELETE FROM %s t USING %s WHERE t.compact_key = ANY (ARRAY[%s])"
        .formatted(table.getName(), relation.toSql(), table.compactImage("u.key"));
  }

  private static ChangeRelation createKeyRelation(List<Change> changes) {
    return new ChangeRelation(changes).withBytes("key", change -> change.key().image());
  }

  private void executeUpdate(List<Change> changes, ChangeRelation relation, String sql)
      throws SQLException {
    if (!changes.isEmpty()) {
      Sql.update(connection, sql, relation.getParameters());
    }
  }
}
