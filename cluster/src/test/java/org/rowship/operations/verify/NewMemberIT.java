package org.rowship.operations.verify;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.core.topology.Office;
import org.rowship.operations.comparison.ComparisonProtocol;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.config.Json;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.testing.TestCluster;

/** A comparison includes an office that the agent's cached topology still lacks. */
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
}
