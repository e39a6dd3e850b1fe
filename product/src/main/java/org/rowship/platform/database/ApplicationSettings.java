package org.rowship.platform.database;

import java.sql.Connection;
import java.sql.SQLException;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/**
 * The search path, time zone and order of date fields that the users' SQL needs when Rowship writes
 * their tables: constraints, generated columns and replica triggers. Without such SQL, they are the
 * fixed settings of {@link Database}.
 */
public record ApplicationSettings(String searchPath, String timeZone, String dateStyle) {
  private static final ApplicationSettings FIXED =
      new ApplicationSettings("pg_catalog, pg_temp", "UTC", Database.DATE_STYLE);
  private static final String QUERY = Sql.readScript("application_settings.sql");

  public boolean extendsSearchPath() {
    return !searchPath.equals(FIXED.searchPath);
  }

  /** Sets them until the end of the transaction. It sends nothing if they are the fixed ones. */
  public void applyToTransaction(Connection connection) throws SQLException {
    if (!equals(FIXED)) {
      setConfig(connection, true);
    }
  }

  /** Returns a statement that sets them for the session, or if {@code isLocal} the transaction. */
  public String formatStatement(boolean isLocal) {
    return "SELECT pg_catalog.set_config('search_path', %s, %4$s), pg_catalog.set_config('TimeZone', %s, %4$s), pg_catalog.set_config('DateStyle', %s, %4$s)"
        .formatted(
            Sql.quoteLiteral(searchPath),
            Sql.quoteLiteral(timeZone),
            Sql.quoteLiteral(dateStyle),
            isLocal);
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
    readDefaults(connection)
        .callWithSettings(
            connection,
            unused -> {
              update.run(connection);
              return true;
            });
  }

  /** Returns the settings of an application that sets none, whether or not a table needs them. */
  public static ApplicationSettings readDefaults(Connection connection) throws SQLException {
    return Sql.queryOne(
        connection,
        QUERY,
        row ->
            new ApplicationSettings(
                row.getString("search_path"),
                row.getString("time_zone"),
                row.getString("date_style")));
  }

  private <T> T callWithSettings(Connection connection, ConnectionPool.Query<T> query)
      throws SQLException {
    ApplicationSettings current =
        Sql.queryOne(
            connection,
            "SELECT current_setting('search_path'), current_setting('TimeZone'), current_setting('DateStyle')",
            row -> new ApplicationSettings(row.getString(1), row.getString(2), row.getString(3)));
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

  public static ApplicationSettings read(Connection connection) throws SQLException {
    return Sql.queryOne(
        connection,
        QUERY,
        row -> {
          boolean needsFormats = row.getBoolean("needs_formats");
          return new ApplicationSettings(
              row.getBoolean("needs_search_path") ? row.getString("search_path") : FIXED.searchPath,
              needsFormats ? row.getString("time_zone") : FIXED.timeZone,
              needsFormats ? row.getString("date_style") : FIXED.dateStyle);
        });
  }

  private void setConfig(Connection connection, boolean isLocal) throws SQLException {
    Sql.execute(connection, formatStatement(isLocal));
  }
}
