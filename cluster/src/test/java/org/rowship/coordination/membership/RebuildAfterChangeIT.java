package org.rowship.coordination.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.testing.TestCluster;

/** {@code cluster start} rebuilds an office although the cluster's network file is out of date. */
class RebuildAfterChangeIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\nhub-1: {id: 2, parent: head}\ndepot-1: {id: 3, parent: head}",
              "item: {}",
              "CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE added (office text PRIMARY KEY)")
          .withSeed("INSERT INTO item VALUES (1); INSERT INTO added VALUES ('seed')");

  @BeforeAll
  static void moveOfficeAndAddTable() throws Exception {
    cluster.runCommand("office", "move", "depot-1", "--parent", "hub-1").assertSuccess();
    cluster.runCommand("table", "add", "added").assertSuccess();
    cluster.waitUntilConverged();
  }

  @ParameterizedTest
  @ValueSource(strings = {"depot-1", "hub-1", "head"})
  void rebuildsOffice(String office) throws Exception {
    cluster.deleteDisk(office);
    cluster.runCommand("cluster", "start", office).assertSuccess();
    cluster.waitUntilConverged();
    cluster.execute(office, "INSERT INTO added VALUES ('" + office + "')");
    cluster.waitUntilConverged();
    cluster.assertCopiesEqual(cluster.getOfficeNames(), List.of("added", "rowship.office"));
    assertThat(cluster.queryStrings(office, "SELECT office FROM added")).contains("seed", office);
    assertThat(cluster.queryLong("depot-1", "SELECT parent_id FROM rowship.office WHERE id = 3"))
        .isEqualTo(2);
  }
}
