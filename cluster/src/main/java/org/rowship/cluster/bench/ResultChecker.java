package org.rowship.cluster.bench;

import java.io.IOException;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.rowship.cluster.AntiEntropyFindings;
import org.rowship.cluster.LocalCluster;
import org.rowship.cluster.TableDigests;
import org.rowship.cluster.process.Parallel;
import org.rowship.platform.config.TableConfig;
import org.rowship.platform.database.Sql;

/** Checks every office against what the workload saved, with plain SQL. */
final class ResultChecker {
  private ResultChecker() {}

  /** Returns a description of each difference from the expected result. */
  static List<String> findProblems(LocalCluster cluster, Totals expected, long conflictCount)
      throws IOException {
    List<String> tables = FreightNetwork.TABLES.stream().map(TableConfig::name).toList();
    Queue<String> problems = new ConcurrentLinkedQueue<>();
    Map<String, Map<String, String>> digests = new ConcurrentHashMap<>();
    Parallel.forEach(
        cluster.getOffices(),
        office -> {
          String name = office.getName();
          digests.put(name, TableDigests.computeDigests(office, tables));
          try (Connection connection = office.connect()) {
            Totals totals = Totals.query(connection);
            if (!totals.equals(expected)) {
              problems.add(
                  "%s has %s, but the saved edits give %s".formatted(name, totals, expected));
            }
            long actualCount =
                Sql.queryOne(
                    connection, "SELECT count(*) FROM rowship.conflict", row -> row.getLong(1));
            if (actualCount != conflictCount) {
              problems.add(
                  "%s has %d conflicts, expected %d".formatted(name, actualCount, conflictCount));
            }
          }
        });
    String headName = cluster.getHead().getName();
    Map<String, String> headDigests = Objects.requireNonNull(digests.get(headName));
    digests.forEach(
        (name, officeDigests) -> {
          for (String table : tables) {
            if (!Objects.equals(officeDigests.get(table), headDigests.get(table))) {
              problems.add("%s differs from %s in table %s".formatted(name, headName, table));
            }
          }
        });
    problems.addAll(AntiEntropyFindings.listFindings(cluster));
    return problems.stream().sorted().toList();
  }
}
