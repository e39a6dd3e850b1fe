package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.testing.TestCluster;

/** An offline office hides only the losers that wait for its own changes. */
class LostBaseIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN, "item: {}", "CREATE TABLE item (id int PRIMARY KEY, amount int)")
          .withSeed("INSERT INTO item SELECT generate_series(1, 3)")
          .withExpectedDamage();

  /**
   * The losers are put into the state that an overtaking edit leaves. The base of item 1 is a
   * change that the hub has lost, that of item 2 is the offline depot's, and that of item 3 exists.
   */
  @Test
  void loserIsReportedOnceTheOfficeOfItsBaseLacksIt() throws Exception {
    String selectOpenKeys =
        "SELECT string_agg(row_key ->> 'id', ' ') FROM rowship.conflict WHERE state = 'open'";
    cluster.waitUntilConverged();
    cluster.cutLink("hub-1");
    cluster.execute("head", "UPDATE item SET amount = -1");
    cluster.execute(
        "hub-1",
        "UPDATE item SET amount = 1; UPDATE item SET amount = 2; UPDATE item SET amount = 3");
    cluster.healLink("hub-1");
    cluster.waitUntilConverged();
    cluster.cutLink("depot-1");

    cluster.executeAsAdmin(
        "head",
        """
        INSERT INTO rowship.missing_base SELECT CASE id WHEN 2 THEN 3::bigint << 48 ELSE _origin END,
          CASE id WHEN 3 THEN _origin_counter ELSE 1000000000 END, _version - 1, table_id, key
        FROM rowship.conflict_entry JOIN item ON id = (row_key -> 'id')::int;
        UPDATE rowship.conflict_entry SET is_reported = false
        """);

    cluster.waitUntilValue("head", "SELECT count(*) > 0 FROM rowship.conflict", "t");
    assertThat(cluster.queryString("head", selectOpenKeys)).isEqualTo("1");
    cluster.executeAsAdmin("head", "DELETE FROM rowship.missing_base");
  }
}
