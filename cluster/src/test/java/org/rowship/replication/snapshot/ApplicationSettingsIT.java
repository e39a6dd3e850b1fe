package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.TestCluster;

/** Bulk paths write rows that are valid only with the application's time zone and search path. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ApplicationSettingsIT {
  private static final String DEPOT = "depot";

  /** The JDBC driver replaces the server's time zone with the JVM's. */
  private static final String SET_TIME_ZONE = "SET TimeZone = 'Europe/Ljubljana';";

  private static final String SCHEMA =
      """
      CREATE FUNCTION get_max_weight() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 30; END';
      CREATE FUNCTION is_allowed(weight int) RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN weight <= get_max_weight(); END';
      CREATE TABLE delivery (id int PRIMARY KEY, weight int DEFAULT 1 CHECK (is_allowed(weight)), dispatch_date date DEFAULT '2027-03-02',
        delivered_at timestamptz DEFAULT '2027-03-02 00:30+01' CHECK (delivered_at >= dispatch_date));
      CREATE TABLE pickup (LIKE delivery INCLUDING ALL);
      """;

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("head: {id: 1}\ndepot: {id: 2, parent: head}", "delivery: {}", SCHEMA)
          .withPostgresSetting("timezone", "Europe/Ljubljana")
          .withSeed("INSERT INTO delivery SELECT generate_series(1, 60000)");

  @Test
  @Order(1)
  void firstCopyLoadsShadowTables() throws Exception {
    assertThat(SnapshotFixtures.waitUntilMerged(cluster)).contains("by a table exchange");
    assertThat(cluster.queryLong(DEPOT, "SELECT count(*) FROM delivery")).isEqualTo(60000);
  }

  @Test
  @Order(2)
  void returningDepotMergesShadowTables() throws Exception {
    SnapshotFixtures.withholdChanges(
        cluster, SET_TIME_ZONE + "UPDATE delivery SET weight = 2 WHERE id > 10");
    cluster.execute(
        DEPOT,
        SET_TIME_ZONE
            + "INSERT INTO delivery VALUES (0); UPDATE delivery SET weight = 20 WHERE id = 20");
    cluster.start(DEPOT, ProcessKind.AGENT);
    assertThat(SnapshotFixtures.waitUntilMerged(cluster)).contains("by a table exchange");
    cluster.assertCopiesEqual();
  }

  @Test
  @Order(3)
  void addedTableKeepsItsRows() throws Exception {
    cluster.execute("head", SET_TIME_ZONE + "INSERT INTO pickup VALUES (1)");
    cluster.execute(DEPOT, SET_TIME_ZONE + "INSERT INTO pickup VALUES (2)");
    cluster
        .runCommand("table", "add", "pickup", "--token", "--token-condition", "weight > 25")
        .assertSuccess();
    for (String office : cluster.getOfficeNames()) {
      cluster.waitUntilValue(office, "SELECT count(*) FROM pickup", 2);
    }
  }

  @Test
  @Order(4)
  void migrationReportsOnlyTheViolatingRow() throws Exception {
    cluster.cutLink(DEPOT);
    cluster.execute(DEPOT, SET_TIME_ZONE + "INSERT INTO pickup VALUES (3, 13)");
    cluster
        .applyMigration(
            "ALTER TABLE pickup ADD CHECK (weight <> 13 AND delivered_at > dispatch_date)",
            "--allow-constraints")
        .assertSuccess();
    cluster.healLink(DEPOT);
    for (String office : cluster.getOfficeNames()) {
      cluster.waitUntilValue(
          office,
          "SELECT string_agg(row_key ->> 'id', ' ') FROM rowship.conflict WHERE kind = 'check_violation'",
          "3");
      assertThat(cluster.queryStrings(office, "SELECT id FROM pickup"))
          .containsExactlyInAnyOrder("1", "2", "3");
    }
  }
}
