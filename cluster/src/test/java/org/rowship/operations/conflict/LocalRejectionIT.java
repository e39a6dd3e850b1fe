package org.rowship.operations.conflict;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.operations.conflict.ConcurrentEdits.assertEverywhere;
import static org.rowship.operations.conflict.ConcurrentEdits.assertRefused;
import static org.rowship.testing.Waits.waitUntilAsserted;

import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.testing.TestCluster;

/** A local table, a local index or the clock removes no row, and a set-aside no local one. */
class LocalRejectionIT {
  private static final String NOTE_CASCADE =
      """
      CREATE FUNCTION delete_notes() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN DELETE FROM public.note WHERE item_id = OLD.id; RETURN NULL; END';
      CREATE TRIGGER delete_notes AFTER DELETE ON item FOR EACH ROW EXECUTE FUNCTION delete_notes();
      ALTER TABLE item ENABLE ALWAYS TRIGGER delete_notes
      """;

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              ConcurrentEdits.OFFICES,
              "item: {}\npallet: {}\ntrailer: {}\nletter: {}\ninvoice: {}",
              """
              CREATE TABLE item (id int PRIMARY KEY, amount int); CREATE TABLE letter (id int PRIMARY KEY, page_count int);
              CREATE TABLE kind (id int PRIMARY KEY); CREATE TABLE pallet (id int PRIMARY KEY, kind_id int);
              CREATE TABLE yard (id int PRIMARY KEY); CREATE TABLE trailer (id int PRIMARY KEY, yard_id int);
              CREATE TABLE invoice (id int PRIMARY KEY, due_on date)
              """)
          .withSeed("INSERT INTO item VALUES (1, 1); INSERT INTO pallet VALUES (1, 1)");

  /** No test may depend on the delay for a row's survival. */
  @BeforeAll
  static void removeDelays() throws Exception {
    for (String office : cluster.getOfficeNames()) {
      cluster.executeAsAdmin(office, "UPDATE rowship.rejection_policy SET set_aside_delay = '0'");
    }
  }

  private static void migrateBesideOfflineDepot(String depotScript, String migration)
      throws Exception {
    cluster.waitUntilConverged();
    cluster.cutLink("depot");
    cluster.execute("depot", depotScript);
    cluster.applyMigration(migration, "--allow-constraints", "--assume-current").assertSuccess();
    cluster.healLink("depot");
  }

  private static void waitUntilStatusContains(String text) {
    waitUntilAsserted(() -> assertThat(cluster.runCommand("status").stdout()).contains(text));
  }

  /** Each expected conflict is a key. */
  private static void waitUntilConflicts(String table, String... expected) {
    String query =
        "SELECT row_key ->> 'id' FROM rowship.conflict WHERE table_name = '%s' AND state = 'open' ORDER BY 1";
    waitUntilAsserted(() -> assertEverywhere(cluster, query.formatted(table), expected));
  }

  @Test
  void keepsARowWhoseParentOneOfficesLocalTableLacks() throws Exception {
    cluster.execute("head", "INSERT INTO kind VALUES (1)");
    cluster
        .applyMigration(
            "ALTER TABLE pallet ADD FOREIGN KEY (kind_id) REFERENCES kind",
            "--allow-constraints",
            "--assume-current")
        .assertSuccess();
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT id FROM pallet", "1");
    assertRefused(cluster, "depot", "INSERT INTO pallet VALUES (2, 1)", "23503", "kind_id_fkey");

    cluster.execute("depot", "INSERT INTO kind VALUES (1)");
    waitUntilConflicts("pallet");
    assertEverywhere(cluster, "SELECT id FROM pallet", "1");
  }

  @Test
  void keepsAnUnsentRowWhoseParentEachLocalTableLacks() throws Exception {
    migrateBesideOfflineDepot(
        "INSERT INTO trailer VALUES (1, 1)",
        "ALTER TABLE trailer ADD FOREIGN KEY (yard_id) REFERENCES yard");
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT id FROM trailer", "1");
    waitUntilConflicts("trailer", "1");

    for (String office : cluster.getOfficeNames()) {
      cluster.execute(office, "INSERT INTO yard VALUES (1)");
    }
    waitUntilConflicts("trailer");
  }

  @Test
  void keepsTheRowsThatOneOfficesOwnIndexRejects() throws Exception {
    assertRowSurvivesIndex("depot", "head", 1);
    assertRowSurvivesIndex("head", "depot", 2);
  }

  private static void assertRowSurvivesIndex(String rejectingOffice, String origin, int id)
      throws Exception {
    cluster.waitUntilConverged();
    int logOffset = cluster.readAgentLog(rejectingOffice).length();
    cluster.execute(
        rejectingOffice,
        "CREATE INDEX inverse ON letter ((1 / page_count)) WHERE id = %s".formatted(id));
    cluster.execute(origin, "INSERT INTO letter VALUES (%s, 0)".formatted(id));
    waitUntilAsserted(
        () ->
            assertThat(cluster.readAgentLog(rejectingOffice).substring(logOffset))
                .contains("division by zero"));
    waitUntilStatusContains("division by zero");
    cluster.execute(rejectingOffice, "DROP INDEX inverse");
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT page_count FROM letter WHERE id = " + id, "0");
    assertEverywhere(cluster, "SELECT row_key FROM rowship.conflict WHERE table_name = 'letter'");
  }

  @Test
  void keepsARowThatANewCheckOfTheClockRejects() throws Exception {
    migrateBesideOfflineDepot(
        "INSERT INTO invoice VALUES (1, '2000-01-01')",
        "ALTER TABLE invoice ADD CONSTRAINT due CHECK (due_on >= current_date)");
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT due_on FROM invoice", "2000-01-01");
    for (String office : cluster.getOfficeNames()) {
      assertRefused(
          cluster, office, "INSERT INTO invoice VALUES (2, '2000-01-01')", "23514", "due");
    }

    cluster.execute("depot", "UPDATE invoice SET due_on = 'infinity'");
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT due_on FROM invoice", "infinity");
    waitUntilConflicts("invoice");
  }

  @Test
  void setAsidePerformsNoLocalCascade() throws Exception {
    cluster.execute("depot", "CREATE TABLE note (item_id int)");
    cluster.executeAsAdmin("depot", NOTE_CASCADE);
    migrateBesideOfflineDepot(
        "UPDATE item SET amount = 0; INSERT INTO item VALUES (2, 0), (3, 3); INSERT INTO note VALUES (1), (2), (3)",
        "CREATE INDEX ON item ((1 / amount))");
    waitUntilStatusContains("fails and will be retried");
    cluster.runCommand("conflict", "set-aside", "--office", "depot").assertSuccess();
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT id || '=' || amount FROM item ORDER BY id", "1=1", "3=3");
    waitUntilConflicts("item", "1", "2");

    // An ordinary delete does cascade.
    cluster.execute("head", "DELETE FROM item WHERE id = 3");
    cluster.waitUntilConverged();
    assertThat(cluster.queryStrings("depot", "TABLE note ORDER BY 1")).containsExactly("1", "2");
  }
}
