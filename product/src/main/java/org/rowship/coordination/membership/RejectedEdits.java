package org.rowship.coordination.membership;

import com.google.common.collect.Lists;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.postgresql.util.ServerErrorMessage;
import org.rowship.core.change.Change;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlStates;
import org.rowship.storage.catalog.Catalog;
import org.rowship.storage.catalog.CatalogCache;
import org.rowship.storage.catalog.Table;
import org.rowship.storage.store.Arrival;
import org.rowship.storage.store.RowStore;

/**
 * Finds the late edits that no table here can hold, by inserting them and rolling back. A migration
 * that keeps a table's schema version can still have added an enum value or a partition, or dropped
 * a constraint.
 */
final class RejectedEdits {
  private static final String COLLISION_STATES = "23505|23P01";

  private final Connection connection;
  private final Catalog catalog;
  private final List<Change> rejected = new ArrayList<>();

  private RejectedEdits(Connection connection, Catalog catalog) {
    this.connection = connection;
    this.catalog = catalog;
  }

  /** {@code changes} have schema versions that this office knows. */
  static List<Change> findRejectedChanges(
      Connection connection, CatalogCache catalogs, List<Change> changes) throws SQLException {
    RejectedEdits edits = new RejectedEdits(connection, catalogs.get());
    // The timeout is below deadlock_timeout, so that an application is never the victim.
    Sql.execute(
        connection,
        "BEGIN; SET LOCAL session_replication_role = replica; SET LOCAL lock_timeout = 200");
    try {
      catalogs.getApplicationSettings().applyToTransaction(connection);
      Sql.execute(connection, "SAVEPOINT attempt");
      for (List<Change> group : Change.groupByTable(changes)) {
        edits.bisectChanges(group);
      }
    } finally {
      Sql.execute(connection, "ROLLBACK");
    }
    return edits.rejected;
  }

  private void bisectChanges(List<Change> changes) throws SQLException {
    List<Change> current = catalog.upgradeChanges(changes);
    Table table = catalog.findTable(changes.get(0).key().tableId());
    if (table == null || current.isEmpty()) {
      return;
    }
    try {
      RowStore rows = new RowStore(() -> connection, table);
      rows.readStamps(current, false);
      rows.insertRows(
          current.stream().filter(change -> !change.isDelete()).toList(),
          change -> new Arrival(0, 0));
      Sql.execute(connection, "ROLLBACK TO attempt");
    } catch (SQLException e) {
      ServerErrorMessage error = SqlStates.getServerError(e);
      if (error == null
          || !(SqlStates.isRowRejection(e)
              || SqlStates.hasState(e, COLLISION_STATES)
              || SqlStates.isRaisedByApplication(e))) {
        throw e;
      }
      Sql.execute(connection, "ROLLBACK TO attempt");
      if (changes.size() > 1) {
        for (List<Change> half : Lists.partition(changes, (changes.size() + 1) / 2)) {
          bisectChanges(half);
        }
      } else if (SqlStates.isRowRejection(e)
          && (error.getWhere() == null || !table.observesEachChange())) {
        // A trigger's error can be caused by the insert that stands for an update.
        rejected.addAll(changes);
      }
    }
  }
}
