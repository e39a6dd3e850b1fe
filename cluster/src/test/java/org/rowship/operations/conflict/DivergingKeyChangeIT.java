package org.rowship.operations.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** Three offices give one row different keys, and each sees another first winner. */
class DivergingKeyChangeIT {
  @Test
  void onlyTheEvictionsAreOpenAtEachOffice() throws Exception {
    try (TestCluster cluster =
        new TestCluster(
                TestCluster.CHAIN,
                "tag: {}",
                "CREATE TABLE tag (id int PRIMARY KEY, code text UNIQUE)")
            .withSeed("INSERT INTO tag VALUES (1, 'a'), (2, 'b')")
            .start()) {
      List<String> offices = List.of("head", "hub-1", "depot-1");
      cluster.kill("hub-1", ProcessKind.AGENT);
      for (int index = 0; index < offices.size(); index++) {
        cluster.execute(offices.get(index), "UPDATE tag SET id = 10 + " + index + " WHERE id = 1");
        cluster.execute(
            offices.get(2 - index), "UPDATE tag SET id = 20 + " + index + " WHERE id = 2");
      }
      cluster.start("hub-1", ProcessKind.AGENT);
      cluster.waitUntilConverged();

      String openKeys = "SELECT row_key ->> 'id' FROM rowship.conflict WHERE state = 'open'";
      for (String office : offices) {
        Waits.waitUntilAsserted(
            () ->
                assertThat(cluster.queryStrings(office, openKeys))
                    .as(office)
                    .containsExactlyInAnyOrder("10", "11", "20", "21"));
      }
    }
  }
}
