package org.rowship.coordination.promotion;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.coordination.membership.OfficeTable;
import org.rowship.core.promotion.PromotionRules;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.OfficeMove;
import org.rowship.core.topology.Promotions;
import org.rowship.platform.database.Sql;

/** Writes the tree of the committed promotions to the new head office's database. */
final class PromotionWriter {
  private PromotionWriter() {}

  static boolean lacksRows(Connection connection, Promotions promotions) throws SQLException {
    return PromotionRules.lacksRows(OfficeTable.readTopology(connection).orElseThrow(), promotions);
  }

  /** Commits one transaction, unless the rows have arrived meanwhile. */
  static void writeRows(Connection connection, Promotions promotions) throws SQLException {
    connection.setAutoCommit(false);
    Sql.execute(
        connection,
        "SET LOCAL synchronous_commit = local; LOCK TABLE rowship.office IN SHARE ROW EXCLUSIVE MODE");
    if (lacksRows(connection, promotions)) {
      PromotionRules.TreeChange change =
          PromotionRules.planTree(OfficeTable.readTopology(connection).orElseThrow(), promotions);
      for (Office office : change.topology().offices()) {
        Sql.update(
            connection,
            "UPDATE rowship.office o SET (parent_id, retired) = (n.parent_id, n.retired) FROM (VALUES (?::int, ?::int, ?::boolean)) n (id, parent_id, retired)"
                + " WHERE o.id = n.id AND (o.parent_id, o.retired) <> (n.parent_id, n.retired)",
            office.id(),
            office.parentId(),
            office.retired());
      }
      for (OfficeMove move : change.moves()) {
        OfficeTable.insertMove(connection, move.officeId(), move.oldParentId(), move.newParentId());
      }
    }
    connection.commit();
  }
}
