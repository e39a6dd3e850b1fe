package org.rowship.storage.store;

import org.rowship.storage.catalog.KeyProbe;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.TombstoneTable;

/** Selects all that one table's changes have left: rows, deletes, losers and evicted rows. */
public final class StoredHeads {
  /**
   * An evicted row's tombstone is no delete. Without that tombstone, the row was deleted or
   * replaced, which {@code is_head} shows only after the agent's next check.
   */
  private static final String RELATION =
      """
      (SELECT _origin AS origin, _origin_counter AS counter, _version AS version, _edited_at AS edited_at, _token_epoch::int8 AS token_epoch,
        _token_holder::int4 AS token_holder, %1$s AS table_id, %2$s AS shape_id, %3$s AS key, %4$s AS row_values FROM %5$s r
      UNION ALL
      SELECT %8$s, %1$s, %2$s, %7$s, NULL FROM %10$s d WHERE NOT EXISTS (
        SELECT FROM rowship.violation v WHERE (v.table_id, v.cause, v.key, v.origin, v.counter) = (%1$s, 'eviction', %7$s, d.origin, d.counter))
      UNION ALL
      SELECT %8$s, table_id, shape_id, key, row_values FROM rowship.conflict_entry WHERE table_id = %1$s AND %11$s
      UNION ALL
      SELECT %8$s, table_id, shape_id, key, row_values FROM rowship.violation v WHERE table_id = %1$s AND cause = 'eviction' AND %11$s
        AND EXISTS (SELECT FROM %6$s d WHERE (d.compact_key, d.origin, d.counter) = (%9$s, v.origin, v.counter) OFFSET 0)) t
      """;

  private StoredHeads() {}

  /** Returns the relation {@code t}, which {@link StoredChanges#LOSER_RECORD} can select. */
  public static String getRelation(SchemaVersion schemaVersion) {
    return formatRelation(
        schemaVersion,
        schemaVersion.tableName(),
        new TombstoneTable(schemaVersion).getName(),
        "true");
  }

  /**
   * Like {@link #getRelation}, but finds only the heads of one key, by index probes. It is a
   * lateral subquery after a {@link ChangeRelation} with the key columns and the row key.
   */
  public static String getLookup(SchemaVersion schemaVersion) {
    TombstoneTable tombstones = new TombstoneTable(schemaVersion);
    return "LATERAL "
        + formatRelation(
            schemaVersion,
            "(SELECT * FROM %s t WHERE %s OFFSET 0)"
                .formatted(
                    schemaVersion.tableName(),
                    KeyProbe.forWireKey(schemaVersion).getCondition(true)),
            "(SELECT * FROM %s WHERE compact_key = %s OFFSET 0)"
                .formatted(tombstones.getName(), tombstones.compactImage("u.key")),
            "key = u.key");
  }

  private static String formatRelation(
      SchemaVersion schemaVersion, String rowSource, String tombstoneSource, String keyCondition) {
    TombstoneTable tombstones = new TombstoneTable(schemaVersion);
    return RELATION.formatted(
        schemaVersion.tableId(),
        schemaVersion.id(),
        schemaVersion.getKeyImage("r"),
        schemaVersion.getValuesImage("r"),
        rowSource,
        tombstones.getName(),
        tombstones.getKeyImage("d"),
        ChangeRelation.STAMP,
        tombstones.compactImage("v.key"),
        tombstoneSource,
        keyCondition);
  }
}
