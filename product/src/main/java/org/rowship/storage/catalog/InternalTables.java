package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.config.TableConfig;
import org.rowship.platform.database.Sql;

/** The tables of the schema {@code rowship} that are replicated themselves. */
public final class InternalTables {
  public static final List<String> NAMES =
      List.of(
          "rowship.office",
          "rowship.resolution",
          "rowship.schema_version",
          "rowship.discarded_entry",
          "rowship.office_move",
          "rowship.office_fallback",
          "rowship.token_fence",
          "rowship.replaced_row",
          "rowship.office_subscription",
          "rowship.closed_change",
          TokenSql.TABLE_TOKEN_NAME);

  private InternalTables() {}

  /** Enables the replication of those that an earlier release has not installed or named. */
  public static void enableMissingTables(Connection connection, ChangeId seed) throws SQLException {
    for (String name : NAMES) {
      if (Sql.queryBoolean(
          connection,
          "SELECT NOT EXISTS (SELECT FROM rowship.replicated_table WHERE relation = ?::regclass)",
          name)) {
        TableInstaller.enableTable(connection, new TableConfig(name, false, null), seed);
      }
    }
  }
}
