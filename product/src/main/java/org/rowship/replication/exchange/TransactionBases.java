package org.rowship.replication.exchange;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.TombstoneTable;
import org.rowship.storage.store.ChangeRelation;

/**
 * The bases of a transaction's changes. Unlike a snapshot, a transaction has no version vector that
 * tells which live versions it replaces, so its bases are compared with them.
 */
record TransactionBases(Connection connection) {
  private static final String FIND_CONTESTED =
      """
      CREATE UNLOGGED TABLE rowship_shadow.contested_%1$s AS
      SELECT b.* FROM rowship_shadow.change_base b LEFT JOIN (
        SELECT compact_key, origin, counter FROM %2$s UNION ALL SELECT %3$s, _origin, _origin_counter FROM %4$s t) w ON w.compact_key = %5$s
      WHERE table_id = %1$s AND (coalesce(w.origin, 0), coalesce(w.counter, 0)) <> (b.origin, b.counter)
      UNION ALL SELECT * FROM rowship_shadow.change_base WHERE table_id = %1$s AND key IN (
        SELECT key FROM rowship.conflict_entry WHERE table_id = %1$s AND is_head UNION ALL SELECT key FROM rowship.missing_base WHERE table_id = %1$s);
      INSERT INTO rowship_shadow.contested_base TABLE rowship_shadow.contested_%1$s
      """;

  void appendBases(List<Change> changes) throws SQLException {
    ChangeRelation relation = new ChangeRelation(changes).withRowKey().withBase();
    Sql.update(
        connection,
        "INSERT INTO rowship_shadow.change_base SELECT base_origin, base_counter, table_id, key FROM "
            + relation.toSql(),
        relation.getParameters());
  }

  /** In joined transactions, the base of a key's second change can be another office's change. */
  void checkKeysUnique() throws SQLException {
    if (Sql.queryBoolean(
        connection,
        "SELECT count(*) > 0 FROM (SELECT FROM rowship_shadow.change_base GROUP BY table_id, key HAVING count(*) > 1) k")) {
      throw new ExchangeRefusedException("it changes a row twice");
    }
  }

  /**
   * Records each base that is not the only head of its key, under the MVCC snapshot of the copy.
   */
  void findContestedBases(SchemaVersion live) throws SQLException {
    TombstoneTable tombstones = new TombstoneTable(live);
    Sql.execute(
        connection,
        FIND_CONTESTED.formatted(
            live.tableId(),
            tombstones.getName(),
            tombstones.getCompactKey("t"),
            live.tableName(),
            tombstones.compactImage("b.key")));
  }

  Map<RowKey, ChangeId> readContestedBases(List<Change> keys) throws SQLException {
    ChangeRelation relation = new ChangeRelation(keys).withRowKey();
    Map<RowKey, ChangeId> bases = new HashMap<>();
    Sql.forEachRow(
        connection,
        "SELECT n, origin, counter FROM rowship_shadow.contested_base t, "
            + relation.toSql()
            + ChangeRelation.KEY_MATCH,
        row ->
            bases.put(keys.get(row.getInt(1)).key(), new ChangeId(row.getLong(2), row.getLong(3))),
        relation.getParameters());
    return bases;
  }
}
