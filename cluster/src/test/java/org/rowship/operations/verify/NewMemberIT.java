package org.rowship.operations.verify;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.core.topology.Office;
import org.rowship.operations.comparison.ComparisonProtocol;
import org.rowship.operations.convergence.Convergence;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.config.Json;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.testing.TestCluster;

/** A comparison and a wait include an office that the agent's cached topology still lacks. */
class NewMemberIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("head: {id: 1}", "item: {}", "CREATE TABLE item (id int PRIMARY KEY)");

  /** One insert could happen to precede a refresh of the cache. */
  @Test
  void listsAnOfficeOnceItsRowHasCommitted() throws Exception {
    cluster.waitUntilConverged();
    AdminClient client =
        new AdminClient(OfficeDirectory.open(cluster.getOffice("head").getDirectory()));
    for (int id = 2; id < 10; id++) {
      cluster.executeAsAdmin(
          "head", "INSERT INTO rowship.office VALUES (%1$s, 'depot-%1$s', 1)".formatted(id));
      assertThat(client.call(ComparisonProtocol.GET_NETWORK, new Json.Empty()).offices())
          .extracting(Office::id)
          .contains(id);
    }
  }

  /** One insert could happen to precede a refresh of the cache. */
  @Test
  void waitFailsOnceAnAbsentOfficesRowHasCommitted() throws Exception {
    AdminClient client =
        new AdminClient(OfficeDirectory.open(cluster.getOffice("head").getDirectory()));
    for (int id = 10; id < 18; id++) {
      cluster.waitUntilConverged();
      cluster.executeAsAdmin(
          "head", "INSERT INTO rowship.office VALUES (%1$s, 'depot-%1$s', 1)".formatted(id));
      assertThat(Convergence.tryAwaitConvergence(client, Duration.ZERO).converged()).isFalse();
      retireAbsentOffices();
    }
  }

  @AfterEach
  void retireAbsentOffices() throws Exception {
    cluster.executeAsAdmin("head", "UPDATE rowship.office SET retired = true WHERE id > 1");
  }
}
