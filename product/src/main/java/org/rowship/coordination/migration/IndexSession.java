package org.rowship.coordination.migration;

import static java.util.Objects.requireNonNull;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.core.version.IndexBuildRules;
import org.rowship.core.version.IndexBuildRules.IndexState;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.database.SqlTokens;

/**
 * Builds the index of one migration under a temporary name, on an auto-commit connection of its
 * own. The DDL guard and the comparisons of schemas ignore an index until it has its final name.
 */
final class IndexSession {
  /** See {@code rowship.is_transient_index}. */
  private static final String NAME_PREFIX = "rowship_build_";

  /** The advisory lock of the session that builds an index, in two parts. */
  private static final String LOCK_KEY = "'rowship.index_build'::regclass::int, 0";

  private static final String TARGET =
      """
      SELECT c.oid::regclass::text, relnamespace::regnamespace::text, quote_ident(relname), coalesce(table_id, 0)
      FROM pg_class c LEFT JOIN rowship.replicated_table t ON t.relation IN (c.oid, pg_partition_root(c.oid)) WHERE c.oid = ?::int8::oid
      """;

  private final Connection connection;
  private final String role;
  private final String temporaryName;
  private final Target target;
  private ConcurrentIndex index;

  /** The indexed relation. {@code tableId} is 0 for a local one. All names are quoted. */
  record Target(String qualifiedName, String schemaName, String relationName, int tableId) {}

  IndexSession(Connection connection, ConcurrentIndex index, @Nullable String role, int migrationId)
      throws SQLException {
    this.connection = connection;
    this.index = index;
    this.role = role != null ? role : ScriptRunner.findOwner(connection);
    temporaryName = getTemporaryName(migrationId);
    // The replica role turns off the DDL guard.
    Sql.execute(connection, "SET session_replication_role = replica");
    long tableOid =
        callWithSettings(
            unused ->
                Sql.queryLong(
                    connection,
                    "SELECT ?::pg_catalog.text::pg_catalog.regclass::pg_catalog.int8",
                    index.tableSql()));
    target =
        Sql.queryOne(
            connection,
            TARGET,
            row -> new Target(row.getString(1), row.getString(2), row.getString(3), row.getInt(4)),
            tableOid);
  }

  static String getTemporaryName(int migrationId) {
    return NAME_PREFIX + migrationId;
  }

  /** Returns the qualified names of the temporary indexes, except those in {@code keptNames}. */
  static List<String> listTemporaryIndexes(Connection connection, List<String> keptNames)
      throws SQLException {
    return Sql.queryStrings(
        connection,
        "SELECT oid::regclass::text FROM pg_class WHERE relname ~ '^%s[0-9]+$' AND relkind = 'i' AND relname <> ALL (?::name[]) AND pg_has_role(relowner, 'USAGE')"
            .formatted(NAME_PREFIX),
        (Object) keptNames.toArray(String[]::new));
  }

  /** The lock ends with the session. A wait for it would deadlock with the holder's build. */
  static boolean tryLock(Connection connection) throws SQLException {
    return Sql.queryBoolean(connection, "SELECT pg_try_advisory_lock(" + LOCK_KEY + ")");
  }

  static void dropIndex(Connection connection, String qualifiedName) throws SQLException {
    Sql.execute(connection, "SET session_replication_role = replica");
    Sql.execute(connection, "DROP INDEX CONCURRENTLY IF EXISTS " + qualifiedName);
    // Rows that a unique index has evicted can return.
    Sql.execute(connection, "INSERT INTO rowship.catalog_change DEFAULT VALUES");
  }

  ConcurrentIndex getIndex() {
    return index;
  }

  Target getTarget() {
    return target;
  }

  /**
   * Creates the index on an empty copy of the table, which checks the statement, names an unnamed
   * index, and lets the catalog describe it. Returns that copy's name.
   */
  String getProbe() throws SQLException {
    String probeName = "pg_temp." + target.relationName();
    if (Sql.hasRelation(connection, probeName)) {
      return probeName;
    }
    Sql.execute(
        connection, "CREATE TEMP TABLE %s (LIKE %s)".formatted(probeName, target.qualifiedName()));
    runStatement(index.formatStatement(index.formatName(), probeName), false);
    index =
        index.withName(
            Sql.queryString(
                connection,
                "SELECT relname FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = ?::regclass",
                probeName));
    return probeName;
  }

