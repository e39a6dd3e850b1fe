package org.rowship.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.testing.TestCluster;

/** The cache follows DDL that changes how a table is applied. */
class CatalogCacheIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("head: {id: 1}", "item: {}", "CREATE TABLE item (id int PRIMARY KEY)");

  @ParameterizedTest
  @ValueSource(strings = {"DROP TRIGGER audit ON item", "DROP FUNCTION audit_item CASCADE"})
  void noticesADroppedReplicaTrigger(String dropStatement) throws SQLException {
    cluster.execute(
        "head",
        """
        CREATE OR REPLACE FUNCTION audit_item() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER audit AFTER INSERT ON item FOR EACH ROW EXECUTE FUNCTION audit_item();
        ALTER TABLE item ENABLE REPLICA TRIGGER audit""");
    try (Connection connection = cluster.connectAsAdmin("head")) {
      CatalogCache cache = new CatalogCache(connection);
      assertThat(cache.get().observesEachChange()).isTrue();
      cluster.execute("head", dropStatement);
      assertThat(cache.refresh(connection).observesEachChange()).isFalse();
    }
  }
}
