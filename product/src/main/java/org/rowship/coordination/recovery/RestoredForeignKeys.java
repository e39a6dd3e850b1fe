package org.rowship.coordination.recovery;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.storage.catalog.LockBackoff;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries the foreign keys through a dump, whose restore omits each one that has an orphan. */
public final class RestoredForeignKeys {
  private static final Logger LOG = LoggerFactory.getLogger(RestoredForeignKeys.class);
  private static final String FOREIGN_KEY_VIOLATION = "23503";

  private static final String DATABASE_ID =
      """
      (SELECT concat_ws('/', (pg_control_system()).system_identifier, oid, 'rowship.foreign_key'::regclass::oid)
        FROM pg_database WHERE datname = current_database())
      """;

  /** It locks none of the application's tables, and writes only the differences. */
  private static final String RECORD_KEYS =
      """
      WITH present AS (
        SELECT conrelid::regclass::text AS table_name, conname::text AS name, pg_get_constraintdef(oid) AS definition, %s AS database_id
        FROM pg_constraint WHERE contype = 'f' AND convalidated AND conparentid = 0
          AND (coalesce(pg_partition_root(conrelid), conrelid) IN (SELECT relation FROM rowship.replicated_table)
            OR coalesce(pg_partition_root(confrelid), confrelid) IN (SELECT relation FROM rowship.replicated_table))),
      dropped AS (DELETE FROM rowship.foreign_key WHERE (table_name, name) NOT IN (SELECT table_name, name FROM present))
      INSERT INTO rowship.foreign_key SELECT * FROM present WHERE definition IS NOT NULL EXCEPT TABLE rowship.foreign_key
      ON CONFLICT (table_name, name) DO UPDATE SET definition = excluded.definition, database_id = excluded.database_id
      """
          .formatted(DATABASE_ID);

  /** A migration adds its deferred foreign keys itself. */
  private static final String MISSING_KEY_STATEMENTS =
      """
      SELECT format('ALTER TABLE %%s ADD CONSTRAINT %%I %%s', table_name, name, definition) FROM rowship.foreign_key
      WHERE database_id <> %s AND NOT EXISTS (SELECT FROM rowship.deferred_constraint WHERE is_foreign_key)
        AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid::regclass::text = table_name
          AND (conname = name OR contype = 'f' AND pg_get_constraintdef(oid) IN (definition, definition || ' NOT VALID')))
      ORDER BY 1
      """
          .formatted(DATABASE_ID);

  private RestoredForeignKeys() {}

  /** It must follow {@link #addMissingKeys}, because it forgets the keys that are missing. */
  public static void recordKeys(Connection connection) throws SQLException {
    Sql.execute(connection, RECORD_KEYS);
  }

  /**
   * In another database than the recorded one, adds as {@code NOT VALID} each missing key that has
   * an orphan. It must precede apply, which can remove the orphans.
   */
  public static void addMissingKeys(Connection connection)
      throws SQLException, InterruptedException {
    for (String statement : Sql.queryStrings(connection, MISSING_KEY_STATEMENTS)) {
      for (LockBackoff backoff = new LockBackoff(LockBackoff.DEADLOCK_SAFE_TIMEOUT);
          !tryAddKey(connection, statement, backoff);
          backoff.waitForRetry(connection)) {
        LOG.info("`{}` waits for the locks of {}", statement, backoff.describeBlockers(connection));
      }
    }
  }

  /** Returns false after a lock timeout. */
  private static boolean tryAddKey(Connection connection, String statement, LockBackoff backoff)
      throws SQLException {
    connection.setAutoCommit(false);
    try {
      backoff.limitLockWaits(connection);
      // The restore would have created a key without an orphan, so that one was dropped on purpose.
      if (hasOrphan(connection, statement)) {
        Sql.execute(connection, statement + " NOT VALID");
        connection.commit();
        LOG.warn(
            "the restored dump has orphans and lacked a foreign key, so the agent ran `{} NOT VALID`",
            statement);
      }
    } catch (SQLException e) {
      if (SqlStates.isLockFailure(e)) {
        return false;
      } else if (connection.isClosed() || SqlStates.isCancellation(e)) {
        throw e;
      }
      LOG.error(
          "the restored dump lacks a foreign key, and `{}` has failed: {}",
          statement,
          e.getMessage());
    } finally {
      if (!connection.isClosed()) {
        connection.rollback();
        connection.setAutoCommit(true);
      }
    }
    return true;
  }

  private static boolean hasOrphan(Connection connection, String statement) throws SQLException {
    Savepoint savepoint = connection.setSavepoint();
    try {
      Sql.execute(connection, statement);
      return false;
    } catch (SQLException e) {
      if (!SqlStates.hasState(e, FOREIGN_KEY_VIOLATION)) {
        throw e;
      }
      connection.rollback(savepoint);
      return true;
    }
  }
}
