package org.rowship.verify;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.rowship.admin.AdminClient;
import org.rowship.config.Json;
import org.rowship.config.OfficeDirectory;
import org.rowship.core.topology.Office;
import org.rowship.verify.VerifyProtocol.TableVersion;

/** Compares the copies of all offices, through the agent of one of them. */
public final class Verifier {
  private static final int MAX_NAMED_ROW_COUNT = 100;

  private final SnapshotSet snapshots;
  private final List<VerifyReport.Difference> namedDifferences = new ArrayList<>();
  private long differingRowCount;

  private Verifier(SnapshotSet snapshots) {
    this.snapshots = snapshots;
  }

  /**
   * Compares each replicated table.
   *
   * @param timeout how long to wait for offices to apply what was saved before the call
   */
  public static VerifyReport verify(OfficeDirectory office, Duration timeout)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    AdminClient client = new AdminClient(office);
    try (SnapshotSet snapshots =
        new SnapshotSet(
            client, client.call(VerifyProtocol.GET_NETWORK, new Json.Empty()).offices())) {
      snapshots.open(timeout);
      Verifier verifier = new Verifier(snapshots);
      List<VerifyReport.TableResult> tables = new ArrayList<>();
      for (TableVersion table : verifier.selectTables()) {
        tables.add(verifier.compareTable(table));
      }
      return new VerifyReport(
          verifier.differingRowCount == 0 && snapshots.getProblems().isEmpty(),
          (System.nanoTime() - startNanos) / 1e9,
          snapshots.getOffices().stream().map(Office::name).toList(),
          tables,
          verifier.namedDifferences,
          snapshots.getProblems());
    }
  }

  /** Returns the tables of most offices, and removes the offices that have others. */
  private List<TableVersion> selectTables() {
    List<List<TableVersion>> schemas =
        snapshots.getOffices().stream()
            .map(office -> snapshots.getSnapshot(office).tables())
            .toList();
    List<TableVersion> expected =
        schemas.stream()
            .max(Comparator.comparingInt(schema -> Collections.frequency(schemas, schema)))
            .orElse(List.of());
    for (Office office : snapshots.getOffices()) {
      if (!snapshots.getSnapshot(office).tables().equals(expected)) {
        snapshots.removeOffice(
            office,
            "its replicated tables or their columns differ from those of the other offices");
      }
    }
    return expected.stream().sorted(Comparator.comparing(TableVersion::name)).toList();
  }

  private VerifyReport.TableResult compareTable(TableVersion table) throws IOException {
    long previousCount = differingRowCount;
    TableComparison comparison = new TableComparison(snapshots);
    boolean isComplete =
        comparison.compare(
            table.id(),
            differences -> {
              nameDifferences(table, differences);
              differingRowCount += differences.size();
              return differingRowCount - previousCount < MAX_NAMED_ROW_COUNT;
            });
    return new VerifyReport.TableResult(
        table.name(),
        comparison.getRowCount(),
        comparison.getInTransitRowCount(),
        differingRowCount - previousCount,
        isComplete);
  }

  private void nameDifferences(TableVersion table, List<RowDifference> differences)
      throws IOException {
    List<String> keys =
        differences.stream()
            .limit(MAX_NAMED_ROW_COUNT - namedDifferences.size())
            .map(RowDifference::key)
            .toList();
    if (keys.isEmpty()) {
      return;
    }
    Office office = differences.get(0).variants().get(0).offices().get(0);
    List<String> texts =
        snapshots
            .call(
                office, VerifyProtocol.FORMAT_KEYS, target -> new VerifyProtocol.Keys(target, keys))
            .texts();
    for (int index = 0; index < texts.size(); index++) {
      namedDifferences.add(
          new VerifyReport.Difference(
              table.name(),
              Json.MAPPER.readTree(texts.get(index)),
              differences.get(index).describeCopies(),
              null));
    }
  }
}
