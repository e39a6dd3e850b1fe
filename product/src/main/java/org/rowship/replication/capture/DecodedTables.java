package org.rowship.replication.capture;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.storage.catalog.LockBackoff;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Switches the tables from filler rows to placeholders while the database has a logical slot that
 * needs no publication, and back. See {@code 28_key_lock.sql}.
 */
public final class DecodedTables {
  private static final Logger LOG = LoggerFactory.getLogger(DecodedTables.class);

  /** Writers queue behind each attempt, and apply can wait for its success. */
  private static final Duration MAX_LOCK_TIMEOUT = Duration.ofSeconds(5);

  private static final String OUTDATED_TABLES =
      """
      SELECT table_id, relation::text FROM rowship.replicated_table JOIN pg_class c ON c.oid = relation
      WHERE (table_id IN (TABLE rowship.decoded_table)) <> (relation IN (SELECT * FROM rowship.find_decoded_tables()))
      """;

  /**
   * The lock waits for the inserts and apply transactions that rely on the previous answer. The
   * {@code ALTER TABLE} only invalidates the plans that contain it.
   */
  private static final String SWITCH =
      """
      SET LOCAL session_replication_role = replica; LOCK TABLE ONLY %2$s IN SHARE MODE;
      WITH deleted AS (DELETE FROM rowship.decoded_table WHERE table_id = %1$s RETURNING *)
      INSERT INTO rowship.decoded_table SELECT %1$s WHERE NOT EXISTS (TABLE deleted);
      ALTER TABLE ONLY %2$s ALTER _origin RESET (n_distinct_inherited); COMMIT
      """;

  private LockBackoff backoff = new LockBackoff(MAX_LOCK_TIMEOUT);

  /** Takes an auto-commit connection. */
  public void switchTables(Connection connection) throws SQLException, InterruptedException {
    boolean hasFailed = false;
    for (Map.Entry<Integer, String> table :
        Sql.query(connection, OUTDATED_TABLES, row -> Map.entry(row.getInt(1), row.getString(2)))) {
      try {
        Sql.execute(connection, "BEGIN");
        backoff.limitLockWaits(connection);
        Sql.execute(connection, SWITCH.formatted(table.getKey(), table.getValue()));
      } catch (SQLException e) {
        if (SqlStates.isServerUnavailable(e)) {
          throw e;
        }
        Sql.execute(connection, "ROLLBACK");
        LOG.warn(
            "adapting {} to the database's logical slots failed and will be repeated: {}",
            table.getValue(),
            e.getMessage());
        hasFailed = true;
      }
    }
    if (hasFailed) {
      backoff.waitForRetry(connection);
    } else {
      backoff = new LockBackoff(MAX_LOCK_TIMEOUT);
    }
  }
}
