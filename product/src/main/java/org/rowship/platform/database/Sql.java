package org.rowship.platform.database;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** JDBC calls with positional parameters, and SQL quoting. */
public final class Sql {
  private static final int FETCH_ROW_COUNT = 2000;

  private Sql() {}

  /** Database work without a parameter or a result. */
  @FunctionalInterface
  public interface Action {
    void run() throws SQLException;
  }

  /** Converts the current row of a result. */
  @FunctionalInterface
  public interface RowMapper<T> {
    T map(ResultSet row) throws SQLException;
  }

  /** Handles the current row of a result. */
  @FunctionalInterface
  public interface RowConsumer {
    void accept(ResultSet row) throws SQLException;
  }

  /** Runs one or more statements without parameters, exactly as written. */
  public static void execute(Connection connection, String script) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(script);
    }
  }

  /** Runs a query for its side effects. */
  public static void call(Connection connection, String sql, @Nullable Object... parameters)
      throws SQLException {
    forEachRow(connection, sql, row -> {}, parameters);
  }

  /** Runs each statement that {@code query} returns. */
  public static void executeGenerated(
      Connection connection, String query, @Nullable Object... parameters) throws SQLException {
    for (String statement : queryStrings(connection, query, parameters)) {
      execute(connection, statement);
    }
  }

  public static boolean hasRelation(Connection connection, String name) throws SQLException {
    return queryBoolean(connection, "SELECT to_regclass(?) IS NOT NULL", name);
  }

  /** Runs a statement and returns the number of rows that it changed. */
  public static int update(Connection connection, String sql, @Nullable Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = prepareStatement(connection, sql, parameters)) {
      return statement.executeUpdate();
    }
  }

  public static <T> List<T> query(
      Connection connection, String sql, RowMapper<T> mapper, @Nullable Object... parameters)
      throws SQLException {
    List<T> rows = new ArrayList<>();
    forEachRow(connection, sql, row -> rows.add(mapper.map(row)), parameters);
    return rows;
  }

  /** Returns the first row, if there is one. */
  public static <T> Optional<T> queryFirst(
      Connection connection, String sql, RowMapper<T> mapper, @Nullable Object... parameters)
      throws SQLException {
    return query(connection, sql, mapper, parameters).stream().findFirst();
  }

  /** Runs a query that returns exactly one row. */
  public static <T> T queryOne(
      Connection connection, String sql, RowMapper<T> mapper, @Nullable Object... parameters)
      throws SQLException {
    List<T> rows = query(connection, sql, mapper, parameters);
    if (rows.size() != 1) {
      throw new SQLException("expected 1 row but got " + rows.size() + " from: " + sql);
    }
    return rows.get(0);
  }

  /** Runs a query that returns exactly one boolean. */
  public static boolean queryBoolean(
      Connection connection, String sql, @Nullable Object... parameters) throws SQLException {
    return queryOne(connection, sql, row -> row.getBoolean(1), parameters);
  }

  /** Runs a query that returns exactly one int. */
  public static int queryInt(Connection connection, String sql, @Nullable Object... parameters)
      throws SQLException {
    return queryOne(connection, sql, row -> row.getInt(1), parameters);
  }

  /** Runs a query that returns exactly one long. */
  public static long queryLong(Connection connection, String sql, @Nullable Object... parameters)
      throws SQLException {
    return queryOne(connection, sql, row -> row.getLong(1), parameters);
  }

  /** Runs a query that returns exactly one string. */
  public static String queryString(
      Connection connection, String sql, @Nullable Object... parameters) throws SQLException {
    return queryOne(connection, sql, row -> row.getString(1), parameters);
  }

  /** Returns the first column of each row. */
  public static List<Integer> queryInts(
      Connection connection, String sql, @Nullable Object... parameters) throws SQLException {
    return query(connection, sql, row -> row.getInt(1), parameters);
  }

  /** Returns the first column of each row. */
  public static List<Long> queryLongs(
      Connection connection, String sql, @Nullable Object... parameters) throws SQLException {
    return query(connection, sql, row -> row.getLong(1), parameters);
  }

  /** Returns the first column of each row. */
  public static List<String> queryStrings(
      Connection connection, String sql, @Nullable Object... parameters) throws SQLException {
    return query(connection, sql, row -> row.getString(1), parameters);
  }

  /** Streams a query's rows. Inside a transaction, they are fetched in batches. */
  public static void forEachRow(
      Connection connection, String sql, RowConsumer consumer, @Nullable Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = prepareStatement(connection, sql, parameters)) {
      statement.setFetchSize(FETCH_ROW_COUNT);
      try (ResultSet rows = statement.executeQuery()) {
        while (rows.next()) {
          consumer.accept(rows);
        }
      }
    }
  }

  /** Returns a text array that is not null and has no null element. */
  public static List<String> getStrings(ResultSet row, int columnIndex) throws SQLException {
    return List.of((String[]) row.getArray(columnIndex).getArray());
  }

  public static String quoteIdentifier(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  public static String quoteLiteral(String value) {
    return "E'" + value.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  /** Returns the text of {@code sql/NAME} on the class path. */
  public static String readScript(String name) {
    try {
      return Resources.toString(
          Resources.getResource(Sql.class, "/sql/" + name), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static PreparedStatement prepareStatement(
      Connection connection, String sql, @Nullable Object... parameters) throws SQLException {
    PreparedStatement statement = connection.prepareStatement(sql);
    for (int index = 0; index < parameters.length; index++) {
      statement.setObject(index + 1, parameters[index]);
    }
    return statement;
  }
}
