package org.rowship.operations.verify;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.operations.comparison.ComparisonProtocol;
import org.rowship.operations.comparison.SnapshotSet;
import org.rowship.platform.database.Sql;
import org.rowship.testing.Comparisons;
import org.rowship.testing.TestCluster;

/** A snapshot of anti-entropy holds no lock between requests, so a migration can commit. */
class ComparisonDuringMigrationIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\ndepot: {id: 2, parent: head}",
              "rate: {}",
              "CREATE TABLE rate (id int PRIMARY KEY, note text)")
          .withSeed("INSERT INTO rate VALUES (1, 'old')");

  @Test
  void findsNoDifferenceInAColumnThatWasReplacedAfterTheSnapshot() throws Exception {
    cluster.waitUntilConverged();
    try (Connection reader = cluster.connect("depot");
        SnapshotSet snapshots =
            Comparisons.openSnapshots(cluster, ComparisonProtocol.Mode.EXPEDITED)) {
      // The lock delays the migration at the depot.
      Sql.execute(reader, "BEGIN; LOCK TABLE rate IN ACCESS SHARE MODE");
      cluster
          .applyMigration(
              "ALTER TABLE rate DROP note; ALTER TABLE rate ADD note text DEFAULT 'new'")
          .assertSuccess();

      assertThat(Comparisons.compareTables(snapshots).differences()).isEmpty();
      assertThat(snapshots.getProblems())
          .extracting(SnapshotSet.Problem::cause)
          .anyMatch(cause -> cause.contains("a migration has run during the comparison"));
    }
    cluster.waitUntilConverged();
    assertThat(Comparisons.findDifferences(cluster)).isEmpty();
  }
}
