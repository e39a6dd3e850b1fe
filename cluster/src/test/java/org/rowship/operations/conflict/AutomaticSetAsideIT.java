package org.rowship.operations.conflict;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.operations.conflict.ConcurrentEdits.assertEverywhere;
import static org.rowship.testing.Waits.waitUntilAsserted;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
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
              "item: {}\nparcel: {}\ncrate: {}\npallet: {}\nletter: {}\nroute: {}\nstop: {}\ninvoice: {}\ntrailer: {}",
              """
              CREATE TABLE item (id int PRIMARY KEY, amount int); CREATE TABLE parcel (id int PRIMARY KEY, code int);
              CREATE TABLE crate (id int PRIMARY KEY, amount int); CREATE TABLE pallet (id int PRIMARY KEY, kind int);
              CREATE TABLE letter (id int PRIMARY KEY, page_count int); CREATE TABLE route (id int PRIMARY KEY);
              CREATE TABLE stop (id int PRIMARY KEY, route_id int); CREATE TABLE invoice (id int PRIMARY KEY, due_on date);
              CREATE TABLE trailer (id int PRIMARY KEY, axle_count int, plate varchar(9), yard_id int)
              """)
          .withSeed(
              "INSERT INTO item VALUES (1, 1); INSERT INTO parcel VALUES (1, 1); INSERT INTO pallet VALUES (1, 1)");

  /** The length of each office's log before the test. */
  private final Map<String, Integer> logOffsets = new HashMap<>();

  @BeforeEach
  void removeDelays() throws Exception {
    for (String office : cluster.getOfficeNames()) {
      setDelay(office, "0");
      logOffsets.put(office, cluster.readAgentLog(office).length());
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
    waitUntilLeftToOperator("depot", "the next migration");
    cluster.execute("depot", "INSERT INTO kind VALUES (1)");
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT id FROM pallet", "1");
  }

  @Test
  void keepsAnUnsentRowWhoseParentItsOfficesLocalTableLacks() throws Exception {
    cluster.applyMigration("CREATE TABLE yard (id int PRIMARY KEY)").assertSuccess();
    migrateBesideOfflineDepot(
        "INSERT INTO trailer VALUES (9, 1, 'a', 1)",
        "ALTER TABLE trailer ADD FOREIGN KEY (yard_id) REFERENCES yard");
    waitUntilLeftToOperator("depot", "the next migration");
    cluster.execute("depot", "INSERT INTO yard VALUES (1)");
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT id FROM trailer WHERE id = 9", "9");
  }

  @Test
  void keepsTheHeadOfficesRowsThatADepotsIndexRejects() throws Exception {
    cluster.waitUntilConverged();
    cluster.execute("depot", "CREATE INDEX inverse ON letter ((1 / page_count))");
    cluster.execute("head", "INSERT INTO letter VALUES (1, 0)");
    waitUntilLeftToOperator("depot", "office 1");
    cluster.execute("depot", "DROP INDEX inverse");
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT id FROM letter", "1");
  }

  /** The migration also renames and rebuilds the head office's own objects. */
  @Test
  void keepsTheRowsThatOnlyTheHeadOfficesOwnObjectsReject() throws Exception {
    cluster.waitUntilConverged();
    cluster.execute(
        "head",
        "CREATE INDEX own_index ON trailer ((1 / axle_count)); ALTER TABLE trailer ADD CONSTRAINT own_check CHECK (plate <> '')");
    setDelay("depot", "1 hour");
    migrateBesideOfflineDepot(
        "INSERT INTO trailer VALUES (1, 0, 'a'), (2, 1, ''), (3, -1, 'a')",
        "ALTER TABLE trailer ADD CHECK (axle_count >= 0), ALTER plate TYPE text; ALTER TABLE trailer RENAME axle_count TO axles");
    waitUntilLeftToOperator("head", "office 2");
    cluster.execute("head", "DROP INDEX own_index");
    setDelay("depot", "0");
    cluster.waitUntilValue("depot", "SELECT count(*) FROM trailer WHERE id = 3", 0);
    cluster
        .applyMigration(
            "ALTER TABLE trailer DROP CONSTRAINT IF EXISTS own_check", "--assume-current")
        .assertSuccess();
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT id FROM trailer WHERE id < 9 ORDER BY id", "1", "2");
    waitUntilAsserted(() -> assertEverywhere(cluster, LOSER_IDS.formatted("trailer"), "3"));
  }

  @Test
  void keepsTheRowsThatACheckOfTheClockRejects() throws Exception {
    migrateBesideOfflineDepot(
        "INSERT INTO invoice VALUES (1, '2000-01-01')",
        "ALTER TABLE invoice ADD CHECK (due_on >= current_date)");
    waitUntilLeftToOperator("head", "office 2");
    waitUntilLeftToOperator("depot", "the next migration");
    assertThat(cluster.queryStrings("depot", "SELECT id FROM invoice")).containsExactly("1");
    cluster.execute("depot", "UPDATE invoice SET due_on = 'infinity'");
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT id FROM invoice", "1");
    assertEverywhere(cluster, LOSER_IDS.formatted("invoice"));
  }

  private void waitUntilLeftToOperator(String office, String source) {
    waitUntilLogged(office, "the rejected rows of " + source + " can be local");
  }

  private void waitUntilLogged(String office, String text) {
    waitUntilAsserted(
        () ->
            assertThat(cluster.readAgentLog(office).substring(logOffsets.getOrDefault(office, 0)))
                .contains(text));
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
        ALTER TABLE crate ENABLE REPLICA TRIGGER audit_crate
        """);
    setDelay("depot", "1 hour");
    migrateBesideOfflineDepot(
        "INSERT INTO crate VALUES (1, -1), (2, 2)", "ALTER TABLE crate ADD CHECK (amount > 0)");
    waitUntilLogged("head", "the first is in public.crate");
    setDelay("depot", "0");
    waitUntilAsserted(() -> assertThat(cluster.runCommand("status").stdout()).contains("refusal"));
    cluster.execute("head", "ALTER TABLE audit DROP CONSTRAINT refusal");
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT id FROM crate", "2");
    waitUntilAsserted(() -> assertEverywhere(cluster, LOSER_IDS.formatted("crate"), "1"));
  }
}
