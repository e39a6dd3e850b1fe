package org.rowship.coordination.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** A snapshot transfer holds the backfill that a pending migration's constraint needs. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class SnapshotBackfillIT {
  /** The constraint's function makes a merge wait for the advisory lock, past its lock timeout. */
  private static final String SCHEMA =
      """
      CREATE TABLE parcel (id int PRIMARY KEY, kg int, note text);
      CREATE TABLE gate (id int PRIMARY KEY);
      CREATE FUNCTION pause_at(note text) RETURNS boolean LANGUAGE plpgsql AS $$
      BEGIN
        WHILE note = 'pause' AND NOT pg_try_advisory_xact_lock_shared(1) LOOP
          PERFORM pg_sleep(0.05);
        END LOOP;
        RETURN true;
      END $$;
      CREATE FUNCTION get_min_kg() RETURNS int RETURN 2;
      CREATE FUNCTION is_heavy(kg int) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN kg >= get_min_kg(); END';
      ALTER TABLE parcel ADD CHECK (public.pause_at(note));
      """;

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(TestCluster.CHAIN, "parcel: {}\ngate: {}", SCHEMA)
          .withSeed(
              "INSERT INTO parcel SELECT generate_series(1, 100), 0; INSERT INTO gate VALUES (1)");

  /** The depot gets a snapshot from the hub, which has its rows from a snapshot too. */
  @Test
  @Order(1)
  void mergesTheSnapshotBeforeTheMigrationsAndKeepsLocalEdits() throws Exception {
    cluster.kill("hub-1", ProcessKind.AGENT);
    cluster.execute("depot-1", "UPDATE parcel SET note = 'offline' WHERE id = 1");
    applyMigration("ALTER TABLE parcel ADD zone text");
    cluster.execute("head", "UPDATE parcel SET zone = 'north'; DELETE FROM parcel WHERE id = 2");
    cluster.execute("head", "UPDATE parcel SET zone = 'south' WHERE id = 1");
    applyMigration("ALTER TABLE parcel ALTER zone SET NOT NULL");
    applyMigration("CREATE INDEX ON parcel (zone)");
    cluster.execute("head", "INSERT INTO parcel (id, kg, zone) VALUES (101, 0, 'west')");
    LogStarts.raiseLogStart(cluster, "head");
    cluster.start("hub-1", ProcessKind.AGENT);
    assertConverges();
    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryStrings(office, "SELECT losing_row ->> 'note' FROM rowship.conflict"))
          .containsExactly("offline");
    }
    assertThat(cluster.readAgentLog("hub-1")).contains("contains null values");
  }

  /** A new cause of the failure would change the catalog's version, and roll the merge back. */
  @Test
  @Order(2)
  void retriesOfTheMigrationDoNotRollBackALongMerge() throws Exception {
    cluster.kill("hub-1", ProcessKind.AGENT);
    cluster.execute("head", "UPDATE parcel SET kg = 1, note = 'pause'");
    applyMigration("ALTER TABLE parcel ADD CHECK (kg > 0)");
    LogStarts.raiseLogStart(cluster, "head");
    String selectVersion = "SELECT count(*) FROM rowship.catalog_change";
    try (Connection pause = cluster.connect("hub-1")) {
      Sql.execute(pause, "SELECT pg_advisory_lock(1)");
      cluster.start("hub-1", ProcessKind.AGENT);
      cluster.waitUntilValue(
          "hub-1", "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'", 1);
      long catalogVersion = cluster.queryLong("hub-1", selectVersion);
      Waits.waitUntilAsserted(
          () ->
              assertThat(cluster.readAgentLog("hub-1"))
                  .contains("migration 4 (change.sql) waits for the merge"));
      assertThat(cluster.queryLong("hub-1", selectVersion)).isEqualTo(catalogVersion);
    }
    assertConverges();
  }

  /** The hub's rows allow the constraint, but a change that it has yet to replay does not. */
  @Test
  @Order(3)
  void snapshotFromAChildDoesNotEndTheWaitForEarlierChanges() throws Exception {
    cluster.kill("hub-1", ProcessKind.AGENT);
    cluster.execute("depot-1", "INSERT INTO parcel (id, kg, zone) VALUES (102, 1, 'east')");
    LogStarts.raiseLogStart(cluster, "depot-1");
    cluster.execute("head", "SET rowship.force_edit = on; UPDATE gate SET id = id");
    // A transaction of this size is not applied together with the next one.
    cluster.execute(
        "head", "INSERT INTO parcel (id, kg, zone) SELECT generate_series(1001, 50000), 1, ''");
    cluster.execute("head", "DELETE FROM parcel WHERE zone = ''");
    applyMigration("ALTER TABLE parcel ADD CHECK (zone <> '')");
    try (Connection blocker = cluster.connect("hub-1")) {
      blocker.setAutoCommit(false);
      Sql.execute(blocker, "SELECT FROM gate FOR UPDATE");
      cluster.cutLink("depot-1");
      cluster.start("hub-1", ProcessKind.AGENT);
      cluster.waitUntilValue(
          "hub-1", "SELECT count(*) FROM rowship.migration WHERE applied_at IS NULL", 1);
      cluster.healLink("depot-1");
      cluster.waitUntilValue(
          "hub-1",
          "SELECT EXISTS (SELECT FROM rowship.part WHERE source = 3) OR EXISTS (SELECT FROM parcel WHERE id = 102)",
          "t");
      cluster.runCommand("wait", "--timeout", "2s").assertFailure("not converged");
      assertThat(cluster.runCommand("schema", "list", "--office", "hub-1").stdout())
          .contains("pending");
    }
    assertConverges();
  }

  /** The snapshot's values of the added column could not be stored before the migration. */
  @Test
  @Order(4)
  void defersConstraintsIfTheSnapshotNeedsTheMigrations() throws Exception {
    cluster.kill("hub-1", ProcessKind.AGENT);
    cluster.execute(
        "head", "UPDATE parcel SET kg = 2 WHERE id > 1; DELETE FROM parcel WHERE id = 1");
    applyMigration("ALTER TABLE parcel ADD CHECK (is_heavy(kg)), ADD dock int");
    cluster.execute("head", "UPDATE parcel SET dock = id; INSERT INTO gate VALUES (2)");
    applyMigration(
        "ALTER TABLE parcel ALTER dock SET NOT NULL, ADD UNIQUE NULLS NOT DISTINCT (dock), ADD FOREIGN KEY (kg) REFERENCES gate");
    applyMigration(
        "ALTER TABLE parcel RENAME kg TO weight; ALTER TABLE parcel DROP zone, ALTER dock TYPE bigint, ADD code text DEFAULT 'a'");
    LogStarts.raiseLogStart(cluster, "head");
    cluster.start("hub-1", ProcessKind.AGENT);
    assertConverges();
    String constraints =
        "SELECT conname || pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'parcel'::regclass UNION SELECT definition::text FROM rowship.replicated_table ORDER BY 1";
    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryStrings(office, constraints))
          .isEqualTo(cluster.queryStrings("head", constraints));
    }
  }

  @Test
  @Order(5)
  void mergesTheSnapshotBeforeAUniqueIndex() throws Exception {
    cluster.kill("hub-1", ProcessKind.AGENT);
    cluster.execute("head", "UPDATE parcel SET code = id");
    applyMigration("CREATE UNIQUE INDEX ON parcel (code)");
    LogStarts.raiseLogStart(cluster, "head");
    cluster.start("hub-1", ProcessKind.AGENT);
    assertConverges();
  }

  private static void applyMigration(String script) throws Exception {
    cluster.applyMigration(script, "--allow-constraints", "--assume-current").assertSuccess();
  }

  private static void assertConverges() throws Exception {
    cluster.runCommand("wait").assertSuccess();
    cluster.assertCopiesEqual(cluster.getOfficeNames(), List.of("parcel"));
    cluster.runCommand("verify").assertSuccess();
  }
}
