package org.rowship.coordination.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.storage.log.VersionVectorStore;
import org.rowship.testing.ClosedIncarnations;
import org.rowship.testing.Comparisons;
import org.rowship.testing.TestCluster;

/**
 * A network that knows the incarnations of decades. One copy of that version vector is over 1 MB.
 */
class ManyIncarnationsIT {
  private static final int INCARNATION_COUNT = Integer.getInteger("rowship.incarnations", 100_000);
  private static final String DEPOT = "depot-1";

  @RegisterExtension
  static final TestCluster cluster =
      LiveTraffic.createCluster("head: {id: 1}\ndepot-1: {id: 3, parent: head}", 1000);

  @BeforeAll
  static void addIncarnations() throws Exception {

    ClosedIncarnations.addIncarnations(cluster, INCARNATION_COUNT);
  }

  @Test
  void reconnectionAndEditsNeitherSendNorRewriteThem() throws Exception {
    waitUntilMarksAreStored();
    // The first comparison of an incarnation sends whole version vectors. A reconnection needs
    // none.
    Comparisons.runAntiEntropy(cluster);
    for (String office : cluster.getOfficeNames()) {
      cluster.waitUntilValue(
          office,
          "SELECT count(*) FROM rowship.comparison WHERE origin = rowship.get_origin() AND NOT EXISTS (TABLE rowship.comparison_request)",
          "1");
    }
    String largeRowsQuery =
        "SELECT (SELECT string_agg(DISTINCT xmin::text, ',') FROM rowship.knowledge WHERE length(encoded) > 100000)"
            + " || (SELECT string_agg(md5(base), ',' ORDER BY reader_id) FROM rowship.mark)";
    String largeRows = cluster.queryString(DEPOT, largeRowsQuery);
    cluster.kill(DEPOT, ProcessKind.AGENT);
    long byteCount = countLinkBytes();
    cluster.start(DEPOT, ProcessKind.AGENT);
    for (int id = 1; id <= 40; id++) {
      cluster.execute(DEPOT, "UPDATE item SET name = 'edited' WHERE id = " + id);
      cluster.waitUntilValue("head", "SELECT name FROM item WHERE id = " + id, "edited");
    }
    cluster.waitUntilValue(
        DEPOT, "SELECT count(*) <= 18 FROM rowship.knowledge WHERE kind = 'applied'", "t");
    assertThat(countLinkBytes() - byteCount).isLessThan(500_000);
    assertThat(cluster.queryString(DEPOT, largeRowsQuery)).isEqualTo(largeRows);
    assertThat(cluster.queryLong(DEPOT, "SELECT max(length(encoded)) FROM rowship.mark"))
        .isLessThan(5000);
  }

  @Test
  void restoredOfficeGetsItsOwnEditsBack() throws Exception {
    waitUntilMarksAreStored();
    Path backup = cluster.copyDisk(DEPOT);
    cluster.start(DEPOT, ProcessKind.BOTH);
    cluster.execute(DEPOT, "UPDATE item SET name = 'after the backup' WHERE id = 100");
    cluster.waitUntilConverged();
    cluster.restoreDisk(DEPOT, backup);
    cluster.start(DEPOT, ProcessKind.BOTH);
    cluster.waitUntilValue(DEPOT, "SELECT name FROM item WHERE id = 100", "after the backup");
    cluster.waitUntilValue(DEPOT, "SELECT rowship.are_tokens_resumed()", "t");
  }

  @Test
  void rebuildMigrationAndVerifyStayWithinTheLimits() throws Exception {
    cluster.deleteDisk(DEPOT);
    cluster.start(DEPOT, ProcessKind.BOTH);
    cluster.waitUntilConverged();
    cluster.applyMigration("ALTER TABLE traffic DROP edit_count").assertSuccess();
    cluster.waitUntilConverged();
    cluster.runCommand("verify", "--office", DEPOT).assertSuccess();
  }

  @Test
  void doctorWarnsOfThemAndAStartWithoutWritesAddsNone() throws Exception {
    cluster.waitUntilConverged();
    cluster.kill(DEPOT, ProcessKind.BOTH);
    cluster.start(DEPOT, ProcessKind.BOTH);
    cluster.waitUntilValue(DEPOT, "SELECT rowship.are_tokens_resumed()", "t");
    cluster.waitUntilConverged();

    long origin = cluster.queryLong(DEPOT, "SELECT rowship.get_origin()");
    try (Connection connection = cluster.connectAsAdmin("head")) {
      assertThat(VersionVectorStore.APPLIED.read(connection).asMap().containsKey(origin)).isFalse();
    }
    assertThat(cluster.runCommand("doctor").stdout()).contains("restarts in a loop");
  }

  private static void waitUntilMarksAreStored() {
    for (String office : cluster.getOfficeNames()) {
      cluster.waitUntilValue(office, "SELECT max(length(base)) > 100000 FROM rowship.mark", "t");
    }
    cluster.waitUntilValue(DEPOT, "SELECT rowship.are_tokens_resumed()", "t");
  }

  private static long countLinkBytes() throws Exception {
    return cluster.getCluster().getLinkTraffic().get(DEPOT).sumByteCounts();
  }
}
