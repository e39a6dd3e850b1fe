package org.rowship.replication.snapshot;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.function.UnaryOperator;
import org.rowship.core.change.Change;

/** Orders a snapshot's merge with the migrations that this office has received and not run. */
@FunctionalInterface
public interface MigrationGate {
  /**
   * Returns the conversion of the snapshot's changes to this office's schema versions.
   *
   * @throws SQLException if a migration must run first
   */
  UnaryOperator<List<Change>> admitMerge(Connection connection) throws SQLException;
}
