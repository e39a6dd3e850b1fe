package org.rowship.platform.database;

import java.sql.Connection;
import java.util.List;
import com.google.common.primitives.Longs;
import org.jspecify.annotations.Nullable;
import java.sql.SQLException;
/**
 * The settings that the users' SQL needs when Rowship reads or writes their tables: constraints,
 * index expressions, generated columns and replica triggers. Without such SQL, they are the fixed
 * settings of {@link Database}.
 */
public record ApplicationSettings(String searchPath, String timeZone) {
  private static final ApplicationSettings FIXED = new ApplicationSettings("pg_catalog, pg_temp", "UTC");
  private static final String QUERY = Sql.readScript("application_settings.sql");

  /** Reads the settings for the replicated tables. */
  public static ApplicationSettings read(Connection connection) throws SQLException {
    return read(connection, List.of());
  }

  /** Reads the settings for the replicated tables and the tables with {@code extraTableOids}. */
  public static ApplicationSettings read(Connection connection, List<Long> extraTableOids) throws SQLException {
    record Needs(String searchPath, @Nullable String timeZone, boolean canReadServerZone) {}
    Needs needs = Sql.queryOne(connection, QUERY, row -> new Needs(row.getString(1), row.getString(2), row.getBoolean(3)), Longs.toArray(extraTableOids));
    // The driver sends a time zone at login, which hides the server's. initdb sets both to one zone.
    String serverZone = needs.canReadServerZone() ? "rowship.get_server_time_zone()" : "current_setting('log_timezone')";
    return new ApplicationSettings(needs.searchPath(), needs.timeZone() != null ? needs.timeZone() : Sql.queryOne(connection, "SELECT " + serverZone, row -> row.getString(1)));
  }

  /** Changes a session that has the fixed settings. */
  public void applyTo(Connection connection) throws SQLException {
    if (!equals(FIXED)) {
      Sql.forEachRow(connection, "SELECT set_config('search_path', ?, false), set_config('TimeZone', ?, false)", row -> {}, searchPath, timeZone);
    }
  }
}
