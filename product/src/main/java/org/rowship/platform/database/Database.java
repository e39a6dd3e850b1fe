package org.rowship.platform.database;

import static org.rowship.core.topology.DatabaseIdentity.UNKNOWN_TIMELINE;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.core.BaseConnection;
import org.rowship.platform.task.TaskGroup;
import org.slf4j.LoggerFactory;

/** Opens connections to one office's database. */
public final class Database {
  /** The {@code application_name} of the connections that belong to a running agent. */
  public static final String AGENT_APPLICATION_NAME = "rowship-agent";

  /** The {@code DateStyle} of Rowship's sessions, as the server prints it. */
  public static final String DATE_STYLE = "ISO, MDY";

  /**
   * Settings that fix the text form of values, in the agent and in the capture trigger. They keep
   * the time zone and the order of date fields, which the tables' constraints may need.
   */
  public static final ImmutableMap<String, String> TEXT_FORMAT_SETTINGS =
      ImmutableMap.of(
          "DateStyle", "ISO",
          "IntervalStyle", "postgres",
          "extra_float_digits", "3",
          "bytea_output", "hex",
          "lc_monetary", "C",
          "array_nulls", "on",
          "xmloption", "content");

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);

  private static final String SESSION_SETTINGS =
      """
      SET search_path = pg_catalog, pg_temp; SET jit = off;
      SET statement_timeout = 0; SET lock_timeout = 0; SET idle_in_transaction_session_timeout = %s;
      SET idle_session_timeout = 0; SET default_transaction_isolation = 'read committed';
      SET default_transaction_read_only = off; SET row_security = off;
      SET standard_conforming_strings = on; SET quote_all_identifiers = off; SET TimeZone = 'UTC';
      SELECT set_config('transaction_timeout', '0', false) WHERE current_setting('transaction_timeout', true) IS NOT NULL;
      SELECT set_config('synchronous_commit', 'local', false) WHERE current_setting('synchronous_commit') = 'off';
      """
          .formatted(SessionKeepalive.IDLE_TIMEOUT.toMillis());

  /**
   * The agent never waits for a synchronous standby, because it recovers from a failover as from a
   * restore. The keepalives release its locks and its slot if its host has failed.
   */
  private static final String AGENT_SETTINGS =
      "SET application_name = '%s'; SET synchronous_commit = local; SET tcp_keepalives_idle = %s; SET tcp_keepalives_interval = %s; SET tcp_keepalives_count = %s"
          .formatted(
              AGENT_APPLICATION_NAME,
              KeepAliveSocketFactory.IDLE_SECONDS,
              KeepAliveSocketFactory.INTERVAL_SECONDS,
              KeepAliveSocketFactory.PROBE_COUNT);

  private static final ImmutableMap<String, String> DEFAULT_PROPERTIES =
      ImmutableMap.of(
          "ApplicationName", "rowship",
          "loginTimeout", "60",
          "tcpKeepAlive", "true",
          "socketFactory", KeepAliveSocketFactory.class.getName(),
          "prepareThreshold", "1",
          "maxSendBufferSize", "65536",
          "binaryTransferEnable", WireType.getArrayOids());

  private static final ImmutableMap<String, String> REPLICATION_PROPERTIES =
      ImmutableMap.<String, String>builder()
          .putAll(DEFAULT_PROPERTIES)
          .put("replication", "database")
          .put("assumeMinServerVersion", "15")
          .put("preferQueryMode", "simple")
          .buildOrThrow();

  private static final ImmutableMap<String, String> SERVER_CHECK_PROPERTIES =
      ImmutableMap.<String, String>builder()
          .putAll(DEFAULT_PROPERTIES)
          .put("ApplicationName", "rowship-server-check")
          .put("socketTimeout", "20")
          .buildKeepingLast();

  private static final ImmutableMap<String, String> PROBE_PROPERTIES =
      ImmutableMap.<String, String>builder()
          .putAll(SERVER_CHECK_PROPERTIES)
          .put("connectTimeout", "2")
          .put("loginTimeout", "5")
          .buildKeepingLast();

  /**
   * The server that a new connection reaches.
   *
   * @param isPromoted whether it is a primary on a higher timeline than the bound server
   * @param fault null if it is the bound server
   * @param isAtLimit whether it has refused the connection because it has too many
   */
  public record UrlTarget(boolean isPromoted, @Nullable String fault, boolean isAtLimit) {}

  private final String url;
  private final DatabaseUrl parsedUrl;
  private final @Nullable Backend requiredBackend;
  private final long boundTimeline;

  /** Takes a libpq URL: {@code postgresql://user:password@host:port/database?option=value}. */
  public Database(String url) {
    this(url, DatabaseUrl.parse(url), null, UNKNOWN_TIMELINE);
  }

  private Database(
      String url, DatabaseUrl parsedUrl, @Nullable Backend requiredBackend, long boundTimeline) {
    this.url = url;
    this.parsedUrl = parsedUrl;
    this.requiredBackend = requiredBackend;
    this.boundTimeline = boundTimeline;
  }

  /** Returns the URL's hosts, ports and database. */
  public String getAddress() {
    return parsedUrl.address();
  }

  /** {@code name} is {@code user} or {@code password}. */
  public @Nullable String getLoginPart(String name) {
    return parsedUrl.properties().get(name);
  }

  public String getUrl() {
    return url;
  }

  /** Returns the same database with another login, whose parts need no percent-encoding. */
  public Database withLogin(String user, String password) {
    String query = String.join("&", parsedUrl.rawParameters());
    return new Database(
        "postgresql://%s:%s@%s%s"
            .formatted(user, password, parsedUrl.address(), query.isEmpty() ? "" : "?" + query));
  }

  /**
   * Returns one database with this login for each host of {@code address}, an earlier result of
   * {@link #getAddress}. Each connects to a standby too.
   */
  public List<Database> splitAddress(String address) {
    int pathIndex = address.indexOf('/');
    Map<String, String> properties = new HashMap<>(parsedUrl.properties());
    properties.remove("targetServerType");
    return Splitter.on(',')
        .splitToStream(address.substring(0, pathIndex))
        .map(host -> host + address.substring(pathIndex))
        .map(
            single ->
                new Database(
                    "postgresql://" + single,
                    new DatabaseUrl(single, List.of(), properties),
                    null,
                    UNKNOWN_TIMELINE))
        .toList();
  }

  /** Like {@link #connect}, with short timeouts. Closing {@code tasks} aborts the connection. */
  public Connection connectForProbe(TaskGroup tasks) throws SQLException {
    return open(
        PROBE_PROPERTIES,
        connection -> {
          registerAbort(connection, tasks);
          initializeSession(connection);
          // A former primary can wait for good for the standby that has replaced it.
          Sql.execute(connection, "SET synchronous_commit = local");
        });
  }

  /**
   * Returns the same database, which refuses new connections once the backend of {@code connection}
   * has ended. A crash ends all backends, so each connection sees all that the earlier ones
   * committed, asynchronous commits included. {@code connection} must be in auto-commit mode.
   */
  public Database bindTo(Connection connection) throws SQLException {
    long timeline = readTimeline(connection);
    if (timeline == UNKNOWN_TIMELINE) {
      LoggerFactory.getLogger(Database.class)
          .warn("cannot call pg_walfile_name, so the agent will not follow a promotion");
    }
    return new Database(url, parsedUrl, Backend.identify(connection), timeline);
  }

  /** Opens a connection with the server's default settings, as an application would. */
  public Connection connectWithDefaults() throws SQLException {
    return open(Map.of(), connection -> {});
  }

  /** Opens an auto-commit connection with the settings of {@link #applySettings}. */
  public Connection connect() throws SQLException {
    return open(DEFAULT_PROPERTIES, this::initializeSession);
  }

  /**
   * Opens a connection for the agent, and waits while the server has no free connection slot.
   * Closing {@code tasks} aborts the connection, even in a statement.
   */
  public Connection connect(TaskGroup tasks) throws SQLException {
    Connection connection = tryConnect(tasks);
    if (connection == null) {
      LoggerFactory.getLogger(Database.class)
          .warn(
              "task {} waits for a database connection: max_connections is used up",
              Thread.currentThread().getName());
    }
    for (; connection == null; connection = tryConnect(tasks)) {
      try {
        Thread.sleep(RETRY_INTERVAL.toMillis());
      } catch (InterruptedException e) {
        throw convertInterruption(e);
      }
    }
    return connection;
  }

  /** Like {@link #connect(TaskGroup)}, but returns null instead of waiting. */
  public @Nullable Connection tryConnect(TaskGroup tasks) throws SQLException {
    try {
      return openForAgent(DEFAULT_PROPERTIES, tasks);
    } catch (SQLException e) {
      if (SqlStates.hasState(e, SqlStates.TOO_MANY_CONNECTIONS)) {
        return null;
      }
      throw e;
    }
  }

  /** Opens a logical replication connection that closing {@code tasks} aborts. */
  public Connection connectForReplication(TaskGroup tasks) throws SQLException {
    return openForAgent(REPLICATION_PROPERTIES, tasks);
  }

  /** Compares the server of a new connection with that of {@link #bindTo}. */
  public UrlTarget checkUrlTarget(TaskGroup tasks) {
    try (Connection connection =
        new Database(url, parsedUrl, null, UNKNOWN_TIMELINE)
            .open(SERVER_CHECK_PROPERTIES, opened -> registerAbort(opened, tasks))) {
      if (Objects.requireNonNull(requiredBackend).isRunning(connection)) {
        return new UrlTarget(false, null, false);
      }
      return new UrlTarget(
          boundTimeline != UNKNOWN_TIMELINE && readTimeline(connection) > boundTimeline,
          "the database URL leads to another server now; correct the URL, or stop the server that is no longer in use",
          false);
    } catch (SQLException e) {
      return new UrlTarget(
          false,
          "a new connection to the database URL fails: " + e.getMessage(),
          SqlStates.hasState(e, SqlStates.TOO_MANY_CONNECTIONS));
    }
  }

  /** Makes a session independent of the server's defaults. */
  public static void applySettings(Connection connection) throws SQLException {
    StringBuilder script =
        new StringBuilder(SESSION_SETTINGS + "SET DateStyle = '" + DATE_STYLE + "';");
    TEXT_FORMAT_SETTINGS.forEach(
        (name, value) -> script.append("SET " + name + " = '" + value + "';"));
    Sql.execute(connection, script.toString());
  }

  static SQLException convertInterruption(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new SQLException("interrupted while waiting for a database connection", cause);
  }

  private Connection openForAgent(Map<String, String> defaults, TaskGroup tasks)
      throws SQLException {
    return open(
        defaults,
        connection -> {
          registerAbort(connection, tasks);
          initializeSession(connection);
          Sql.execute(connection, AGENT_SETTINGS);
        });
  }

  /**
   * Returns {@code UNKNOWN_TIMELINE} at a standby, or without the privilege. The timeline of {@code
   * pg_control_checkpoint} would lag a promotion by one checkpoint.
   */
  public static long readTimeline(Connection connection) throws SQLException {
    if (!Sql.queryBoolean(
        connection,
        "SELECT NOT pg_catalog.pg_is_in_recovery() AND pg_catalog.has_function_privilege('pg_catalog.pg_walfile_name(pg_lsn)', 'EXECUTE') AND pg_catalog.has_function_privilege('pg_catalog.pg_current_wal_lsn()', 'EXECUTE')")) {
      return UNKNOWN_TIMELINE;
    }
    String walFileName =
        Sql.queryString(
            connection, "SELECT pg_catalog.pg_walfile_name(pg_catalog.pg_current_wal_lsn())");
    return Long.parseLong(walFileName.substring(0, 8), 16);
  }

  private static void registerAbort(Connection connection, TaskGroup tasks) throws SQLException {
    tasks.registerUntilClosed(
        () -> connection.abort(Runnable::run),
        connection.unwrap(BaseConnection.class).getQueryExecutor()::isClosed);
  }

  private Connection open(Map<String, String> defaults, ConnectionPool.Update initializer)
      throws SQLException {
    Properties properties = new Properties();
    properties.putAll(defaults);
    properties.putAll(parsedUrl.properties());
    Connection connection =
        DriverManager.getConnection("jdbc:postgresql://" + parsedUrl.address(), properties);
    try {
      initializer.run(connection);
      // This follows the setting of application_name, by which the next agent ends old backends.
      if (requiredBackend != null) {
        requiredBackend.requireRunning(connection);
      }
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
    return connection;
  }

  /**
   * A pooler invents the process ID that it reports at login. Behind one, a statement could run
   * without its session's settings and locks, and an applied row would be captured as a local edit.
   */
  private void initializeSession(Connection connection) throws SQLException {
    if (Sql.queryInt(connection, "SELECT pg_catalog.pg_backend_pid()")
        != connection.unwrap(PGConnection.class).getBackendPID()) {
      throw new SQLException(
          parsedUrl.address()
              + " is a connection pooler such as PgBouncer, and Rowship needs sessions of its own;"
              + " put PostgreSQL's own host and port in the database URL (applications may keep the pooler)");
    }
    applySettings(connection);
    SessionKeepalive.scheduleQueries(connection.unwrap(BaseConnection.class));
  }
}
