package org.rowship.cluster.bench;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.rowship.cluster.LocalOffice;
import org.rowship.cluster.process.Parallel;
import org.rowship.platform.database.Sql;

/**
 * A row from each office. An office's changes are applied in commit order, so whoever has all
 * markers of a round has everything that was saved before it.
 */
record Markers(int round) {
  /** A connection that is opened before the timing starts. */
  record Reader(String officeName, Connection connection) {}

  static Markers write(int round, List<LocalOffice> offices) throws IOException {
    Parallel.forEach(
        offices,
        office -> {
          try (Connection connection = office.connect()) {
            Sql.update(
                connection,
                "INSERT INTO marker (round, office_id) VALUES (?, ?)",
                round,
                office.getId());
          }
        });
    return new Markers(round);
  }

  /** Returns those of {@code offices} that have fewer than {@code markerCount} of this round. */
  List<Reader> findLackingOffices(List<Reader> offices, int markerCount) throws SQLException {
    String query = "SELECT count(*) FROM marker WHERE round = ?";
    List<Reader> lacking = new ArrayList<>();
    for (Reader reader : offices) {
      if (Sql.queryOne(reader.connection(), query, row -> row.getInt(1), round) < markerCount) {
        lacking.add(reader);
      }
    }
    return lacking;
  }
}
