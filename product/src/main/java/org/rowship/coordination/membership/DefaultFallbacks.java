package org.rowship.coordination.membership;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.FallbackRow;
import org.rowship.core.topology.FallbackRules;
import org.rowship.core.topology.Topology;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Sql;
import org.rowship.replication.progress.OfficeProgress;

/**
 * The head office's job that stores the default fallbacks after the last office's upgrade, after an
 * invitation, and after a restore has forked the membership.
 */
public final class DefaultFallbacks {
  private final OfficeProgress office;
  private final ConnectionPool pool;
  private @Nullable Topology completeTopology;

  public DefaultFallbacks(OfficeProgress office, ConnectionPool pool) {
    this.office = office;
    this.pool = pool;
  }

  /** Runs no query unless this is the head office and a default is missing. */
  public void storeMissingRows() throws SQLException {
    Topology topology = office.getTopology();
    if (topology.getHead().id() != office.getOfficeId()
        || !office.hasRows()
        || topology.equals(completeTopology)) {
      return;
    }
    List<FallbackRow> rows = FallbackRules.findDefaultChanges(topology);
    if (rows.isEmpty()) {
      completeTopology = topology;
    } else if (pool.call(connection -> canStoreRows(connection, rows))) {
      pool.run(connection -> new MembershipEditor(connection, false).storeDefaultFallbacks());
    }
  }

  /** The database of a promoted office can lack its promotion. */
  private static boolean canStoreRows(Connection connection, List<FallbackRow> rows)
      throws SQLException {
    return Sql.queryBoolean(connection, "SELECT rowship.is_head_office()")
        && FallbackTable.canStoreDefaults(connection, rows);
  }
}
