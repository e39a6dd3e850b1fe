package org.rowship.storage.store;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.core.change.Change;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.SchemaVersion;

/** Set-based statements on {@code rowship.tombstone}, for the keys of changes of one table. */
public final class TombstoneStore {
  private final Connection connection;
  private final SchemaVersion schemaVersion;

  public TombstoneStore(Connection connection, SchemaVersion schemaVersion) {
    this.connection = connection;
    this.schemaVersion = schemaVersion;
  }

  public List<Change> readTombstones(List<Change> changes) throws SQLException {
    if (changes.isEmpty()) {
      return List.of();
    }
    ChangeRelation relation = new ChangeRelation(changes).withRowKey();
    return Sql.query(
        connection,
        "SELECT "
            + StoredChanges.getTombstoneRecord(schemaVersion)
            + " FROM "
            + relation.toLookupSql("rowship.tombstone", "t.placeholder_counter IS NULL"),
        StoredChanges::readChange,
        relation.getParameters());
  }

  /** Locks each key's entry, and creates a placeholder where there is none. */
  public void lockKeys(List<Change> changes) throws SQLException {
    ChangeRelation relation = new ChangeRelation(changes).withRowKey();
    update(
        changes,
        relation,
        "INSERT INTO rowship.tombstone (table_id, key, placeholder_counter) SELECT table_id, key, 0 FROM "
            + relation.toSql()
            + " ON CONFLICT (table_id, key) DO UPDATE SET placeholder_counter = 0 WHERE false");
  }

  public void writeTombstones(List<Change> changes) throws SQLException {
    ChangeRelation relation = new ChangeRelation(changes).withRowKey().withStamp();
    update(
        changes,
        relation,
        getInsert(relation)
            + " ON CONFLICT (table_id, key) DO UPDATE SET (placeholder_counter, "
            + ChangeRelation.STAMP
            + ") = (NULL, excluded."
            + ChangeRelation.STAMP.replace(", ", ", excluded.")
            + ")");
  }

  /** Like {@link #writeTombstones}, but has no effect and returns false if a key has an entry. */
  public boolean tryAppendTombstones(List<Change> changes) throws SQLException {
    ChangeRelation relation = new ChangeRelation(changes).withRowKey().withStamp();
    return OptimisticInsert.tryInsert(connection, getInsert(relation), relation);
  }

  public void deleteTombstones(List<Change> changes) throws SQLException {
    ChangeRelation relation = new ChangeRelation(changes).withRowKey();
    update(
        changes,
        relation,
        "DELETE FROM rowship.tombstone t USING " + relation.toSql() + ChangeRelation.KEY_MATCH);
  }

  private static String getInsert(ChangeRelation relation) {
    return "INSERT INTO rowship.tombstone (table_id, key, %s) SELECT table_id, key, %s FROM %s"
        .formatted(ChangeRelation.STAMP, ChangeRelation.STAMP, relation.toSql());
  }

  private void update(List<Change> changes, ChangeRelation relation, String sql)
      throws SQLException {
    if (!changes.isEmpty()) {
      Sql.update(connection, sql, relation.getParameters());
    }
  }
}
