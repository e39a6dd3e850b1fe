package org.rowship.coordination.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.TestCluster;

/** Two neighbors that both have old disks cannot tell each other that a token has moved on. */
class AdjacentRestoresIT {
  private static final String ACQUIRE = "CALL rowship.acquire_token('rate', '{\"id\": 1}', '%s')";
  private static final String INCREMENT = "UPDATE rate SET amount = amount + 1";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN,
              "rate: {token: true}\nitem: {}",
              "CREATE TABLE rate (id int PRIMARY KEY, amount int); CREATE TABLE item (id int PRIMARY KEY)")
          .withSeed("INSERT INTO rate VALUES (1, 0)");

  @Test
  void tokenStaysSuspendedUntilACurrentDiskIsReached() throws Exception {
    incrementAt("depot-1");
    Path hubDisk = backUpDisk("hub-1");
    Path depotDisk = backUpDisk("depot-1");
    incrementAt("head");

    cluster.cutLink("hub-1");
    cluster.restoreDisk("hub-1", hubDisk);
    cluster.restoreDisk("depot-1", depotDisk);
    cluster.start("hub-1", ProcessKind.BOTH);
    cluster.start("depot-1", ProcessKind.BOTH);
    cluster.execute("hub-1", "INSERT INTO item VALUES (1)");
    cluster.waitUntilValue("depot-1", "SELECT count(*) FROM item", 1);
    cluster.execute("head", INCREMENT);
    assertThatThrownBy(() -> cluster.execute("depot-1", ACQUIRE.formatted("3s")))
        .hasMessageContaining("suspended");

    cluster.healLink("hub-1");
    incrementAt("depot-1");
    assertThat(cluster.queryLong("head", "SELECT amount FROM rate")).isEqualTo(4);
  }

  private static void incrementAt(String office) throws SQLException {
    cluster.execute(office, ACQUIRE.formatted("2 min"));
    cluster.execute(office, INCREMENT);
    cluster.waitUntilConverged();
  }

  private static Path backUpDisk(String office) throws Exception {
    Path copy = cluster.copyDisk(office);
    cluster.start(office, ProcessKind.BOTH);
    return copy;
  }
}
