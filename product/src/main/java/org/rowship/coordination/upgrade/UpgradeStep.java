package org.rowship.coordination.upgrade;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.storage.catalog.Table;

/** A conversion from format 1 that SQL alone cannot express. It runs inside a transaction. */
interface UpgradeStep {
  static List<UpgradeStep> listSteps() {
    return List.of(new CaptureUpgrade());
  }

  /** Runs once, after the routines were replaced and in the same transaction. */
  default void upgradeDatabase(Connection connection) throws SQLException {}

  /**
   * Does the long part of {@link #upgradeTable} while the table is not locked. It can be repeated.
   */
  default void prepareTable(Connection connection, Table table) throws SQLException {}

  /** Runs once for each table, which is locked, before its triggers are generated again. */
  default void upgradeTable(Connection connection, Table table) throws SQLException {}
}