  /** Returns whether a relation has the index's final name. */
  boolean isNameTaken() throws SQLException {
    return Sql.hasRelation(connection, getFinalName());
  }

  /** Returns whether {@code IF NOT EXISTS} makes the build unnecessary. */
  boolean isRedundant() throws SQLException {
    return index.skipsExisting()
        && Sql.queryBoolean(
            connection,
            "SELECT EXISTS (SELECT FROM pg_index WHERE indexrelid = to_regclass(?) AND (indisunique OR NOT ?))",
            getFinalName(),
            index.isUnique());
  }

  /** Returns once the temporary index is valid. A build that fails leaves no index. */
  void buildIndex() throws SQLException {
    while (true) {
      switch (IndexBuildRules.selectStep(readState())) {
        case DROP -> dropIndex();
        case BUILD -> createIndex();
        case RENAME -> {
          return;
        }
      }
    }
  }

  void dropIndex() throws SQLException {
    dropIndex(connection, qualifyName(temporaryName));
  }

  /** Returns the script that gives the built index its name, or does nothing if it is redundant. */
  String formatActivation() throws SQLException {
    return readState() == IndexState.VALID
        ? "%s\nALTER INDEX %s RENAME TO %s;"
            .formatted(index.settings(), qualifyName(temporaryName), index.formatName())
        : index.settings() + "\nSELECT;";
  }

  private void createIndex() throws SQLException {
    try {
      runStatement(
          index.formatStatement("CONCURRENTLY " + temporaryName, target.qualifiedName()), true);
    } catch (SQLException e) {
      throw new SQLException(
          String.valueOf(e.getMessage()).replace(temporaryName, requireNonNull(index.name())),
          e.getSQLState(),
          e);
    }
  }

  /** An invalid index would still slow writers, and a unique one refuse their rows. */
  private void runStatement(String statement, boolean isBuild) throws SQLException {
    while (true) {
      try {
        callWithSettings(
            unused -> {
              if (!isBuild) {
                // The agent's role owns the probe.
                Sql.execute(connection, "RESET ROLE");
              }
              Sql.execute(connection, statement);
              return true;
            });
        return;
      } catch (SQLException e) {
        if (connection.isClosed()) {
          throw e;
        } else if (isBuild) {
          dropIndex();
        }
        if (!SqlStates.hasState(e, ScriptRunner.UNDEFINED_NAME)
            || !callWithSettings(unused -> RestrictedSearchPath.correctFunctions(connection, e))) {
          throw e;
        }
      }
    }
  }

  private IndexState readState() throws SQLException {
    return Sql.queryFirst(
            connection,
            "SELECT indisvalid FROM pg_index WHERE indexrelid = to_regclass(?)",
            row -> row.getBoolean(1) ? IndexState.VALID : IndexState.INVALID,
            qualifyName(temporaryName))
        .orElse(IndexState.ABSENT);
  }

  private String getFinalName() {
    return qualifyName(index.formatName());
  }

  private String qualifyName(String name) {
    return target.schemaName() + "." + name;
  }

  /** The script's timeouts are ignored, because an office would repeat the build without end. */
  private <T> T callWithSettings(ConnectionPool.Query<T> query) throws SQLException {
    try {
      Sql.execute(
          connection, "SET ROLE " + Sql.quoteIdentifier(role) + "; SET search_path = public");
      for (String statement : SqlTokens.splitScript(index.settings())) {
        SqlTokens tokens = new SqlTokens(statement);
        Sql.execute(
            connection,
            tokens.matches(0, "set", "local") ? "SET " + tokens.skip(2).getText() : statement);
      }
      Sql.execute(
          connection,
          "SET statement_timeout = 0; SET lock_timeout = 0; SELECT pg_catalog.set_config('transaction_timeout', '0', false) FROM pg_catalog.pg_settings WHERE name OPERATOR(pg_catalog.=) 'transaction_timeout'");
      return query.run(connection);
    } catch (SQLException e) {
      throw ScriptRunner.describeFailure(e);
    } finally {
      if (!connection.isClosed()) {
        Sql.execute(connection, "RESET ROLE");
        Database.applySettings(connection);
      }
    }
  }
}
