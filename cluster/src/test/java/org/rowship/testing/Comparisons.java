package org.rowship.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import org.rowship.core.topology.Office;
import org.rowship.core.version.VersionVector;
import org.rowship.operations.comparison.ComparisonProtocol;
import org.rowship.operations.comparison.RowDifference;
import org.rowship.operations.comparison.SnapshotSet;
import org.rowship.operations.comparison.TableComparison;
import org.rowship.operations.comparison.Transport;
import org.rowship.operations.convergence.Convergence;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.config.Json;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.storage.store.ComparisonRequests;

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
    try (SnapshotSet snapshots = openSnapshots(cluster, ComparisonProtocol.Mode.FOREGROUND)) {
      Result result = compareTables(snapshots);
      snapshots.requireAllOffices();
      return result;
    }
  }

  /** Completes each office's comparisons, outside the time budget. */
  public static void runAntiEntropy(TestCluster cluster) throws Exception {
    for (String office : cluster.getOfficeNames()) {
      try (Connection connection = cluster.connectAsAdmin(office)) {
        ComparisonRequests.recordRepair(connection, Office.NONE, 0, VersionVector.EMPTY);
      }
    }
    Convergence.awaitConvergence(
        OfficeDirectory.open(cluster.getOffice("head").getDirectory()), TestCluster.TIMEOUT);
  }

  /** Opens a snapshot at each office. The caller closes the set. */
  public static SnapshotSet openSnapshots(TestCluster cluster, ComparisonProtocol.Mode mode)
      throws Exception {
    AdminClient client =
        new AdminClient(OfficeDirectory.open(cluster.getOffice("head").getDirectory()));
    SnapshotSet snapshots =
        new SnapshotSet(
            Transport.createForCommand(client),
            client.call(ComparisonProtocol.GET_NETWORK, new Json.Empty()).offices(),
            mode,
            TestCluster.TIMEOUT);
    snapshots.openSnapshots(TestCluster.TIMEOUT);
    return snapshots;
  }

  /** An office that fails a request is left out, and is among the problems of {@code snapshots}. */
  public static Result compareTables(SnapshotSet snapshots) throws Exception {
    long undecidedRowCount = 0;
    List<RowDifference> differences = new ArrayList<>();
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
    return new Result(differences, undecidedRowCount);
  }
}
