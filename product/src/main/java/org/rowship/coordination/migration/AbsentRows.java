package org.rowship.coordination.migration;

import com.google.common.collect.ImmutableMap;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rowship.platform.database.ApplicationSettings;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.database.SqlTokens;
import org.rowship.replication.constraint.ShadowConstraints;
import org.rowship.storage.catalog.LocalState;
import org.rowship.storage.catalog.RelaxedChecks;

/**
 * Runs a script at an office that lacks its first copy, or while a {@link TableCopy} holds rows. A
 * statement needs those rows if it validates a local table's foreign key, or if it reads them and
 * writes a local table, which a trigger can do at this office alone.
 */
final class AbsentRows {
  private static final String FOREIGN_KEY_VIOLATION = "23503";

  /** The settings that the copies need, and that a script can change. */
  private static final ImmutableMap<String, String> AGENT_SETTINGS =
      ImmutableMap.<String, String>builder()
          .putAll(Database.TEXT_FORMAT_SETTINGS)
          .put("search_path", "pg_catalog, pg_temp")
          .put("row_security", "off")
          .put("standard_conforming_strings", "on")
          .buildOrThrow();

  private final Connection connection;
  private final List<TableCopy> copies;
  private final boolean hasFirstCopy;

  /** The tables that lack rows, as an SQL array. */
  private final String tableOids;

  AbsentRows(Connection connection, List<TableCopy> copies) throws SQLException {
    this.connection = connection;
    this.copies = copies;
    hasFirstCopy = LocalState.hasRows(connection);
    List<String> names = new ArrayList<>();
    for (TableCopy copy : copies) {
      names.add(copy.readCurrentTable().name());
    }
    tableOids =
        hasFirstCopy
            ? Sql.queryString(
                connection,
                "SELECT ?::text[]::regclass[]::oid[]::text",
                (Object) names.toArray(String[]::new))
            : RowAccesses.readTableOids(connection);
  }

  void runScript(ScriptSession session, String script) throws SQLException {
    for (String statement : SqlTokens.splitScript(script)) {
      SqlTokens tokens = new SqlTokens(statement);
      Sql.Action execution = () -> session.runStatement(statement);
      Savepoint start = connection.setSavepoint();
      try {
        if (derivesLocalRows(tokens, execution)) {
          if (!hasFirstCopy) {
            throw new IllegalArgumentException(
                ScriptChecks.abbreviateStatement(tokens)
                    + " reads replicated rows and writes a local table, so it needs this office's first copy; if that waits for the migration, disable the local trigger that reads the rows, or rebuild this office in a new database");
          }
          connection.rollback(start);
          runWithRows(execution);
        }
      } catch (SQLException e) {
        if (copies.isEmpty() || !SqlStates.hasState(e, FOREIGN_KEY_VIOLATION)) {
          throw e;
        }
        connection.rollback(start);
        runAsAgent(
            () -> {
              if (TableCopy.namesReplicatedTable(connection, e)) {
                throw e;
              }
            });
        addForeignKeys(session, tokens, execution);
      }
      connection.releaseSavepoint(start);
    }
  }

  /**
   * Copied rows that collide cannot all be put back, and an eviction can remove a parent. The keys
   * are then not validated, and the constraint monitor reports their orphans.
   */
  private void addForeignKeys(ScriptSession session, SqlTokens statement, Sql.Action execution)
      throws SQLException {
    Savepoint start = connection.setSavepoint();
    try {
      runWithRows(execution);
    } catch (SQLException e) {
      if (!ShadowConstraints.isCollision(e) || !statement.matches(0, "alter", "table")) {
        throw e;
      }
      connection.rollback(start);
      try {
        session.runStatement(omitKeyValidation(statement));
      } catch (SQLException unvalidatedFailure) {
        throw SqlStates.isLockFailure(unvalidatedFailure) ? unvalidatedFailure : e;
      }
    }
  }

  /** Adds {@code NOT VALID} to each foreign key of an {@code ALTER TABLE} statement. */
  private static String omitKeyValidation(SqlTokens statement) {
    List<String> clauses = new ArrayList<>();
    for (int start = 0; start < statement.size(); ) {
      int end = statement.findUnnested(start, ",|;");
      SqlTokens clause = statement.slice(start, end);
      boolean isForeignKey = clause.matches(clause.findUnnested(0, "foreign"), "foreign", "key");
      clauses.add(clause.getText() + (isForeignKey ? " NOT VALID" : ""));
      start = end + 1;
    }
    return String.join(", ", clauses);
  }

  private boolean derivesLocalRows(SqlTokens statement, Sql.Action execution) throws SQLException {
    StatementKind kind = StatementKind.of(statement);
    if (kind == StatementKind.SCHEMA) {
      execution.run();
      return false;
    } else if (kind == StatementKind.ROWS && !ScriptChecks.isFunctionCall(connection, statement)) {
      return RowAccesses.measureStatement(connection, tableOids, execution).derivesLocalRows();
    }
    return BlockQueries.derivesLocalRows(connection, tableOids, execution);
  }

  /** The later statements must not find the checks that the rows have relaxed. */
  private void runWithRows(Sql.Action execution) throws SQLException {
    List<RelaxedChecks.Check> earlierChecks = new ArrayList<>();
    runAsAgent(
        () -> {
          earlierChecks.addAll(RelaxedChecks.readChecks(connection));
          for (TableCopy copy : copies) {
            copy.restoreRows();
          }
        });
    execution.run();
    runAsAgent(
        () -> {
          for (TableCopy copy : copies) {
            copy.deleteRestoredRows();
          }
          for (RelaxedChecks.Check check : RelaxedChecks.readChecks(connection)) {
            if (!earlierChecks.contains(check)) {
              ApplicationSettings.executeScript(connection, check.restoreStatement());
            }
          }
        });
  }

  private void runAsAgent(Sql.Action action) throws SQLException {
    String role = ScriptRunner.readSetting(connection, "role");
    Map<String, String> scriptSettings = new HashMap<>();
    Sql.execute(connection, "RESET ROLE");
    for (Map.Entry<String, String> setting : AGENT_SETTINGS.entrySet()) {
      scriptSettings.put(setting.getKey(), ScriptRunner.readSetting(connection, setting.getKey()));
      ScriptRunner.setLocal(connection, setting.getKey(), setting.getValue());
    }
    action.run();
    for (Map.Entry<String, String> setting : scriptSettings.entrySet()) {
      ScriptRunner.setLocal(connection, setting.getKey(), setting.getValue());
    }
    ScriptRunner.setLocal(connection, "role", role);
  }
}
