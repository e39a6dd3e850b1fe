package org.rowship.replication.exchange;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.replication.constraint.ShadowConstraints;
import org.rowship.storage.store.SurplusTombstones;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Removes what a finished, failed or interrupted exchange has left. */
public final class ShadowCleaner {
  /**
   * A dump fails if a table or trigger disappears between its MVCC snapshot and its locks, while it
   * reads catalogs. One with another application name has locked {@code pg_extension}.
   */
  private static final String IS_DUMP_RUNNING =
      """
      SELECT EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND application_name NOT LIKE 'rowship%'
        AND (application_name = 'pg_dump' OR backend_xmin IS NOT NULL AND pid IN (SELECT pid FROM pg_locks WHERE relation = 'pg_extension'::regclass)))
      """;

  private static final String DROP_FUNCTIONS =
      "SELECT format('DROP FUNCTION %s CASCADE', oid::regprocedure) FROM pg_proc WHERE pronamespace = to_regnamespace('rowship_shadow')";

  /** The sequence is first, because a trigger that is still running has locked it. */
  private static final String DROP_RELATIONS =
      """
      SELECT format('DROP %s IF EXISTS %s', CASE relkind WHEN 'S' THEN 'SEQUENCE' ELSE 'TABLE' END, oid::regclass)
      FROM pg_class WHERE relnamespace = to_regnamespace('rowship_shadow') AND relkind IN ('r', 'p', 'S') ORDER BY relkind
      """;

  private static final String BEGIN =
      "BEGIN; SET LOCAL session_replication_role = replica; SET LOCAL synchronous_commit = off";

  private static final Logger LOG = LoggerFactory.getLogger(ShadowCleaner.class);

  private ShadowCleaner() {}

  /**
   * Records the version vector of an exchange whose files this database has without its
   * transaction. That is so after restoring a dump whose MVCC snapshot preceded the exchange and
   * whose locks followed it.
   */
  public static void completeRestoredExchange(Connection connection) throws SQLException {
    if (Sql.queryBoolean(connection, "SELECT EXISTS (TABLE rowship.exchanged_snapshot)")) {
      ShadowConstraints.queueOrphanChecks(connection, tableId -> true);
      SurplusTombstones.deleteTombstones(connection);
      Sql.execute(
          connection,
          """
          INSERT INTO rowship.knowledge SELECT unnest('{applied,floor}'::text[]), covered FROM rowship.exchanged_snapshot;
          UPDATE rowship.local_state SET has_rows = true WHERE NOT has_rows; DELETE FROM rowship.exchanged_snapshot
          """);
    }
  }

  /**
   * Refuses an exchange if the agent cannot drop a table that it has created, as when an extension
   * checks each {@code DROP}. Takes an auto-commit connection.
   */
  public static void checkDrop(Connection connection) throws SQLException {
    ExchangeConditions.checkServer(connection);
    try {
      Sql.execute(
          connection,
          BEGIN
              + "; CREATE TABLE rowship_shadow.drop_probe (); DROP TABLE rowship_shadow.drop_probe; ROLLBACK");
    } catch (SQLException e) {
      Sql.execute(connection, "ROLLBACK");
      throw new ExchangeRefusedException("shadow tables could not be dropped: " + e.getMessage());
    }
  }

  public static boolean hasShadows(Connection connection) throws SQLException {
    return Sql.queryBoolean(connection, "SELECT EXISTS (" + DROP_RELATIONS + ")");
  }

  /** Turns the triggers into no-ops, without a table lock. A running exchange then starts again. */
  public static void disableTriggers(Connection connection) throws SQLException {
    for (String name :
        Sql.queryStrings(
            connection,
            "SELECT oid::regprocedure::text FROM pg_proc WHERE pronamespace = to_regnamespace('rowship_shadow') AND prosecdef")) {
      Sql.execute(
          connection,
          "CREATE OR REPLACE FUNCTION "
              + name
              + " RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'");
    }
  }

  /**
   * Takes an auto-commit connection. Returns false if a dump, a lock or an error has prevented it.
   */
  public static boolean tryDropShadows(Connection connection) throws SQLException {
    List<String> statements = Sql.queryStrings(connection, DROP_RELATIONS);
    if (!statements.isEmpty()) {
      Sql.execute(connection, BEGIN);
      disableTriggers(connection);
      Sql.execute(connection, "COMMIT");
    }
    return tryDrop(connection, statements);
  }

  /**
   * Like {@link #tryDropShadows}. It locks the live tables, and a later exchange does not depend on
   * it.
   */
  public static boolean tryDropTriggers(Connection connection) throws SQLException {
    return tryDrop(connection, Sql.queryStrings(connection, DROP_FUNCTIONS));
  }

  /** Like {@link #tryDropTriggers}, for the {@link StandbyGuard} once it is no longer needed. */
  public static boolean tryDropStandbyGuard(Connection connection) throws SQLException {
    List<String> statements = StandbyGuard.readRemovals(connection);
    return statements.isEmpty()
        || (!StandbyGuard.isNeeded(connection) && tryDrop(connection, statements));
  }

  /** The second check finds a dump that has started during the lock wait. */
  private static boolean tryDrop(Connection connection, List<String> statements)
      throws SQLException {
    for (String ddl : statements) {
      if (Sql.queryBoolean(connection, IS_DUMP_RUNNING)) {
        return false;
      }
      boolean mayCommit = false;
      try {
        Sql.execute(
            connection,
            BEGIN + "; SET LOCAL deadlock_timeout = 1; SET LOCAL lock_timeout = 100; " + ddl);
        mayCommit = !Sql.queryBoolean(connection, IS_DUMP_RUNNING);
      } catch (SQLException e) {
        if (SqlStates.isServerUnavailable(e)) {
          throw e;
        } else if (!SqlStates.isLockFailure(e)) {
          LOG.warn("{} failed and will be repeated: {}", ddl, e.getMessage());
        }
      }
      Sql.execute(connection, mayCommit ? "COMMIT" : "ROLLBACK");
      if (!mayCommit) {
        return false;
      }
    }
    return true;
  }
}
