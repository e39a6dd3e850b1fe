package org.rowship.storage.store;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.core.change.Change;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.WireType;

/** Captures changes that the agent makes itself, inside the caller's transaction. */
public final class OutboxStore {
  private OutboxStore() {}

  /** Draws the ID of a change that this transaction appends. */
  public static ChangeId drawChangeId(Connection connection) throws SQLException {
    return Sql.queryOne(
        connection,
        "SELECT rowship.get_origin(), nextval('rowship.change_counter') WHERE pg_current_xact_id() IS NOT NULL",
        row -> new ChangeId(row.getLong(1), row.getLong(2)));
  }

  /** Appends {@code changes} to the outbox. The caller writes their rows or tombstones. */
  public static void appendChanges(Connection connection, List<Change> changes)
      throws SQLException {
    int outboxIndex =
        Sql.queryOne(
            connection, "SELECT last_value FROM rowship.outbox_index", row -> row.getInt(1));
    ChangeRelation relation =
        new ChangeRelation(changes)
            .withStamp()
            .withRowKey()
            .withBase()
            .withNumber("shape_id", WireType.INT4, Change::schemaVersionId)
            .withBytes("row_values", Change::values);
    Sql.update(
        connection,
        "INSERT INTO rowship.outbox_%s SELECT %s, table_id, base_origin, base_counter, shape_id, key, row_values FROM %s"
            .formatted(outboxIndex, ChangeRelation.STAMP, relation.toSql()),
        relation.getParameters());
  }
}
