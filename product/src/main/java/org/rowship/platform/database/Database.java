package org.rowship.platform.database;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.rowship.platform.task.TaskGroup;

/** Opens connections to one office's database. */
public final class Database {
  /** The {@code application_name} of the connections that belong to a running agent. */
  public static final String AGENT_APPLICATION_NAME = "rowship-agent";

  /** Settings that fix the text form of values, in the agent and in the capture trigger. */
  public static final ImmutableMap<String, String> TEXT_FORMAT_SETTINGS =
      ImmutableMap.of(
          "DateStyle", "ISO,MDY",
          "IntervalStyle", "postgres",
          "TimeZone", "UTC",
          "extra_float_digits", "3",
          "bytea_output", "hex",
          "lc_monetary", "C",
          "array_nulls", "on",
          "xmloption", "content");

  private static final String SESSION_SETTINGS =
      """
      SET search_path = pg_catalog, pg_temp; SET jit = off; SET synchronous_commit = on;
      SET statement_timeout = 0; SET lock_timeout = 0; SET idle_in_transaction_session_timeout = 0;
      SET idle_session_timeout = 0; SET default_transaction_isolation = 'read committed';
      SET default_transaction_read_only = off; SET row_security = off;
      SET standard_conforming_strings = on;
      SELECT set_config('transaction_timeout', '0', false) WHERE current_setting('transaction_timeout', true) <> '0';
      """;

  private final String url;
  private final String jdbcUrl;
  private final Properties credentials = new Properties();
  private final @Nullable Backend requiredBackend;

  /** Takes a libpq URL: {@code postgresql://user:password@host:port/database?option=value}. */
  public Database(String url) {
    this(url, null);
  }

  private Database(String url, @Nullable Backend requiredBackend) {
    this.url = url;
    this.requiredBackend = requiredBackend;
    URI uri = parseUrl(url);
    String authority = uri.getRawAuthority();
    int hostIndex = authority.lastIndexOf('@') + 1;
    if (hostIndex > 0) {
      List<String> parts =
          Splitter.on(':').limit(2).splitToList(authority.substring(0, hostIndex - 1));
      credentials.setProperty("user", decodePercent(parts.get(0)));
      if (parts.size() == 2) {
        credentials.setProperty("password", decodePercent(parts.get(1)));
      }
    }
    String query = uri.getRawQuery() == null ? "" : "?" + uri.getRawQuery();
    String path = uri.getRawPath().isEmpty() ? "/" : uri.getRawPath();
    jdbcUrl = "jdbc:postgresql://" + authority.substring(hostIndex) + path + query;
  }

  public String getUrl() {
    return url;
  }

  /** Returns the same database with another login, whose parts need no percent-encoding. */
  public Database withLogin(String user, String password) {
    String address =
        jdbcUrl
            .substring("jdbc:postgresql://".length())
            .replaceAll("(?<=[?&])(user|password)=[^&]*&?", "");
    return new Database("postgresql://" + user + ":" + password + "@" + address);
  }

  /**
   * Returns the same database, which refuses new connections once the backend of {@code connection}
   * has ended. A crash ends all backends, so each connection sees all that the earlier ones
   * committed, asynchronous commits included.
   */
  public Database bindTo(Connection connection) throws SQLException {
    return new Database(url, Backend.identify(connection));
  }

  /** Opens a connection with the server's default settings, as an application would. */
  public Connection connectWithDefaults() throws SQLException {
    return connect(Map.of());
  }

  /** Opens an auto-commit connection whose settings do not depend on the server's defaults. */
  public Connection connect() throws SQLException {
    return connectAs("rowship");
  }

  private Connection connectAs(String applicationName) throws SQLException {
    Connection connection =
        connect(
            Map.of(
                "ApplicationName",
                applicationName,
                "prepareThreshold",
                "1",
                "maxSendBufferSize",
                "65536",
                "binaryTransferEnable",
                WireType.getArrayOids()));
    try {
      applySettings(connection);
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
    return connection;
  }

  /** Gives a session the settings of {@link #connect()}. */
  public static void applySettings(Connection connection) throws SQLException {
    StringBuilder script = new StringBuilder(SESSION_SETTINGS);
    TEXT_FORMAT_SETTINGS.forEach(
        (name, value) -> script.append("SET " + name + " = '" + value + "';"));
    Sql.execute(connection, script.toString());
  }

  /** Like {@link #connect()}; closing {@code tasks} aborts the connection, even in a statement. */
  public Connection connect(TaskGroup tasks) throws SQLException {
    return abortOnClose(connectAs(AGENT_APPLICATION_NAME), tasks);
  }

  /** Opens a logical replication connection that closing {@code tasks} aborts. */
  public Connection connectForReplication(TaskGroup tasks) throws SQLException {
    return abortOnClose(
        connect(
            Map.of(
                "ApplicationName",
                AGENT_APPLICATION_NAME,
                "replication",
                "database",
                "assumeMinServerVersion",
                "15",
                "socketFactory",
                BatchingSocketFactory.class.getName(),
                "preferQueryMode",
                "simple")),
        tasks);
  }

  private Connection connect(Map<String, String> options) throws SQLException {
    Properties properties = new Properties();
    properties.putAll(credentials);
    properties.putAll(options);
    properties.setProperty("tcpKeepAlive", "true");
    Connection connection = DriverManager.getConnection(jdbcUrl, properties);
    if (requiredBackend != null) {
      try {
        requiredBackend.requireRunning(connection);
      } catch (SQLException e) {
        connection.close();
        throw e;
      }
    }
    return connection;
  }

  private static Connection abortOnClose(Connection connection, TaskGroup tasks) {
    tasks.<AutoCloseable>register(() -> connection.abort(Runnable::run));
    return connection;
  }

  /** The error omits the URL, which may hold a password. */
  private static URI parseUrl(String url) {
    String expected =
        "the database URL must look like postgresql://user:password@host:port/database";
    try {
      URI uri = new URI(url);
      if (!List.of("postgresql", "postgres").contains(String.valueOf(uri.getScheme()))
          || uri.getRawAuthority() == null) {
        throw new IllegalArgumentException(expected);
      }
      return uri;
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException(
          expected + ": " + e.getReason() + " at index " + e.getIndex());
    }
  }

  private static String decodePercent(String text) {
    return URLDecoder.decode(text.replace("+", "%2B"), StandardCharsets.UTF_8);
  }
}
