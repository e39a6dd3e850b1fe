package org.rowship.coordination.migration;

import com.google.common.collect.ObjectArrays;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import org.rowship.core.change.Change;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.Column;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.storage.catalog.SchemaVersionStep;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.catalog.TombstoneTable;
import org.rowship.storage.store.ChangeRelation;
import org.rowship.storage.store.RowJson;
import org.rowship.storage.store.StoredChanges;

/** Keeps what a migration discards, if this office saved it and the head office had not seen it. */
final class DiscardedValues {
  private static final String INSERT =
      "INSERT INTO rowship.discarded_entry (version, table_id, table_name, row_key, row_values, edited_at) SELECT ?, ?, ?, ";

  private DiscardedValues() {}

  static void saveUnseenValues(
      Connection connection, Migration migration, Catalog catalog, int officeId)
      throws SQLException {
    for (SchemaVersionStep step : migration.steps()) {
      if (!step.droppedColumns().isEmpty()) {
        saveColumns(
            connection,
            migration,
            catalog.getTable(step.tableId()),
            step.droppedColumns(),
            officeId);
      }
    }
    for (Table table : migration.change().findRemovedTables(connection, catalog)) {
      List<String> names = table.schemaVersion().getColumns().stream().map(Column::name).toList();
      saveColumns(connection, migration, table, names, officeId);
      saveDeletes(connection, migration, table, officeId);
    }
  }

  /**
   * Keeps the values of {@code droppedColumns} in this office's unresolved losers, and those that
   * format 1 has kept there.
   */
  static void saveLoserColumns(
      Connection connection, int version, SchemaVersion table, List<String> droppedColumns)
      throws SQLException {
    // The caller has the replica role, which would skip capture.
    Sql.execute(connection, "SET LOCAL session_replication_role = origin");
    Sql.update(
        connection,
        INSERT
            + """
            row_key, dropped, edited_at FROM rowship.conflict_log e, LATERAL (
              SELECT jsonb_object_agg(v.key, value) FROM jsonb_each(losing_row) v
              WHERE (v.key = ANY (?) OR v.key LIKE '% (dropped by migration %)') AND value <> 'null') d (dropped)
            WHERE table_id = ? AND origin >> 48 = rowship.get_office_id() AND kind <> 'foreign_key_violation' AND dropped IS NOT NULL
              AND NOT EXISTS (SELECT FROM rowship.resolution r WHERE r.conflict_id = e.conflict_id)
            """,
        version,
        table.tableId(),
        table.tableName(),
        droppedColumns.toArray(String[]::new),
        table.tableId());
    Sql.execute(connection, "SET LOCAL session_replication_role = replica");
  }

  private static void saveDeletes(
      Connection connection, Migration migration, Table table, int officeId) throws SQLException {
    SchemaVersion schemaVersion = table.schemaVersion();
    Sql.forEachRow(
        connection,
        "SELECT %s FROM %s t WHERE t.origin >> 48 = ? AND %s"
            .formatted(
                StoredChanges.getTombstoneStampRecord(schemaVersion),
                new TombstoneTable(schemaVersion).getSubquery(),
                StoredChanges.getUnknownCondition(
                    migration.headVersionVector().filterOffice(officeId), "t.origin", "t.counter")),
        row -> {
          Change change = StoredChanges.readChange(row);
          if (change.isDelete()) {
            ChangeRelation relation =
                new ChangeRelation(List.of(change))
                    .withStamp()
                    .withKeyColumns(schemaVersion.keyColumns());
            Sql.update(
                connection,
                INSERT
                    + new RowJson(schemaVersion).toKey()
                    + ", 'null', edited_at FROM "
                    + relation.toSql(),
                ObjectArrays.concat(
                    new Object[] {migration.version(), table.id(), table.name()},
                    relation.getParameters(),
                    Object.class));
          }
        },
        officeId);
  }

  private static void saveColumns(
      Connection connection, Migration migration, Table table, List<String> names, int officeId)
      throws SQLException {
    // The lock keeps applications from saving further values before the column is dropped.
    Sql.execute(connection, "LOCK TABLE " + table.name());
    String values =
        names.stream()
            .map(
                name ->
                    "rowship.convert_to_jsonb(t.%1$s) AS %1$s".formatted(Sql.quoteIdentifier(name)))
            .collect(Collectors.joining(", "));
    String columns =
        names.stream().map(Sql::quoteIdentifier).collect(Collectors.joining(", t.", "t.", ""));
    String key = table.schemaVersion().joinKeyColumns("t.%s", ", ");
    VersionVector known = migration.headVersionVector().filterOffice(officeId);
    String isUnknown =
        " AND " + StoredChanges.getUnknownCondition(known, "t._origin", "t._origin_counter");
    Sql.update(
        connection,
        INSERT
            + "(SELECT to_jsonb(k.*) FROM (SELECT %1$s) k), (SELECT to_jsonb(v.*) FROM (SELECT %2$s) v), t._edited_at FROM %3$s t WHERE t._origin >> 48 = ? AND num_nonnulls(%5$s) > 0%4$s"
                .formatted(key, values, table.name(), isUnknown, columns),
        migration.version(),
        table.id(),
        table.name(),
        officeId);
  }

  /** Keeps this office's unresolved losers of a table whose conflict log is about to be deleted. */
  static void saveLosers(Connection connection, int version, Table table, int officeId)
      throws SQLException {
    Sql.execute(connection, "LOCK TABLE " + table.name());
    Sql.update(
        connection,
        INSERT
            + "row_key, losing_row, edited_at FROM rowship.conflict_log e WHERE table_id = ? AND origin >> 48 = ? AND losing_row IS NOT NULL"
            + " AND NOT EXISTS (SELECT FROM rowship.resolution r WHERE r.conflict_id = e.conflict_id)",
        version,
        table.id(),
        table.name(),
        table.id(),
        officeId);
  }
}
