package org.rowship.replication.capture;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.platform.task.Deadline;
import org.rowship.storage.catalog.LockBackoff;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Switches the tables from filler rows to placeholders while the database has a logical slot that
 * needs no publication, and back. See {@code 28_key_lock.sql}.
 */
public final class DecodedTables {
  private static final Logger LOG = LoggerFactory.getLogger(DecodedTables.class);

  /** Writers queue behind each attempt, so a failed one is repeated rarely. */
  private static final Duration RETRY_DELAY = Duration.ofSeconds(20);

  private static final String OUTDATED_TABLES =
      """
      SELECT table_id, relation::text FROM rowship.replicated_table JOIN pg_class c ON c.oid = relation
      WHERE relkind = 'r' AND relnamespace <> 'rowship'::regnamespace AND table_id IN (TABLE rowship.decoded_table) <> EXISTS (
        SELECT FROM pg_replication_slots WHERE database = current_database() AND plugin <> 'pgoutput'
          AND slot_name IS DISTINCT FROM (SELECT s.slot_name FROM rowship.local_state s))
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

  private Deadline retryDeadline = Deadline.after(Duration.ZERO);

  /** Takes an auto-commit connection. */
  public void switchTables(Connection connection) throws SQLException {
    if (!retryDeadline.isExpired()) {
      return;
    }
    for (Map.Entry<Integer, String> table :
        Sql.query(connection, OUTDATED_TABLES, row -> Map.entry(row.getInt(1), row.getString(2)))) {
      try {
        Sql.execute(connection, "BEGIN");
        new LockBackoff(LockBackoff.DEADLOCK_SAFE_TIMEOUT).limitLockWaits(connection);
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
        retryDeadline = Deadline.after(RETRY_DELAY);
      }
    }
  }
}
