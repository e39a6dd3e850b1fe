package org.rowship.replication.constraint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.operations.conflict.ConcurrentEdits.assertEverywhere;
import static org.rowship.operations.conflict.ConcurrentEdits.assertRefused;
import static org.rowship.testing.Waits.waitUntilAsserted;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.operations.conflict.ConcurrentEdits;
import org.rowship.testing.TestCluster;

/**
 * A row that violates a constraint which its office did not have is applied with its transaction,
 * and is a conflict at every office. Each test has its own tables.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LateViolationIT {
  private static final String CONSTRAINTS =
      """
      SELECT concat_ws(' ', conrelid::regclass, conname, pg_get_constraintdef(oid), obj_description(oid, 'pg_constraint')) FROM pg_constraint
      WHERE conrelid IN (SELECT rowship.get_table_tree('%1$s'))
      UNION ALL SELECT concat_ws(' ', attrelid::regclass, attname) FROM pg_attribute
      WHERE attrelid IN (SELECT rowship.get_table_tree('%1$s')) AND attnotnull ORDER BY 1""";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              ConcurrentEdits.OFFICES,
              "account: {}\nscan: {}\ncrate: {}\nroute: {}\nstop: {}\nlabel: {}\nledger: {}\nnote: {}\noffer: {token: true}\nbadge: {}\ntruck: {}\nmail: {}\ndock: {}\nvisit: {}",
              """
              CREATE TABLE account (id int PRIMARY KEY, balance int, tags jsonb);
              CREATE TABLE scan (id int PRIMARY KEY, code text, kg int) PARTITION BY RANGE (id);
              CREATE TABLE scan_0 PARTITION OF scan FOR VALUES FROM (0) TO (10); CREATE TABLE scan_default PARTITION OF scan DEFAULT;
              CREATE TABLE crate (id int PRIMARY KEY, code text, slot int, kg int);
              CREATE TABLE route (id int PRIMARY KEY); CREATE TABLE stop (id int PRIMARY KEY, route_id int);
              CREATE TABLE label (id int PRIMARY KEY, code text UNIQUE, kg int);
              CREATE TABLE ledger (id int PRIMARY KEY, amount int); CREATE TABLE note (id int PRIMARY KEY, body text);
              CREATE TABLE offer (id int PRIMARY KEY, ends_at timestamptz CHECK (ends_at > now()));
              CREATE TABLE truck (id int PRIMARY KEY, code text, kg int, leader_id int);
              CREATE EXTENSION citext; CREATE TABLE mail (id int PRIMARY KEY, sender citext, recipient citext);
              CREATE TABLE dock (id int PRIMARY KEY, width int); CREATE TABLE visit (id int PRIMARY KEY, dock_id int);
              CREATE TABLE badge (id int PRIMARY KEY, code text, kg int)
              """)
          .withOtherPostgres("depot")
          .withSeed(
              "INSERT INTO account VALUES (1, 100), (2, 100), (3, 100); INSERT INTO ledger VALUES (1, 1)");

  private static void applyMigration(String script) throws Exception {
    cluster.applyMigration(script, "--allow-constraints", "--assume-current").assertSuccess();
  }

  private static void migrateBesideOfflineDepot(List<String> transactions, String... migrations)
      throws Exception {
    cluster.waitUntilConverged();
    cluster.cutLink("depot");
    for (String transaction : transactions) {
      cluster.execute("depot", transaction);
    }
    for (String migration : migrations) {
      applyMigration(migration);
    }
    cluster.healLink("depot");
    cluster.waitUntilConverged();
  }

  /** Each expected conflict is a key and a kind. */
  private static void waitUntilConflicts(String table, String... expected) {
    String query =
        "SELECT concat_ws(' ', row_key -> 'id', kind) FROM rowship.conflict WHERE table_name = '%s' AND state = 'open' ORDER BY 1";
    waitUntilAsserted(() -> assertEverywhere(cluster, query.formatted(table), expected));
  }

  private static void waitUntilRestored(String table) {
    for (String office : cluster.getOfficeNames()) {
      cluster.waitUntilValue(
          office,
          "SELECT count(*) FROM pg_constraint WHERE conrelid = '%s'::regclass AND contype = 'c' AND NOT convalidated"
              .formatted(table),
          0);
    }
  }

  @Test
  void keepsEachTransactionWholeAndRestoresTheConstraintAfterTheCorrection() throws Exception {
    String transfer =
        "UPDATE account SET balance = balance + CASE id WHEN 1 THEN -%1$s ELSE %1$s END WHERE id < 3";
    cluster.waitUntilConverged();
    cluster.cutLink("depot");
    for (String transaction :
        List.of(
            transfer.formatted(10),
            transfer.formatted(150),
            "UPDATE account SET balance = -1 WHERE id = 3",
            "UPDATE account SET balance = 70 WHERE id = 3")) {
      cluster.execute("depot", transaction);
    }
    applyMigration(
        "ALTER TABLE account ADD CONSTRAINT covered CHECK (balance >= 0 OR coalesce(tags, '{}') ? 'credit'); COMMENT ON CONSTRAINT covered ON account IS 'rule 7'");
    List<String> constraints = cluster.queryStrings("head", CONSTRAINTS.formatted("account"));
    cluster.healLink("depot");
    cluster.waitUntilConverged();

    assertEverywhere(cluster, "SELECT balance FROM account ORDER BY id", "-60", "260", "70");
    waitUntilConflicts("account", "1 check_violation");
    for (String office : cluster.getOfficeNames()) {
      assertRefused(cluster, office, "INSERT INTO account VALUES (4, -1)", "23514", "covered");
      assertRefused(
          cluster, office, "UPDATE account SET balance = -59 WHERE id = 1", "23514", "covered");
      assertRefused(
          cluster, office, "ALTER TABLE account DROP CONSTRAINT covered", "0A000", "schema apply");
    }
    cluster.runCommand("verify").assertSuccess();

    cluster.execute("head", "UPDATE account SET balance = 0 WHERE id = 1");
    waitUntilConflicts("account");
    waitUntilRestored("account");
    assertThat(cluster.queryStrings("head", CONSTRAINTS.formatted("account")))
        .isEqualTo(constraints);
  }

  @Test
  void laterMigrationsChangeAConstraintThatRowsViolate() throws Exception {
    migrateBesideOfflineDepot(
        List.of("INSERT INTO scan VALUES (1, NULL, 1), (2, 'b', 0), (3, 'c', 3), (11, NULL, 0)"),
        "ALTER TABLE scan ALTER code SET NOT NULL",
        "ALTER TABLE scan ADD CONSTRAINT heavy CHECK (kg > 0)");
    waitUntilConflicts("scan", "1 check_violation", "11 check_violation", "2 check_violation");
    assertRefused(cluster, "depot", "INSERT INTO scan VALUES (4, NULL, 1)", "23514", "code");
    cluster
        .applyMigration(
            "DO $$ BEGIN IF EXISTS (SELECT FROM scan WHERE code IS NULL) THEN RAISE 'incomplete backfill'; END IF; END $$; ALTER TABLE scan DROP kg")
        .assertFailure("incomplete backfill");
    cluster
        .applyMigration(
            "DO $$ BEGIN EXECUTE 'ALTER TABLE sc' || 'an ALTER code DROP NOT NULL'; END $$")
        .assertFailure("has a relaxed check");
    cluster
        .applyMigration("UPDATE scan SET kg = 1 WHERE false")
        .assertFailure("must not write rows");

    cluster
        .applyMigration(
            """
        ALTER TABLE scan RENAME kg TO weight; ALTER TABLE scan ALTER weight TYPE bigint, ADD dock int DEFAULT 7;
        CREATE TABLE scan_10 PARTITION OF scan FOR VALUES FROM (10) TO (20)""")
        .assertSuccess();
    cluster.waitUntilConverged();
    assertEverywhere(
        cluster,
        "SELECT concat_ws(' ', id, code, weight, dock) FROM scan ORDER BY id",
        "1 1 7",
        "2 b 0 7",
        "3 c 3 7",
        "11 0 7");
    waitUntilConflicts("scan", "1 check_violation", "11 check_violation", "2 check_violation");
    cluster.runCommand("verify").assertSuccess();

    applyMigration("ALTER TABLE scan ALTER code DROP NOT NULL");
    cluster.waitUntilConverged();
    cluster.execute("depot", "INSERT INTO scan VALUES (4, NULL, 1)");
    waitUntilConflicts("scan", "11 check_violation", "2 check_violation");
    applyMigration("ALTER TABLE scan DROP CONSTRAINT heavy");
    waitUntilConflicts("scan");
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT count(*) FROM scan", "5");
  }

  @Test
  void evictsTheDuplicatesOfNewUniqueConstraints() throws Exception {
    cluster.execute("head", "INSERT INTO crate VALUES (1, 'a', 1, 1), (2, 'b', 2, 1)");
    migrateBesideOfflineDepot(
        List.of(
            "INSERT INTO crate VALUES (3, 'A', 3, 1), (4, 'd', 4, 0)",
            "INSERT INTO crate VALUES (5, 'e', 2, 0)"),
        "CREATE UNIQUE INDEX ON crate (lower(code)); ALTER TABLE crate ADD UNIQUE (slot) DEFERRABLE, ADD CHECK (kg > 0)");
    waitUntilConflicts(
        "crate",
        "1 unique_violation",
        "2 unique_violation",
        "4 check_violation",
        "5 check_violation");
    assertEverywhere(cluster, "SELECT id FROM crate ORDER BY id", "3", "4", "5");
    for (String office : cluster.getOfficeNames()) {
      assertRefused(
          cluster, office, "INSERT INTO crate VALUES (6, 'D', 6, 1)", "23505", "crate_lower_idx");
      assertRefused(
          cluster, office, "INSERT INTO crate VALUES (6, 'f', 4, 1)", "23505", "crate_slot_key");
    }

    cluster.execute("depot", "UPDATE crate SET code = id, slot = id, kg = 1");
    waitUntilConflicts("crate");
    assertEverywhere(cluster, "SELECT id FROM crate ORDER BY id", "1", "2", "3", "4", "5");
    cluster.runCommand("verify").assertSuccess();
  }

  @Test
  void rewritesOnlyTheViolatingRows() throws Exception {
    cluster.execute("head", "INSERT INTO truck VALUES (1, 'a', 1, 1)");
    cluster.waitUntilConverged();
    String selectRowVersion = "SELECT xmin FROM truck WHERE id = 1";
    String rowVersion = cluster.queryString("depot", selectRowVersion);
    migrateBesideOfflineDepot(
        List.of(
            "INSERT INTO truck VALUES (2, NULL, 1, 1), (3, 'c', 0, 1), (4, 'd', 1, 9), (5, 'e', 1, 1)",
            "INSERT INTO truck VALUES (6, 'E', 1, 1)"),
        """
        ALTER TABLE truck ALTER code SET NOT NULL, ADD CHECK (kg > 0), ADD FOREIGN KEY (leader_id) REFERENCES truck;
        CREATE UNIQUE INDEX ON truck (lower(code))""");
    waitUntilConflicts(
        "truck",
        "2 check_violation",
        "3 check_violation",
        "4 foreign_key_violation",
        "5 unique_violation");
    assertThat(cluster.queryString("depot", selectRowVersion)).isEqualTo(rowVersion);
  }

  @Test
  void keepsTheOperatorsOfARelaxedCheck() throws Exception {
    migrateBesideOfflineDepot(
        List.of("INSERT INTO mail VALUES (1, 'a', 'A')"),
        "ALTER TABLE mail ADD CONSTRAINT differs CHECK (sender IS DISTINCT FROM recipient)");
    for (String office : cluster.getOfficeNames()) {
      assertRefused(cluster, office, "INSERT INTO mail VALUES (2, 'x', 'X')", "23514", "differs");
    }
    cluster.execute("head", "DELETE FROM mail");
    waitUntilRestored("mail");
    for (String office : cluster.getOfficeNames()) {
      assertRefused(cluster, office, "INSERT INTO mail VALUES (2, 'x', 'X')", "23514", "differs");
    }
  }

  @Test
  void aNewForeignKeyFindsAParentThatViolatesACheck() throws Exception {
    migrateBesideOfflineDepot(
        List.of("INSERT INTO dock VALUES (1, 0); INSERT INTO visit VALUES (1, 1)"),
        "ALTER TABLE dock ADD CHECK (width > 0)");
    applyMigration("ALTER TABLE visit ADD FOREIGN KEY (dock_id) REFERENCES dock");
    cluster.waitUntilConverged();
    waitUntilConflicts("dock", "1 check_violation");
    waitUntilConflicts("visit");
    assertEverywhere(cluster, "SELECT id FROM visit JOIN dock USING (id)", "1");
  }

  @Test
  void keepsTheOrphansOfANewForeignKey() throws Exception {
    cluster.execute(
        "head", "INSERT INTO route VALUES (1), (2); INSERT INTO stop VALUES (1, 1), (2, 2)");
    migrateBesideOfflineDepot(
        List.of("DELETE FROM route WHERE id = 1; INSERT INTO stop VALUES (3, 9)"),
        "ALTER TABLE stop ADD FOREIGN KEY (route_id) REFERENCES route");
    assertEverywhere(cluster, "SELECT id FROM stop ORDER BY id", "1", "2", "3");
    waitUntilConflicts("stop", "1 foreign_key_violation", "3 foreign_key_violation");
  }

  @Test
  void anEvictedRowReturnsAlthoughItViolatesANewerCheck() throws Exception {
    ConcurrentEdits.editConcurrently(
        cluster, "INSERT INTO label VALUES (1, 'a', 0)", "INSERT INTO label VALUES (2, 'a', 1)");
    applyMigration("ALTER TABLE label ADD CHECK (kg > 0)");
    cluster.waitUntilConverged();
    cluster.execute("head", "DELETE FROM label");
    waitUntilConflicts("label", "1 check_violation");
    assertEverywhere(cluster, "SELECT id FROM label", "1");
  }

  @Test
  void appliesTheViolatingEditOfAnOfficeThatWasRestoredToBeforeTheMigration() throws Exception {
    cluster.waitUntilConverged();
    Path backup = cluster.copyDisk("depot");
    cluster.start("depot", ProcessKind.BOTH);
    applyMigration("ALTER TABLE ledger ADD CHECK (amount > 0)");
    cluster.waitUntilConverged();
    cluster.cutLink("depot");
    cluster.restoreDisk("depot", backup);
    cluster.start("depot", ProcessKind.BOTH);
    cluster.execute("depot", "UPDATE ledger SET amount = -1; INSERT INTO ledger VALUES (2, 2)");
    cluster.healLink("depot");
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT amount FROM ledger ORDER BY id", "-1", "2");
    waitUntilConflicts("ledger", "1 check_violation");
  }

  @Test
  void aDirectConstraintDelaysChangesOnlyForThePolicysDelay() throws Exception {
    cluster.executeAsAdmin(
        "depot", "UPDATE rowship.rejection_policy SET set_aside_delay = '1 day'");
    cluster.execute("depot", "ALTER TABLE note ALTER body SET NOT NULL");
    List<String> constraints = cluster.queryStrings("depot", CONSTRAINTS.formatted("note"));
    cluster.execute("head", "INSERT INTO note VALUES (1)");
    waitUntilAsserted(() -> assertThat(cluster.runCommand("status").stdout()).contains("not-null"));
    cluster.executeAsAdmin("depot", "UPDATE rowship.rejection_policy SET set_aside_delay = '0'");
    cluster.waitUntilConverged();
    cluster.waitUntilValue(
        "depot",
        "SELECT count(*) FROM rowship.conflict WHERE table_name = 'note' AND kind = 'check_violation'",
        1);

    cluster.execute("head", "UPDATE note SET body = ''");
    waitUntilRestored("note");
    assertThat(cluster.queryStrings("depot", CONSTRAINTS.formatted("note"))).isEqualTo(constraints);
    cluster.execute("depot", "ALTER TABLE note ALTER body DROP NOT NULL");
  }

  @Test
  void movesTheTokenOfARowThatHasOutlivedACheckOfTheClock() throws Exception {
    waitUntilAsserted(
        () -> cluster.execute("head", "INSERT INTO offer VALUES (1, now() + '1 ms')"));
    cluster.waitUntilValue("depot", "SELECT count(*) FROM offer", 1);
    cluster.execute("depot", "CALL rowship.acquire_token('offer', '{\"id\": 1}', '2 min')");
    assertRefused(
        cluster, "depot", "UPDATE offer SET ends_at = now()", "23514", "offer_ends_at_check");
    cluster.execute("depot", "UPDATE offer SET ends_at = 'infinity'");
    cluster.waitUntilConverged();
    waitUntilConflicts("offer");
  }

  /** The table's removal would fail the comparisons of later tests. */
  @Test
  @Order(Integer.MAX_VALUE)
  void aRebuiltOfficeGetsAViolatingRowAndARemovedTableKeepsIt() throws Exception {
    migrateBesideOfflineDepot(
        List.of("INSERT INTO badge SELECT id, nullif(id, 1), 1 FROM generate_series(1, 60000) id"),
        "ALTER TABLE badge ALTER code SET NOT NULL, ADD CHECK (kg > 0)");
    cluster.deleteDisk("depot");
    cluster.start("depot", ProcessKind.BOTH);
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT count(*) FROM badge", "60000");
    waitUntilConflicts("badge", "1 check_violation");

    cluster.execute(
        "head",
        "SELECT rowship.resolve_conflict(conflict_id, 'winner') FROM rowship.conflict WHERE table_name = 'badge'");
    waitUntilConflicts("badge");
    cluster.runCommand("table", "remove", "badge").assertSuccess();
    cluster.waitUntilConverged();
    assertEverywhere(
        cluster,
        "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'badge'::regclass AND contype = 'c' ORDER BY 1",
        "CHECK ((kg > 0))",
        "CHECK ((num_nulls(code) = 0)) NOT VALID");
  }
}
