package org.rowship.replication.capture;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.platform.database.Sql;

/** The logical replication slot from which the segment writer learns the commit order. */
public final class ReplicationSlot {
  static final String PLUGIN = "pgoutput";

  private ReplicationSlot() {}

  /** Returns a name that no copy of this database shares, on this server or another. */
  static String getName(Connection connection) throws SQLException {
    return Sql.queryOne(
        connection,
        "SELECT format('rowship_%s_%s', oid, 'rowship.local_state'::regclass::oid) FROM pg_database WHERE datname = current_database()",
        row -> row.getString(1));
  }

  /** Creates the slot and returns its name. This waits for the transactions that are open. */
  public static String create(Connection connection) throws SQLException {
    dropAll(connection);
    return Sql.queryOne(
        connection,
        "SELECT slot_name FROM pg_create_logical_replication_slot(?::name, ?::name)",
        row -> row.getString(1),
        getName(connection),
        PLUGIN);
  }

  /** Drops this database's slots, including those from before a restore, which would retain WAL. */
  public static void dropAll(Connection connection) throws SQLException {
    Sql.execute(
        connection,
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE database = current_database() AND slot_name ~ '^rowship_\\d+_\\d+$'");
  }

  /** Returns whether the slot will deliver each outbox row that is not captured. */
  static boolean isIntact(Connection connection) throws SQLException {
    return Sql.queryBoolean(
        connection,
        "SELECT EXISTS (SELECT FROM pg_replication_slots JOIN rowship.local_state l ON l.slot_name = pg_replication_slots.slot_name WHERE l.slot_name = ? AND wal_status <> 'lost')",
        getName(connection));
  }
}
