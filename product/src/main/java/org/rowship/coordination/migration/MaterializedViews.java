package org.rowship.coordination.migration;

import com.google.common.base.Throwables;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.List;
import org.postgresql.util.ServerErrorMessage;
import org.rowship.platform.database.ApplicationSettings;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Handles the materialized views of a script, whose rows and population differ between offices. */
final class MaterializedViews {
  private static final Logger LOG = LoggerFactory.getLogger(MaterializedViews.class);
  private static final String FEATURE_NOT_SUPPORTED = "0A000";
  private static final String UNPOPULATED_SOURCE = "55000";

  /**
   * Has each view that {@code %s} selects, and the relations that it reads. The depth orders a view
   * after those that it reads.
   */
  private static final String SOURCES =
      """
      WITH RECURSIVE source (view_oid, oid, depth) AS (
        SELECT c.oid, c.oid, 0 FROM pg_class c WHERE relkind = 'm' AND %s
        UNION
        SELECT view_oid, refobjid, depth + 1 FROM source s JOIN pg_rewrite r ON ev_class = s.oid AND ev_type = '1'
          JOIN pg_depend ON classid = r.tableoid AND objid = r.oid AND refclassid = 'pg_class'::regclass AND refobjid <> s.oid)
      """;

  private static final String FILLED_VIEWS =
      SOURCES.formatted(
              "relispopulated AND c.oid IN (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND mode IN ('ExclusiveLock', 'AccessExclusiveLock'))")
          + "SELECT view_oid::regclass::text FROM source GROUP BY view_oid ORDER BY max(depth)";

  /** Only a concurrent refresh writes a materialized view by DML, which takes this lock. */
  private static final String HAS_REFRESHED_CONCURRENTLY =
      """
      SELECT EXISTS (SELECT FROM pg_catalog.pg_locks l JOIN pg_catalog.pg_class c ON c.oid OPERATOR(pg_catalog.=) l.relation
        WHERE l.pid OPERATOR(pg_catalog.=) pg_catalog.pg_backend_pid() AND l.mode OPERATOR(pg_catalog.=) 'RowExclusiveLock'
          AND c.relkind OPERATOR(pg_catalog.=) 'm')""";

  /** The parameter is code that has the view's name. A concurrent refresh needs a unique index. */
  private static final String UNPOPULATED_VIEWS =
      SOURCES.formatted(
              "NOT relispopulated AND strpos(lower(?), lower(relname)) > 0 AND EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indisunique)")
          + "SELECT oid::regclass::text FROM source JOIN pg_class USING (oid) WHERE relkind = 'm' AND NOT relispopulated AND pg_has_role(relowner, 'USAGE') GROUP BY oid ORDER BY max(depth) DESC";

  private MaterializedViews() {}

  static boolean hasRefreshedConcurrently(Connection connection) throws SQLException {
    return Sql.queryBoolean(connection, HAS_REFRESHED_CONCURRENTLY);
  }

  /**
   * Runs {@code execution} of {@code script}. If it reaches a concurrent refresh that the head
   * office did not, and the view is unpopulated, it runs again after a plain refresh.
   */
  static void runWithPopulatedViews(Connection connection, String script, Sql.Action execution)
      throws SQLException {
    for (boolean isDone = false; !isDone; ) {
      Savepoint start = connection.setSavepoint();
      try {
        execution.run();
        isDone = true;
      } catch (SQLException e) {
        ServerErrorMessage error = SqlStates.getServerError(Throwables.getRootCause(e));
        if (error == null
            || !SqlStates.hasState(e, FEATURE_NOT_SUPPORTED)
            || !String.valueOf(error.getRoutine()).contains("RefreshMatView")) {
          throw e;
        }
        connection.rollback(start);
        // The error does not name the view, but its context has the statement or its function.
        List<String> sources = ScriptText.readSources(connection, script + "\n" + error.getWhere());
        List<String> names =
            Sql.queryStrings(connection, UNPOPULATED_VIEWS, String.join("\n", sources));
        if (names.isEmpty()) {
          throw e;
        }
        for (String name : names) {
          ApplicationSettings.executeScript(connection, "REFRESH MATERIALIZED VIEW " + name);
        }
      }
      connection.releaseSavepoint(start);
    }
  }

  /**
   * Refreshes the views of a migration that the head office has committed. One whose query fails
   * for this office's rows becomes unpopulated, and so does each view that reads it.
   */
  static void refreshOrClearViews(Connection connection) throws SQLException {
    for (String name : Sql.queryStrings(connection, FILLED_VIEWS)) {
      Savepoint start = connection.setSavepoint();
      try {
        refreshView(connection, name, true);
      } catch (SQLException e) {
        if (!ViolatingRows.isViolation(e) && !SqlStates.hasState(e, UNPOPULATED_SOURCE)) {
          throw e;
        }
        connection.rollback(start);
        refreshView(connection, name, false);
        LOG.warn(
            "the materialized view {} is unpopulated, because its query fails: {}; correct the rows in 'rowship conflict list', and refresh it",
            name,
            e.getMessage());
      }
      connection.releaseSavepoint(start);
    }
  }

  /** Without {@code hasRows}, the views become unpopulated, as they are after a join. */
  static void refreshViews(Connection connection, boolean hasRows) throws SQLException {
    for (String name : Sql.queryStrings(connection, FILLED_VIEWS)) {
      refreshView(connection, name, hasRows);
    }
  }

  private static void refreshView(Connection connection, String name, boolean hasRows)
      throws SQLException {
    ApplicationSettings.executeScript(
        connection, "REFRESH MATERIALIZED VIEW " + name + (hasRows ? "" : " WITH NO DATA"));
  }
}
