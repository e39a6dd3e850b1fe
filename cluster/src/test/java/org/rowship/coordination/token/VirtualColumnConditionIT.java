package org.rowship.coordination.token;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.testing.TestCluster;

/** PostgreSQL 18 passes a virtual generated column to a trigger as null. */
class VirtualColumnConditionIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("head: {id: 1}", "note: {}", "CREATE TABLE note (id bigint PRIMARY KEY)")
          .withOtherPostgres("head");

  @Test
  void conditionSeesAVirtualColumn() throws Exception {
    assumeTrue(
        cluster.queryLong("head", "SHOW server_version_num") >= 180_000,
        "ROWSHIP_OTHER_POSTGRES_BIN does not name PostgreSQL 18 or later");
    cluster.execute(
        "head",
        "CREATE TABLE shipment (id bigint PRIMARY KEY, price int, total int GENERATED ALWAYS AS (price * 10) VIRTUAL)");
    cluster
        .runCommand("table", "add", "shipment", "--token", "--token-condition", "total > 1000")
        .assertSuccess();
    cluster.execute("head", "INSERT INTO shipment (id, price) VALUES (1, 1), (2, 500)");
    assertThat(cluster.queryStrings("head", "SELECT _token_holder FROM shipment ORDER BY id"))
        .containsExactly("0", "1");
  }
}
