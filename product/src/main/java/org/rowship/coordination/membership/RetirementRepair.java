package org.rowship.coordination.membership;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;
import org.rowship.platform.database.ConnectionPool;
import org.rowship.platform.database.Sql;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a retirement or a refusal whose row lost to an edit by another incarnation of the head
 * office.
 */
public final class RetirementRepair {
  private static final Logger LOG = LoggerFactory.getLogger(RetirementRepair.class);

  private static final String IS_REPLACED =
      "(NOT retired AND %s OR accepts_late_edits AND %s)"
          .formatted(OfficeTable.HAS_RETIREMENT, OfficeTable.HAS_REFUSAL);

  private RetirementRepair() {}

  /** Runs no query unless {@code officeId} is the head office and some office is retired. */
  public static void repairRows(ConnectionPool pool, Topology topology, int officeId)
      throws SQLException {
    if (topology.getHead().id() == officeId
        && topology.offices().stream().anyMatch(Office::retired)) {
      pool.run(connection -> updateRows(connection, topology));
    }
  }

  private static void updateRows(Connection connection, Topology topology) throws SQLException {
    for (int id : Sql.queryInts(connection, "SELECT id FROM rowship.office WHERE " + IS_REPLACED)) {
      // accepts_late_edits was lost with the row, and only a refusal can be reversed.
      Sql.update(
          connection,
          "UPDATE rowship.office SET retired = true, accepts_late_edits = false WHERE id = ? AND "
              + IS_REPLACED,
          id);
      LOG.warn(
          "a concurrent edit replaced the retirement of {}, which is repeated; to accept its late edits, run `rowship office retire` again",
          topology.getName(id));
    }
  }
}
