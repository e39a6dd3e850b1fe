package org.rowship.platform.database;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/**
 * The search path and time zone that the users' SQL needs when Rowship writes their tables:
 * constraints, generated columns and replica triggers. Without such SQL, they are the fixed
 * settings of {@link Database}.
 */
public record ApplicationSettings(String searchPath, String timeZone) {
  private static final ApplicationSettings FIXED =
      new ApplicationSettings("pg_catalog, pg_temp", "UTC");
  private static final String QUERY = Sql.readScript("application_settings.sql");

  public boolean extendsSearchPath() {
    return !searchPath.equals(FIXED.searchPath);
  }

  /** Sets both until the end of the transaction. It sends nothing if they are the fixed ones. */
  public void applyToTransaction(Connection connection) throws SQLException {
    if (!equals(FIXED)) {
      setConfig(connection, true);
    }
  }

  /** Runs a query whose result needs qualified names, in a session that may have these settings. */
  public static <T> T callWithFixedSettings(Connection connection, ConnectionPool.Query<T> query)
      throws SQLException {
    return FIXED.callWithSettings(connection, query);
  }

  /**
   * Runs {@code script} with the application's settings, also if the constraint that needs them is
   * not yet created or its table not yet replicated. The caller's transaction keeps its settings.
   */
  public static void executeScript(Connection connection, String script) throws SQLException {
    runUpdate(connection, unused -> Sql.execute(connection, script));
  }

  /** Like {@link #executeScript}. {@code update} must not read the catalog. */
  public static void runUpdate(Connection connection, ConnectionPool.Update update)
      throws SQLException {
    readUnconditionally(connection)
        .callWithSettings(
            connection,
            unused -> {
              update.run(connection);
              return true;
            });
  }

  /** Returns the settings whether or not a replicated table needs them. */
  private static ApplicationSettings readUnconditionally(Connection connection)
      throws SQLException {
    return Sql.queryOne(
        connection,
        QUERY,
        row ->
            new ApplicationSettings(row.getString("search_path"), readTimeZone(connection, row)));
  }

  private <T> T callWithSettings(Connection connection, ConnectionPool.Query<T> query)
      throws SQLException {
    ApplicationSettings current =
        Sql.queryOne(
            connection,
            "SELECT current_setting('search_path'), current_setting('TimeZone')",
            row -> new ApplicationSettings(row.getString(1), row.getString(2)));
    if (current.equals(this)) {
      return query.run(connection);
    }
    boolean isInTransaction =
        connection.unwrap(BaseConnection.class).getTransactionState() != TransactionState.IDLE;
    setConfig(connection, isInTransaction);
    T result = query.run(connection);
    current.setConfig(connection, isInTransaction);
    return result;
  }

  /** Returns the time zone of an application that sets none. */
  public static String readDefaultTimeZone(Connection connection) throws SQLException {
    return readUnconditionally(connection).timeZone;
  }

  public static ApplicationSettings read(Connection connection) throws SQLException {
    return Sql.queryOne(
        connection,
        QUERY,
        row ->
            new ApplicationSettings(
                row.getBoolean("needs_search_path")
                    ? row.getString("search_path")
                    : FIXED.searchPath,
                row.getBoolean("needs_time_zone")
                    ? readTimeZone(connection, row)
                    : FIXED.timeZone));
  }

  private static String readTimeZone(Connection connection, ResultSet row) throws SQLException {
    // The driver sends a time zone at login, which hides the server's. initdb sets both to one
    // zone.
    String serverZone =
        row.getBoolean("can_read_server_zone")
            ? "rowship.get_server_time_zone()"
            : "current_setting('log_timezone')";
    return Sql.queryString(
        connection, "SELECT coalesce(?, " + serverZone + ")", row.getString("time_zone"));
  }

  private void setConfig(Connection connection, boolean isLocal) throws SQLException {
    Sql.call(
        connection,
        "SELECT set_config('search_path', ?, ?), set_config('TimeZone', ?, ?)",
        searchPath,
        isLocal,
        timeZone,
        isLocal);
  }
}
