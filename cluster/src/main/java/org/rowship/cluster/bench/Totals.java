package org.rowship.cluster.bench;

import java.sql.Connection;
import java.sql.SQLException;
import org.rowship.platform.database.Sql;

/** What an office must hold after all saved edits: a count, and sums of the column "revision". */
public record Totals(
    long shipmentCount, long shipmentRevisions, long customerRevisions, long rateRevisions) {
  static Totals query(Connection connection) throws SQLException {
    return Sql.queryOne(
        connection,
        """
        SELECT count(*), sum(revision), (SELECT sum(revision) FROM customer), (SELECT sum(revision) FROM rate)
        FROM shipment
        """,
        row -> new Totals(row.getLong(1), row.getLong(2), row.getLong(3), row.getLong(4)));
  }

  Totals add(Totals other) {
    return new Totals(
        shipmentCount + other.shipmentCount,
        shipmentRevisions + other.shipmentRevisions,
        customerRevisions + other.customerRevisions,
        rateRevisions + other.rateRevisions);
  }
}
