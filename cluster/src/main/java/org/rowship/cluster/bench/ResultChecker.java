package org.rowship.cluster.bench;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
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
public final class ResultChecker {
  private ResultChecker() {}

  public static void checkNoProblems(List<String> problems) {
    if (!problems.isEmpty()) {
      throw new IllegalStateException(
          "wrong result, with %d problems: %s"
              .formatted(problems.size(), String.join("; ", problems.stream().limit(5).toList())));
    }
  }

  /** A workload that updates a row twice can also log the first update as a superseded loser. */
  static long countConflicts(Connection connection, Workload workload) throws SQLException {
    return Sql.queryLong(
        connection,
        "SELECT count(*) FROM rowship.conflict WHERE state <> 'superseded' OR ?",
        workload != Workload.REALISTIC);
  }

  private static boolean isPartial(BenchOffice office, Workload workload) {
    return workload == Workload.SCOPED && office.name().startsWith("depot-");
  }

  /**
   * Returns a description of each difference from the expected result. The first office is full.
   */
  static List<String> findProblems(
      List<BenchOffice> offices, Workload workload, Totals expected, long conflictCount)
      throws IOException, SQLException {
    List<String> tables = workload.getTableNames();
    Queue<String> problems = new ConcurrentLinkedQueue<>();
    Map<String, Map<String, String>> digests = new ConcurrentHashMap<>();
    Parallel.forEach(
        offices,
        offices.size(),
        office -> {
          String name = office.name();
          problems.addAll(AntiEntropyFindings.listFindings(name, office.adminUrl()));
          digests.put(name, TableDigests.computeDigests(office.adminUrl(), tables));
          try (Connection connection = office.connect()) {
            Totals totals = Totals.query(connection);
            if (!isPartial(office, workload) && !totals.equals(expected)) {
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
    String firstName = offices.get(0).name();
    Map<String, String> firstDigests = Objects.requireNonNull(digests.get(firstName));
    Map<String, Map<String, String>> heldDigests = new HashMap<>();
    if (workload == Workload.SCOPED) {
      for (String table : FreightNetwork.SCOPED_TABLES) {
        heldDigests.put(
            table,
            TableDigests.computeDigestsByValue(
                offices.get(0).adminUrl(), table, FreightNetwork.SCOPE_COLUMNS));
      }
    }
    for (BenchOffice office : offices) {
      for (String table : tables) {
        Map<String, String> digestsBySite = heldDigests.get(table);
        String expectedDigest =
            digestsBySite != null && isPartial(office, workload)
                ? digestsBySite.getOrDefault(String.valueOf(office.id()), TableDigests.EMPTY_DIGEST)
                : firstDigests.get(table);
        if (!Objects.equals(
            Objects.requireNonNull(digests.get(office.name())).get(table), expectedDigest)) {
          problems.add("%s differs from %s in table %s".formatted(office.name(), firstName, table));
        }
      }
    }
    return problems.stream().sorted().toList();
  }
}
