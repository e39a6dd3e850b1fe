package org.rowship.cluster.bench;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.rowship.cluster.AntiEntropyFindings;
import org.rowship.cluster.TableDigests;
import org.rowship.cluster.process.Parallel;
import org.rowship.platform.database.Sql;

/** Checks every office against what the workload saved, with plain SQL. */
final class ResultChecker {
  private ResultChecker() {}

  /** A workload that updates a row twice can also log the first update as a superseded loser. */
  static long countConflicts(Connection connection, Workload workload) throws SQLException {
    return Sql.queryLong(
        connection,
        "SELECT count(*) FROM rowship.conflict WHERE state <> 'superseded' OR ?",
        workload != Workload.REALISTIC);
  }

  /** Returns a description of each difference from the expected result. */
  static List<String> findProblems(
      Deployment deployment, Workload workload, Totals expected, long conflictCount)
      throws IOException {
    List<String> tables = workload.getTableNames();
    Queue<String> problems = new ConcurrentLinkedQueue<>();
    Map<String, Map<String, String>> digests = new ConcurrentHashMap<>();
    Parallel.forEach(
        deployment.getOffices(),
        office -> {
          String name = office.name();
          problems.addAll(AntiEntropyFindings.listFindings(name, office.adminUrl()));
          digests.put(name, TableDigests.computeDigests(office.adminUrl(), tables));
          try (Connection connection = office.connect()) {
            Totals totals = Totals.query(connection);
            if (!totals.equals(expected)) {
              problems.add(
                  "%s has %s, but the saved edits give %s".formatted(name, totals, expected));
            }
            long actualCount = countConflicts(connection, workload);
            if (actualCount != conflictCount) {
              problems.add(
                  "%s has %d conflicts, expected %d".formatted(name, actualCount, conflictCount));
            }
          }
        });
    String headName = deployment.getHead().name();
    Map<String, String> headDigests = Objects.requireNonNull(digests.get(headName));
    digests.forEach(
        (name, officeDigests) -> {
          for (String table : tables) {
            if (!Objects.equals(officeDigests.get(table), headDigests.get(table))) {
              problems.add("%s differs from %s in table %s".formatted(name, headName, table));
            }
          }
        });

    return problems.stream().sorted().toList();
  }
}
