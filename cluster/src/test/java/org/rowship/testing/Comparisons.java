package org.rowship.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.rowship.operations.comparison.ComparisonProtocol;
import org.rowship.operations.comparison.RowDifference;
import org.rowship.operations.comparison.SnapshotSet;
import org.rowship.operations.comparison.TableComparison;
import org.rowship.operations.comparison.Transport;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.config.Json;
import org.rowship.platform.config.OfficeDirectory;

/** Compares the copies of all tables through the agents. */
public final class Comparisons {
  private Comparisons() {}

  public record Result(List<RowDifference> differences, long undecidedRowCount) {}

  /** Requires that each row is decided. */
  public static List<RowDifference> findDifferences(TestCluster cluster) throws Exception {
    Result result = compareCopies(cluster);
    assertThat(result.undecidedRowCount()).isZero();
    return result.differences();
  }

  /** Unlike {@code verify}, it does not wait for the changes that were saved before the call. */
  public static Result compareCopies(TestCluster cluster) throws Exception {
    long undecidedRowCount = 0;
    AdminClient client =
        new AdminClient(OfficeDirectory.open(cluster.getOffice("head").getDirectory()));
    List<RowDifference> differences = new ArrayList<>();
    try (SnapshotSet snapshots =
        new SnapshotSet(
            Transport.createForCommand(client),
            client.call(ComparisonProtocol.GET_NETWORK, new Json.Empty()).offices(),
            ComparisonProtocol.Mode.FOREGROUND,
            TestCluster.TIMEOUT)) {
      snapshots.openSnapshots(TestCluster.TIMEOUT);
      for (var table : snapshots.getSnapshot(snapshots.getOffices().get(0)).tables()) {
        TableComparison comparison = new TableComparison(snapshots, null);
        comparison.compareRows(
            table.id(),
            page -> {
              differences.addAll(page);
              return true;
            });
        undecidedRowCount += comparison.getUndecidedRowCount();
      }
      snapshots.requireAllOffices();
    }
    return new Result(differences, undecidedRowCount);
  }
}
