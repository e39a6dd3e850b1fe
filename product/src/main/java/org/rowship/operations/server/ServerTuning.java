package org.rowship.operations.server;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.rowship.platform.database.Sql;

/** Finds the server settings that set-up changes. */
public final class ServerTuning {
  private static final String REQUIRED_CHANGES =
      """
      WITH used AS (SELECT count(*) FROM pg_replication_slots WHERE database IS DISTINCT FROM current_database() OR slot_name !~ '^rowship_')
      SELECT name, current_setting(name), value FROM (VALUES ('wal_level', 'logical'), ('track_commit_timestamp', 'on')) r (name, value)
      WHERE current_setting(name) <> value
      UNION ALL
      SELECT name, current_setting(name), (count + 10)::text FROM used, unnest('{max_replication_slots,max_wal_senders}'::text[]) name
      WHERE current_setting(name)::int < greatest(2, count + 1)
      """;

  /** initdb writes these defaults to postgresql.conf, so an entry there is no choice. */
  private static final String STOCK_SETTING =
      """
      SELECT current_setting(name), context = 'postmaster' FROM pg_settings
      WHERE name = ? AND pg_size_bytes(current_setting(name)) < ? AND setting = boot_val AND NOT pending_restart
        AND (source = 'default' OR sourcefile = current_setting('config_file'))
      """;

  /** A catch-up's WAL is mostly page images. lz4 keeps it below the checkpoint distance. */
  private static final String STOCK_COMPRESSION =
      "SELECT name, setting FROM pg_settings WHERE name = 'wal_compression' AND source = 'default' AND 'lz4' = ANY (enumvals)";

  private ServerTuning() {}

  /** One {@code ALTER SYSTEM} statement. */
  public record SettingChange(String name, String oldValue, String newValue, boolean needsRestart) {
    public String formatStatement() {
      return "ALTER SYSTEM SET %s = '%s'".formatted(name, newValue);
    }
  }

  /** Returns the changes without which the agent cannot run. */
  public static List<SettingChange> findRequiredChanges(Connection connection) throws SQLException {
    return Sql.query(
        connection,
        REQUIRED_CHANGES,
        row -> new SettingChange(row.getString(1), row.getString(2), row.getString(3), true));
  }

  /** Returns a change for each size that no operator has chosen and that is too small for host. */
  public static List<SettingChange> findSizeChanges(Connection connection, HostResources host)
      throws SQLException {
    List<SettingChange> changes = new ArrayList<>();
    for (Map.Entry<String, Long> size : host.computeSizesMib().entrySet()) {
      changes.addAll(
          Sql.query(
              connection,
              STOCK_SETTING,
              row ->
                  new SettingChange(
                      size.getKey(), row.getString(1), size.getValue() + "MB", row.getBoolean(2)),
              size.getKey(),
              size.getValue() << 20));
    }
    // A larger min_wal_size would override the operator's max_wal_size.
    if (changes.stream().noneMatch(change -> change.name().equals("max_wal_size"))) {
      changes.removeIf(change -> change.name().equals("min_wal_size"));
    }
    changes.addAll(findCompressionChanges(connection));
    return changes;
  }

  /** Returns no change if an operator has chosen, or if the server was built without lz4. */
  public static List<SettingChange> findCompressionChanges(Connection connection)
      throws SQLException {
    return Sql.query(
        connection,
        STOCK_COMPRESSION,
        row -> new SettingChange(row.getString(1), row.getString(2), "lz4", false));
  }
}
