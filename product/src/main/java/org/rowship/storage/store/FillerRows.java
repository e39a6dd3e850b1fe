package org.rowship.storage.store;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.rowship.core.change.Change;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.database.RetryException;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.Column;
import org.rowship.storage.catalog.SchemaVersion;

/**
 * Locks absent keys in a table's primary key, by inserting and deleting rows with the origin 0. See
 * {@code 28_key_lock.sql}.
 */
final class FillerRows {
  private static final String FILLER_COLUMNS =
      """
      SELECT rowship.needs_placeholders(?::regclass, false), current_setting('session_replication_role'),
        string_agg(', ' || quote_ident(attname), ''), string_agg(', ' || quote_nullable(CASE WHEN attnotnull THEN rowship.find_filler_value(atttypid) END), '')
      FROM pg_attribute WHERE attrelid = ?::regclass AND attnum > 0 AND NOT attisdropped AND attname NOT IN ('_origin', '_origin_counter')
        AND attname::text <> ALL (?)
      """;

  /** {@code names} and {@code values} start with a comma. */
  private record Filler(boolean needsPlaceholders, String role, String names, String values) {}

  private FillerRows() {}

  /** Has no effect on a table whose inserts write placeholders. */
  static void lockKeys(Connection connection, SchemaVersion schemaVersion, List<Change> changes)
      throws SQLException {
    String table = schemaVersion.tableName();
    // The lock keeps DDL from changing the answer.
    Sql.execute(connection, "LOCK TABLE ONLY " + table + " IN ROW EXCLUSIVE MODE");
    Filler filler =
        Sql.queryOne(
            connection,
            FILLER_COLUMNS,
            row ->
                new Filler(row.getBoolean(1), row.getString(2), row.getString(3), row.getString(4)),
            table,
            table,
            schemaVersion.getKeyNames());
    if (filler.needsPlaceholders) {
      return;
    }
    if (!filler.role.equals("replica")) {
      throw new IllegalStateException(
          "locking keys of " + table + " needs session_replication_role = replica");
    }
    checkUndecoded(connection, table);
    List<String> keyNames = new ArrayList<>();
    List<String> keyValues = new ArrayList<>();
    for (Column column : schemaVersion.keyColumns()) {
      keyValues.add(column.fromWire("u.k" + keyNames.size()));
      keyNames.add(column.getQuotedName());
    }
    ChangeRelation relation = ChangeRelation.ofKeys(schemaVersion, changes);
    Sql.update(
        connection,
        "INSERT INTO %1$s (%2$s, _origin, _origin_counter%3$s) OVERRIDING SYSTEM VALUE SELECT %4$s, 0, 0%5$s FROM %6$s ON CONFLICT (%2$s) DO NOTHING"
            .formatted(
                table,
                String.join(", ", keyNames),
                filler.names,
                String.join(", ", keyValues),
                filler.values,
                relation.toSql()),
        relation.getParameters());
    new RowStore(connection, schemaVersion)
        .deleteRows(changes.stream().map(change -> change.withBase(ChangeId.NONE)).toList());
  }

  /**
   * A slot that is created after this check waits for the transaction's ID, and never decodes it.
   */
  private static void checkUndecoded(Connection connection, String table) throws SQLException {
    if (Sql.queryBoolean(
        connection,
        "SELECT CASE WHEN pg_current_xact_id() IS NOT NULL THEN ?::regclass IN (SELECT * FROM rowship.find_decoded_tables()) END",
        table)) {
      throw new RetryException(
          "the agent awaits a SHARE lock on "
              + table
              + " to adapt it to a new logical slot; end the table's open write transactions");
    }
  }
}
