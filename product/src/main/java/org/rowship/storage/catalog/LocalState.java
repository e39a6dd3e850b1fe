package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.core.topology.Office;
import org.rowship.platform.database.Sql;

/** Reads {@code rowship.local_state}. */
public final class LocalState {
  private LocalState() {}

  /** Returns the ID of the office that is installed, or {@link Office#NONE}. */
  public static int readOfficeId(Connection connection) throws SQLException {
    return Sql.hasRelation(connection, "rowship.local_state")
        ? Sql.queryInt(connection, "SELECT max(office_id) FROM rowship.local_state")
        : Office.NONE;
  }

  /** Returns the origin of the running incarnation. */
  public static long readOrigin(Connection connection) throws SQLException {
    return Sql.queryLong(connection, "SELECT rowship.get_origin()");
  }

  /** Returns whether an agent has run on the running incarnation. */
  public static boolean hasAgentStarted(Connection connection) throws SQLException {
    return Sql.queryBoolean(
        connection,
        "SELECT (started_origin = rowship.get_origin()) IS TRUE FROM rowship.local_state");
  }

  /** Returns whether this office has its first copy of the rows. */
  public static boolean hasRows(Connection connection) throws SQLException {
    return Sql.queryBoolean(connection, "SELECT has_rows FROM rowship.local_state");
  }

  /** Like {@link #hasRows}, but also true if {@code office recover} has discarded the rows. */
  public static boolean hasHadRows(Connection connection) throws SQLException {
    return Sql.queryBoolean(
        connection,
        "SELECT has_rows OR EXISTS (TABLE rowship.discarded_copy) FROM rowship.local_state");
  }

  /** Returns which outbox table takes new changes. */
  public static int readOutboxIndex(Connection connection) throws SQLException {
    return Sql.queryInt(connection, "SELECT pg_sequence_last_value('rowship.outbox_index')");
  }
}
