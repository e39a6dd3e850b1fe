package org.rowship.operations.conflict;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.operations.conflict.ConcurrentEdits.assertEverywhere;
import static org.rowship.testing.Waits.waitUntilAsserted;

import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.testing.TestCluster;

/** A row that a constraint rejects becomes a conflict without a command. */
class AutomaticSetAsideIT {
  private static final String LOSER_IDS =
      "SELECT losing_row ->> 'id' FROM rowship.conflict WHERE table_name = '%s' AND state = 'open' ORDER BY 1";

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
              "item: {}\nparcel: {}\ncrate: {}",
              """
              CREATE TABLE item (id int PRIMARY KEY, amount int); CREATE TABLE parcel (id int PRIMARY KEY, code int);
              CREATE TABLE crate (id int PRIMARY KEY, amount int)
              """)
          .withSeed("INSERT INTO item VALUES (1, 1); INSERT INTO parcel VALUES (1, 1)");

  @BeforeAll
  static void shortenDelay() throws Exception {
    for (String office : cluster.getOfficeNames()) {
      cluster.executeAsAdmin(
          office,
          "UPDATE rowship.rejection_policy SET set_aside_delay = '%s s'"
              .formatted(office.equals("head") ? 0 : 6));
    }
  }

  private static void migrateBesideOfflineDepot(String depotScript, String migration)
      throws Exception {
    cluster.waitUntilConverged();
    cluster.cutLink("depot");
    cluster.execute("depot", depotScript);
    cluster.applyMigration(migration, "--allow-constraints", "--assume-current").assertSuccess();
    cluster.healLink("depot");
    cluster.waitUntilConverged();
  }

  @Test
  void setsAsideTheRowsThatTheHeadOfficeRejects() throws Exception {
    cluster.execute("depot", "CREATE TABLE note (item_id int)");
    cluster.executeAsAdmin("depot", NOTE_CASCADE);
    migrateBesideOfflineDepot(
        "UPDATE item SET amount = -1; INSERT INTO item VALUES (2, NULL), (3, 3); INSERT INTO note VALUES (1), (2)",
        "ALTER TABLE item ADD CHECK (amount > 0), ALTER amount SET NOT NULL");
    assertEverywhere(cluster, "SELECT id || '=' || amount FROM item ORDER BY id", "1=1", "3=3");
    waitUntilAsserted(() -> assertEverywhere(cluster, LOSER_IDS.formatted("item"), "1", "2"));
    assertThat(cluster.queryStrings("depot", "TABLE note ORDER BY 1")).containsExactly("1", "2");
  }

  @Test
  void setsAsideTheRowsThatBlockOnlyTheMigration() throws Exception {
    migrateBesideOfflineDepot(
        "INSERT INTO parcel VALUES (2, 2), (3, 9)",
        "CREATE TABLE code (code int PRIMARY KEY); INSERT INTO code VALUES (1), (2); ALTER TABLE parcel ADD FOREIGN KEY (code) REFERENCES code");
    assertEverywhere(cluster, "SELECT id FROM parcel ORDER BY id", "1", "2");
    assertEverywhere(cluster, LOSER_IDS.formatted("parcel"), "3");
  }

  /** One search meets both rows, so the first one's conflict shows that it has spared the other. */
  @Test
  void leavesATriggersFailureToTheOperator() throws Exception {
    cluster.execute(
        "head",
        """
        CREATE TABLE audit (id int CONSTRAINT refusal CHECK (id <> 2));
        CREATE FUNCTION audit_crate() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.audit VALUES (NEW.id); RETURN NULL; END';
        CREATE TRIGGER audit_crate AFTER INSERT ON crate FOR EACH ROW EXECUTE FUNCTION audit_crate();
        ALTER TABLE crate ENABLE REPLICA TRIGGER audit_crate, ADD CHECK (amount > 0)
        """);
    cluster.execute("depot", "INSERT INTO crate VALUES (1, -1), (2, 2)");
    cluster.waitUntilValue("depot", "SELECT count(*) FROM crate WHERE id = 1", 0);
    waitUntilAsserted(() -> assertThat(cluster.runCommand("status").stdout()).contains("refusal"));
    cluster.execute("head", "ALTER TABLE audit DROP CONSTRAINT refusal");
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT id FROM crate", "2");
    assertEverywhere(cluster, LOSER_IDS.formatted("crate"), "1");
  }
}
