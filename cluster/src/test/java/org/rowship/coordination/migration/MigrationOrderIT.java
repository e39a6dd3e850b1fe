package org.rowship.coordination.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.cluster.ProcessKind;
import org.rowship.operations.convergence.Convergence;
import org.rowship.platform.admin.AdminClient;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** Migrations whose outcome depends on the changes before and after them. */
final class MigrationOrderIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN,
              "backfill_a: {}\nbackfill_b: {}\ngate: {}\nweight: {}\nnode: {}\nprice: {}\nclaim: {}",
              """
              CREATE TABLE backfill_a (id int PRIMARY KEY);
              CREATE TABLE backfill_b (id int PRIMARY KEY);
              CREATE TABLE gate (id int PRIMARY KEY);
              CREATE TABLE added (id int PRIMARY KEY);
              CREATE DOMAIN required_text AS text NOT NULL;
              CREATE TABLE claim (id int PRIMARY KEY, note required_text);
              CREATE TABLE weight (id int PRIMARY KEY, kg int);
              CREATE TABLE node (id int PRIMARY KEY, parent_id int);
              CREATE TABLE price (id int PRIMARY KEY, a numeric(30,9), b numeric(9,-3), c bigint);
              """)
          .withSeed(
              """
              INSERT INTO backfill_a SELECT generate_series(1, 5);
              INSERT INTO backfill_b TABLE backfill_a;
              INSERT INTO gate VALUES (1);
              INSERT INTO claim VALUES (1, 'seed'), (2, 'seed');
              INSERT INTO node VALUES (1);
              """);

  /** The depot's backlog is in small segments, which its parent would concatenate. */
  @ParameterizedTest
  @CsvSource({"head, backfill_a", "hub-1, backfill_b"})
  void appliesABackfillBeforeTheConstraintThatNeedsIt(String writer, String table)
      throws Exception {
    cluster.kill("depot-1", ProcessKind.AGENT);
    cluster.applyMigration("ALTER TABLE " + table + " ADD zone text").assertSuccess();
    for (int id = 1; id <= 5; id++) {
      String update = "UPDATE %s SET zone = 'north' WHERE id = %d".formatted(table, id);
      Waits.waitUntilAsserted(() -> cluster.execute(writer, update));
      for (String office : List.of("head", "hub-1")) {
        cluster.waitUntilValue(office, "SELECT count(zone) FROM " + table, id);
      }
    }
    cluster
        .applyMigration(
            "ALTER TABLE " + table + " ALTER zone SET NOT NULL, ADD dock int",
            "--allow-constraints")
        .assertSuccess();
    Waits.waitUntilAsserted(() -> cluster.execute(writer, "UPDATE " + table + " SET dock = 1"));
    cluster.start("depot-1", ProcessKind.AGENT);
    waitUntilEqual(table);
  }

  /** The depot's own rows allow the constraint, but a change that it has not applied does not. */
  @Test
  void delaysAConstraintUntilTheEarlierChangesAreApplied() throws Exception {
    try (var blocker = cluster.connect("depot-1")) {
      blocker.setAutoCommit(false);
      Sql.execute(blocker, "SELECT FROM gate FOR UPDATE");
      cluster.execute("head", "SET rowship.force_edit = on; UPDATE gate SET id = id");
      // A transaction of this size is not applied together with the next one.
      cluster.execute("head", "INSERT INTO weight SELECT i, -1 FROM generate_series(2, 50000) i");
      cluster.execute("head", "UPDATE weight SET kg = 1");
      cluster
          .applyMigration("ALTER TABLE weight ADD CHECK (kg > 0)", "--allow-constraints")
          .assertSuccess();
      String query = "SELECT max(version) FROM rowship.migration";
      cluster.waitUntilValue("depot-1", query, cluster.queryLong("head", query));
      assertThat(cluster.runCommand("schema", "list", "--office", "depot-1").stdout())
          .contains("pending");
    }
    waitUntilEqual("weight");
  }

  /** Without the depot's lock, the migration would run before the child could overtake it. */
  @Test
  void keepsLaterChangesOfOtherOfficesBehindAForeignKey() throws Exception {
    try (var blocker = cluster.connect("depot-1")) {
      blocker.setAutoCommit(false);
      Sql.execute(blocker, "LOCK TABLE node IN ROW EXCLUSIVE MODE");
      cluster
          .applyMigration("ALTER TABLE node ADD FOREIGN KEY (parent_id) REFERENCES node")
          .assertSuccess();
      cluster.execute("head", "INSERT INTO node VALUES (2)");
      cluster.waitUntilValue("hub-1", "SELECT count(*) FROM node", 2);
      cluster.execute("hub-1", "INSERT INTO node VALUES (3, 2)");
      cluster.runCommand("wait", "--timeout", "2s").assertFailure("not converged");
    }
    waitUntilEqual("node");
  }

  /** The depot's lock delays the migration, which captures its rows, until it has been probed. */
  @Test
  void waitsForRowsThatATableAddCapturesAfterTheCall() throws Exception {
    cluster.execute("depot-1", "INSERT INTO added SELECT generate_series(1, 50000)");
    AdminClient head =
        new AdminClient(OfficeDirectory.open(cluster.getOffice("head").getDirectory()));
    FutureTask<Convergence.Result> wait =
        new FutureTask<>(() -> Convergence.tryAwaitConvergence(head, TestCluster.TIMEOUT));
    try (var blocker = cluster.connect("depot-1")) {
      blocker.setAutoCommit(false);
      Sql.execute(blocker, "LOCK TABLE added IN ACCESS SHARE MODE");
      cluster.runCommand("table", "add", "added").assertSuccess();
      new Thread(wait).start();
      cluster.runCommand("wait", "--timeout", "2s").assertFailure("not converged");
    }
    assertThat(wait.get().converged()).isTrue();
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM added")).isEqualTo(50000);
  }

  @Test
  void givesEarlierLosersTheValueOfAnAddedColumn() throws Exception {
    cluster.cutLink("depot-1");
    cluster.execute(
        "depot-1", "UPDATE claim SET note = 'loser' WHERE id = 1; DELETE FROM claim WHERE id = 2");
    cluster.execute(
        "head",
        "UPDATE claim SET note = 'first'; UPDATE claim SET note = 'winner'; DELETE FROM claim WHERE id = 1");
    cluster.healLink("depot-1");
    waitUntilEqual("claim");
    cluster
        .applyMigration(
            "CREATE TYPE grade AS ENUM ('low'); ALTER TABLE claim ADD grade grade NOT NULL DEFAULT 'low'; ALTER TABLE claim ALTER grade DROP DEFAULT")
        .assertSuccess();
    cluster.execute(
        "head",
        "SELECT rowship.resolve_conflict(conflict_id, 'loser') FROM rowship.conflict WHERE table_name = 'claim'");
    waitUntilEqual("claim");
    assertThat(cluster.queryStrings("depot-1", "SELECT (id, note, grade)::text FROM claim"))
        .containsExactly("(1,loser,low)");
  }

  /** The hub receives the migration's segment, but no offer from the head office succeeds. */
  @Test
  void recoversAMigrationFromTheChannel() throws Exception {
    cluster.runCommand("wait").assertSuccess();
    cluster.executeAsAdmin(
        "hub-1", "ALTER TABLE rowship.migration ADD CONSTRAINT refusal CHECK (false) NOT VALID");
    String loggedRows =
        "SELECT coalesce(max(row_total), 0) FROM rowship.segment WHERE lane = "
            + cluster.getOffice("head").getId();
    try (var admin = cluster.connectAsAdmin("hub-1")) {
      long earlierCount = Sql.queryLong(admin, loggedRows);
      cluster.applyMigration("ALTER TABLE gate ADD recovered text DEFAULT 'é'").assertSuccess();
      Waits.waitUntilAsserted(
          () -> assertThat(Sql.queryLong(admin, loggedRows)).isGreaterThan(earlierCount));
    }
    cluster.kill("head", ProcessKind.AGENT);
    cluster.kill("hub-1", ProcessKind.AGENT);
    cluster.executeAsAdmin("hub-1", "ALTER TABLE rowship.migration DROP CONSTRAINT refusal");
    cluster.start("hub-1", ProcessKind.AGENT);
    for (String office : List.of("hub-1", "depot-1")) {
      Waits.waitUntilAsserted(
          () ->
              assertThat(cluster.queryString(office, "SELECT min(recovered) FROM gate"))
                  .isEqualTo("é"));
    }
    cluster.start("head", ProcessKind.AGENT);
    waitUntilEqual("gate");
    try (var admin = cluster.connectAsAdmin("hub-1")) {
      assertThat(Sql.queryInt(admin, "SELECT count(*) FROM rowship.discarded_value")).isZero();
    }
  }

  @Test
  void refusesAConstraintThatExistingRowsMayViolate() throws Exception {
    cluster
        .applyMigration(
            "ALTER TABLE gate ADD CHECK (id < 0) NOT VALID", "--allow-constraints", "--dry-run")
        .assertFailure("VALIDATE CONSTRAINT");
  }

  @Test
  void convertsNumericValuesAsPostgresDoes() throws Exception {
    cluster.cutLink("depot-1");
    cluster.execute(
        "depot-1",
        """
        SELECT setseed(0);
        INSERT INTO price SELECT i, n * 10::numeric ^ (i % 27 - 12), n * 1000, n * 10::numeric ^ (i % 14)
        FROM (SELECT i, round((random() - 0.5) * 10 ^ (i % 5))::numeric AS n FROM generate_series(1, 3000) i) s;
        INSERT INTO price VALUES (0, 'NaN', 'NaN', -9223372036854775808)""");
    cluster
        .applyMigration(
            "ALTER TABLE price ALTER a TYPE numeric(40,14), ALTER b TYPE numeric(20,1), ALTER c TYPE numeric(30,3)")
        .assertSuccess();
    cluster.healLink("depot-1");
    waitUntilEqual("price");
  }

  private static void waitUntilEqual(String table) throws IOException {
    cluster.runCommand("wait").assertSuccess();
    cluster.assertCopiesEqual(cluster.getOfficeNames(), List.of(table));
  }
}
