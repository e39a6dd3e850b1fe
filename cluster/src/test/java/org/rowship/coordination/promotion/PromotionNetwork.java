package org.rowship.coordination.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.platform.database.Sql;
import org.rowship.testing.CommandResult;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** A cluster with the protected table {@code rate} and the plain table {@code item}. */
record PromotionNetwork(TestCluster cluster) {
  static TestCluster createCluster(String offices) {
    return new TestCluster(
            offices,
            "item: {}\nrate: {token: true}",
            "CREATE TABLE item (name text PRIMARY KEY); CREATE TABLE rate (id int PRIMARY KEY, price int NOT NULL)")
        .withSeed("INSERT INTO rate SELECT id, 0 FROM generate_series(1, 10) id");
  }

  CommandResult promote(String office, String... options) throws IOException {
    return cluster.runCommand(
        ObjectArrays.concat(
            new String[] {"office", "promote", "--office", office, "--old-head-destroyed"},
            options,
            String.class));
  }

  String getAuthorityBackup() {
    return cluster.getDirectory().resolve("_cluster/ca").toString();
  }

  /** Repeats the transaction if the token has moved on before the write. */
  void incrementPrice(String office, int id) {
    Waits.waitUntilAsserted(
        () -> {
          try (Connection connection = cluster.connect(office)) {
            Sql.execute(
                connection, "CALL rowship.acquire_token('rate', '{\"id\": " + id + "}', '20s')");
            Sql.update(connection, "UPDATE rate SET price = price + 1 WHERE id = ?", id);
          }
        });
  }

  void assertWriteRefused(String office, int id, String cause) {
    assertThatThrownBy(() -> cluster.execute(office, "UPDATE rate SET price = -1 WHERE id = " + id))
        .hasMessageContaining(cause);
  }

  /** Returns each active office as {@code name<parent}, in the order of the IDs. */
  List<String> readTree(String office) throws SQLException {
    return cluster.queryStrings(
        office,
        "SELECT concat_ws('<', o.name, p.name) FROM rowship.office o LEFT JOIN rowship.office p ON p.id = o.parent_id WHERE NOT o.retired ORDER BY o.id");
  }

  void waitUntilEqual(String... offices) throws IOException {
    cluster.runCommand("wait").assertSuccess();
    cluster.assertCopiesEqual(List.of(offices), List.of("item", "rate"));
  }

  void waitUntilLogged(String office, String text) {
    Waits.waitUntilAsserted(() -> assertThat(cluster.readAgentLog(office)).contains(text));
  }
}
