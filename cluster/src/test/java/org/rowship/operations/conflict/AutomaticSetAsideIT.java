package org.rowship.operations.conflict;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.operations.conflict.ConcurrentEdits.assertEverywhere;
import static org.rowship.testing.Waits.waitUntilAsserted;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
              "item: {}\nparcel: {}\ncrate: {}\npallet: {}\nletter: {}\nroute: {}\nstop: {}",
              """
              CREATE TABLE item (id int PRIMARY KEY, amount int); CREATE TABLE parcel (id int PRIMARY KEY, code int);
              CREATE TABLE crate (id int PRIMARY KEY, amount int); CREATE TABLE pallet (id int PRIMARY KEY, kind int);
              CREATE TABLE letter (id int PRIMARY KEY, page_count int); CREATE TABLE route (id int PRIMARY KEY);
              CREATE TABLE stop (id int PRIMARY KEY, route_id int)
              """)
          .withSeed(
              "INSERT INTO item VALUES (1, 1); INSERT INTO parcel VALUES (1, 1); INSERT INTO pallet VALUES (1, 1)");

  @BeforeEach
  void removeDelays() throws Exception {
    for (String office : cluster.getOfficeNames()) {
      setDelay(office, "0");
    }
  }

  private static void setDelay(String office, String delay) throws Exception {
    cluster.executeAsAdmin(
        office, "UPDATE rowship.rejection_policy SET set_aside_delay = '%s'".formatted(delay));
  }

  private static void migrateBesideOfflineDepot(String depotScript, String migration)
      throws Exception {
    cluster.waitUntilConverged();
    cluster.cutLink("depot");
    cluster.execute("depot", depotScript);
    cluster.applyMigration(migration, "--allow-constraints", "--assume-current").assertSuccess();
    cluster.healLink("depot");
  }

  @Test
  void setsAsideTheRowsThatTheHeadOfficeRejects() throws Exception {
    cluster.execute("depot", "CREATE TABLE note (item_id int)");
    cluster.executeAsAdmin("depot", NOTE_CASCADE);
    setDelay("depot", "1 hour");
    migrateBesideOfflineDepot(
        "UPDATE item SET amount = -1; INSERT INTO item VALUES (2, NULL), (3, 3); INSERT INTO note VALUES (1), (2)",
        "ALTER TABLE item ADD CHECK (amount > 0), ALTER amount SET NOT NULL");
    waitUntilLogged("head", "the first is in public.item");
    setDelay("depot", "0");
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT id || '=' || amount FROM item ORDER BY id", "1=1", "3=3");
    waitUntilAsserted(() -> assertEverywhere(cluster, LOSER_IDS.formatted("item"), "1", "2"));
    assertThat(cluster.queryStrings("depot", "TABLE note ORDER BY 1")).containsExactly("1", "2");
  }

  @Test
  void setsAsideTheRowsThatBlockOnlyTheMigration() throws Exception {
    migrateBesideOfflineDepot(
        "INSERT INTO parcel VALUES (2, 2), (3, 9)",
        "CREATE TABLE code (code int PRIMARY KEY); INSERT INTO code VALUES (1), (2); ALTER TABLE parcel ADD FOREIGN KEY (code) REFERENCES code");
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT id FROM parcel ORDER BY id", "1", "2");
    assertEverywhere(cluster, LOSER_IDS.formatted("parcel"), "3");
  }

  @Test
  void setsAsideTheOrphanOfAParentThatTheOfflineOfficeDeleted() throws Exception {
    cluster.execute(
        "head", "INSERT INTO route VALUES (1), (2); INSERT INTO stop VALUES (1, 1), (2, 2)");
    migrateBesideOfflineDepot(
        "DELETE FROM route WHERE id = 1",
        "ALTER TABLE stop ADD FOREIGN KEY (route_id) REFERENCES route");
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT id FROM stop", "2");
  }

  @Test
  void keepsTheRowsThatOnlyOneOfficesLocalTableRejects() throws Exception {
    cluster.applyMigration("CREATE TABLE kind (id int PRIMARY KEY)").assertSuccess();
    cluster.waitUntilConverged();
    cluster.execute("head", "INSERT INTO kind VALUES (1)");
    cluster
        .applyMigration(
            "ALTER TABLE pallet ADD FOREIGN KEY (kind) REFERENCES kind", "--allow-constraints")
        .assertSuccess();
    waitUntilLogged("depot", "rows that the head office has accepted");
    cluster.execute("depot", "INSERT INTO kind VALUES (1)");
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT id FROM pallet", "1");
  }

  @ParameterizedTest
  @CsvSource({"head, depot, 2", "depot, head, 1"})
  void keepsTheRowsThatOnlyOneOfficesIndexRejects(String office, String origin, int originId)
      throws Exception {
    cluster.waitUntilConverged();
    cluster.execute(office, "CREATE INDEX inverse ON letter ((1 / page_count))");
    cluster.cutLink("depot");
    cluster.execute(origin, "INSERT INTO letter VALUES (1, 0)");
    cluster.applyMigration("COMMENT ON TABLE letter IS 'Sent'", "--assume-current").assertSuccess();
    cluster.healLink("depot");
    waitUntilLogged(
        office, "no shared constraint explains the rejected rows of office " + originId);
    cluster.execute(office, "DROP INDEX inverse");
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT id FROM letter", "1");
    cluster.execute(origin, "DELETE FROM letter");
  }

  private static void waitUntilLogged(String office, String text) {
    waitUntilAsserted(() -> assertThat(cluster.readAgentLog(office)).contains(text));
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
