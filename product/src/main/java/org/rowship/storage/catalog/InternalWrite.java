package org.rowship.storage.catalog;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.platform.database.Sql;

/**
 * A write of Rowship's own, which replica triggers must not take for an application's. It needs the
 * replica role. See {@code rowship.skips_trigger}.
 */
public enum InternalWrite {
  /** An update of only the stamp columns. */
  STAMP("stamp"),

  /** A delete of a row that can return, or the insert that undoes it. */
  REMOVAL("removal");

  private final String settingValue;

  InternalWrite(String settingValue) {
    this.settingValue = settingValue;
  }

  /** Runs {@code action} in the caller's transaction, which must roll back if it fails. */
  public void runMarked(Connection connection, Sql.Action action) throws SQLException {
    Sql.execute(connection, "SET LOCAL rowship.internal_write = " + settingValue);
    action.run();
    Sql.execute(connection, "SET LOCAL rowship.internal_write = ''");
  }

  /** Marks each later write of {@code connection}. */
  public void markSession(Connection connection) throws SQLException {
    Sql.execute(connection, "SET rowship.internal_write = " + settingValue);
  }

  /** Adds the condition to the replica triggers of a table, or removes it. */
  static void setTriggerConditions(Connection connection, String tableName, boolean isReplicated)
      throws SQLException {
    Sql.call(
        connection,
        "SELECT rowship.set_trigger_conditions(?::regclass, ?)",
        tableName,
        isReplicated);
  }
}
