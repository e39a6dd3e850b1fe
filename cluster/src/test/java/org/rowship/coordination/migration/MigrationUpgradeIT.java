package org.rowship.coordination.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.rowship.operations.conflict.ConcurrentEdits.assertEverywhere;
import static org.rowship.testing.Waits.waitUntilAsserted;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.rowship.cluster.ProcessKind;
import org.rowship.operations.conflict.ConcurrentEdits;
import org.rowship.testing.ReleasedVersion;
import org.rowship.testing.TestCluster;

/** The migrations, constraints and triggers of release 0.3.0, during a rolling upgrade. */
final class MigrationUpgradeIT {
  private static final String MIXED_TRIGGER =
      """
      CREATE TRIGGER on_write AFTER INSERT OR DELETE ON %1$s FOR EACH ROW EXECUTE FUNCTION cascade_delete();
      ALTER TABLE %1$s ENABLE ALWAYS TRIGGER on_write
      """;

  private static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\nupgraded: {id: 2, parent: head}\nreleased: {id: 3, parent: head}",
              "scan: {}\nstock: {}\nrole: {}\nrole_grant: {}\ninvoice: {}\ncrate: {}\ndjango_migrations: {}",
              """
              CREATE TABLE scan (id int PRIMARY KEY, code text) PARTITION BY LIST (id);
              CREATE TABLE scan_default PARTITION OF scan DEFAULT;
              CREATE TABLE note (id int); CREATE TABLE job (command text); CREATE TABLE report (id int);
              CREATE TABLE stock (id int PRIMARY KEY, amount int); CREATE TABLE role (id int PRIMARY KEY);
              CREATE TABLE role_grant (id bigserial PRIMARY KEY, grantor_id int REFERENCES role, grantee_id int REFERENCES role,
                note text, UNIQUE (grantor_id, grantee_id));
              CREATE TABLE invoice (id int PRIMARY KEY, role_id int REFERENCES role) PARTITION BY RANGE (id);
              CREATE TABLE invoice_default PARTITION OF invoice DEFAULT;
              CREATE TABLE crate (id int PRIMARY KEY); CREATE TABLE label (); CREATE TABLE django_migrations (id int PRIMARY KEY);
              CREATE FUNCTION cascade_delete() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM public.label; RETURN NULL; END'
              """)
          .withSeed("INSERT INTO stock VALUES (1, 1); INSERT INTO role VALUES (1), (2), (3)")
          .withOtherPostgres("upgraded");

  @BeforeAll
  static void upgradeDuringMigrations() throws Exception {
    cluster.startReleased(ReleasedVersion.FORMAT_3);
    cluster.runReleasedCommand("wait").assertSuccess();
    cluster.kill("upgraded", ProcessKind.AGENT);
    cluster.execute(
        "upgraded",
        """
        INSERT INTO scan VALUES (1); INSERT INTO job VALUES ('INSERT INTO report SELECT id FROM scan');
        UPDATE stock SET amount = -1; INSERT INTO stock VALUES (2, NULL), (3, 3), (4, 4);
        INSERT INTO role_grant (grantor_id, grantee_id, note) VALUES (1, 2, 'first')""");
    cluster.execute("upgraded", MIXED_TRIGGER.formatted("crate"));
    cluster.execute(
        "head", "INSERT INTO role_grant (grantor_id, grantee_id, note) VALUES (1, 2, 'second')");
    applyReleasedMigration(
        """
        DO 'BEGIN CREATE TABLE scan_1 PARTITION OF scan FOR VALUES IN (1); INSERT INTO note VALUES (1); END';
        PREPARE add_note AS INSERT INTO note VALUES (2); EXECUTE add_note;
        DELETE FROM report;
        DO 'DECLARE query text; BEGIN CREATE TABLE extra (); FOR query IN TABLE job LOOP EXECUTE query; END LOOP; END'""");
    applyReleasedMigration(
        "ALTER TABLE stock ADD CHECK (amount > 0), ALTER amount SET NOT NULL",
        "--allow-constraints",
        "--assume-current");

    cluster.upgradeOffice("upgraded");
    cluster.kill("head", ProcessKind.AGENT);
    int logOffset = cluster.readAgentLog("head").length();
    cluster.upgradeOffice("head");
    waitUntilAsserted(
        () -> assertThat(cluster.readAgentLog("head").substring(logOffset)).contains("violates"));
    cluster.execute(
        "upgraded", "UPDATE stock SET amount = 7 WHERE id = 1; DELETE FROM stock WHERE id = 2");
    cluster.waitUntilConverged();
  }

  @AfterAll
  static void destroyCluster() throws IOException {
    cluster.close();
  }

  @Test
  void eachReleaseRunsTheMigrationsOfTheOther() throws Exception {
    // The block has run while the row was being moved to its new partition.
    assertThat(cluster.queryStrings("upgraded", "TABLE report")).containsExactly("1");
    assertThatThrownBy(
            () ->
                cluster.execute("upgraded", "ALTER TABLE scan ALTER code TYPE text COLLATE \"C\""))
        .hasMessageContaining("would change the collations");
    cluster
        .applyMigration("DO 'BEGIN CREATE UNIQUE INDEX ON scan (code, id); END'")
        .assertSuccess();

    cluster.waitUntilConverged();
    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryStrings(office, "TABLE note")).containsExactly("1", "2");
      assertThat(cluster.queryStrings(office, "SELECT id FROM scan_1")).containsExactly("1");
      assertThat(cluster.queryString(office, "SELECT to_regclass('scan_code_id_idx')")).isNotNull();
    }
  }

  @Test
  void keepsTheCorrectedRowsThatAnEarlierMigrationRejected() throws Exception {
    assertEverywhere(
        cluster, "SELECT id || '=' || amount FROM stock ORDER BY id", "1=7", "3=3", "4=4");
    assertEverywhere(cluster, "SELECT row_key FROM rowship.conflict WHERE table_name = 'stock'");
  }

  /** Has its own cluster, because an office with release 0.3.0 cannot store the uncorrected row. */
  @Test
  void reportsAnUncorrectedRowThatAnEarlierMigrationRejected() throws Exception {
    try (TestCluster twoOffices =
        new TestCluster(
                ConcurrentEdits.OFFICES,
                "stock: {}",
                "CREATE TABLE stock (id int PRIMARY KEY, amount int)")
            .withSeed("INSERT INTO stock VALUES (1, 1)")) {
      twoOffices.startReleased(ReleasedVersion.FORMAT_3);
      twoOffices.runReleasedCommand("wait").assertSuccess();
      twoOffices.cutLink("depot");
      twoOffices.execute("depot", "UPDATE stock SET amount = -1; INSERT INTO stock VALUES (2, 2)");
      Path file =
          Files.writeString(
              twoOffices.getDirectory().resolve("released.sql"),
              "ALTER TABLE stock ADD CHECK (amount > 0)");
      twoOffices
          .runReleasedCommand(
              "schema", "apply", file.toString(), "--allow-constraints", "--assume-current")
          .assertSuccess();
      for (String office : twoOffices.getOfficeNames()) {
        twoOffices.upgradeOffice(office);
        twoOffices.executeAsAdmin(
            office, "UPDATE rowship.rejection_policy SET set_aside_delay = '0'");
      }
      twoOffices.healLink("depot");
      twoOffices.waitUntilConverged();

      assertEverywhere(twoOffices, "SELECT amount FROM stock ORDER BY id", "-1", "2");
      waitUntilAsserted(
          () ->
              assertEverywhere(
                  twoOffices,
                  "SELECT concat_ws(' ', row_key -> 'id', kind, state) FROM rowship.conflict",
                  "1 check_violation open"));
    }
  }

  @Test
  void deletingALinkSupersedesItsEvictedDuplicate() throws Exception {
    String states = "SELECT state FROM rowship.conflict WHERE table_name = 'role_grant'";
    waitUntilAsserted(() -> assertEverywhere(cluster, states, "open"));

    cluster.execute("upgraded", "DELETE FROM role_grant WHERE grantor_id = 1");
    cluster.waitUntilConverged();

    waitUntilAsserted(() -> assertEverywhere(cluster, states, "superseded"));
    assertEverywhere(cluster, "SELECT id FROM role_grant WHERE grantor_id = 1");
  }

  @Test
  void orphanTakesAFreedKeyAtSerializable() throws Exception {
    cluster.execute("head", "INSERT INTO role_grant (id, grantor_id) VALUES (11, 2), (12, 3)");
    cluster.waitUntilConverged();
    cluster.executeAsAdmin(
        "head",
        """
        BEGIN ISOLATION LEVEL SERIALIZABLE;
        SET LOCAL session_replication_role = replica; DELETE FROM role WHERE id = 3; SET LOCAL session_replication_role = origin;
        UPDATE role_grant SET id = id - 1 WHERE id IN (11, 12);
        DO 'BEGIN ASSERT (SELECT _version FROM role_grant WHERE id = 11 AND grantor_id = 3) = 3; END';
        ROLLBACK""");
  }

  @Test
  void reportsAnEarlierMixedTriggerAndRefusesANewOne() throws Exception {
    String cause = "label, which no insert trigger fills";
    assertThat(cluster.runCommand("doctor", "--office", "upgraded").stdout())
        .contains("on_write on public.crate", cause);
    assertThatThrownBy(() -> cluster.execute("upgraded", MIXED_TRIGGER.formatted("stock")))
        .hasMessageContaining(cause);
  }

  @Test
  void refusesAMigrationToolsDirectDdl() {
    assertThatThrownBy(
            () -> cluster.execute("head", "SET application_name = django; CREATE TABLE crane ()"))
        .hasMessageContaining("it would change only the head office");
  }

  @Test
  void marksAPartitionedForeignKeyNotValid() throws Exception {
    assumeTrue(cluster.queryLong("upgraded", "SHOW server_version_num") >= 180000);
    assertThat(
            cluster.queryStrings(
                "upgraded",
                "SELECT convalidated FROM pg_constraint WHERE conname = 'invoice_role_id_fkey'"))
        .containsExactly("f", "f");
  }

  private static void applyReleasedMigration(String script, String... options) throws IOException {
    Path file = Files.writeString(cluster.getDirectory().resolve("released.sql"), script);
    String[] command = {"schema", "apply", file.toString()};
    cluster.runReleasedCommand(ObjectArrays.concat(command, options, String.class)).assertSuccess();
  }
}
