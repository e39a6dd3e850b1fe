package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ObjectArrays;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.CommandResult;
import org.rowship.testing.TestCluster;

/** depot-1 subscribes to 10 and depot-2 to 20. The tests use different shipment IDs. */
class SubsetIT {
  static final String OFFICES =
      """
      head: {id: 1}
      hub-1: {id: 2, parent: head}
      depot-1: {id: 3, parent: hub-1, subscription: [10, Žalec]}
      depot-2: {id: 4, parent: head, subscription: [20]}
      """;

  static final String TABLES =
      """
      customer: {}
      shipment: {scope: [from_site, to_site]}
      scan: {scope: [from_site, to_site]}
      town: {scope: ['"Name"']}
      """;

  static final String SCHEMA =
      """
      CREATE TABLE customer (id int PRIMARY KEY, code text UNIQUE, name text);
      CREATE TABLE shipment (
        id int UNIQUE, from_site int, to_site smallint, customer_code text REFERENCES customer (code) ON UPDATE CASCADE ON DELETE CASCADE,
        stage int NOT NULL DEFAULT 0, note text, PRIMARY KEY (id, from_site, to_site));
      CREATE TABLE scan (
        shipment_id int, from_site int, to_site smallint, PRIMARY KEY (to_site, shipment_id, from_site),
        FOREIGN KEY (shipment_id, from_site, to_site) REFERENCES shipment ON UPDATE CASCADE ON DELETE CASCADE);
      CREATE FUNCTION get_initial(street text) RETURNS text IMMUTABLE LANGUAGE sql RETURN left(street, 1);
      CREATE TABLE town (street text, "Name" varchar(20), initial text GENERATED ALWAYS AS (get_initial(street)) STORED,
        PRIMARY KEY (street, "Name")) PARTITION BY LIST ("Name");
      CREATE TABLE town_default PARTITION OF town DEFAULT;
      """;

  static final String SEED =
      """
      INSERT INTO customer VALUES (1, 'a', 'first'), (2, 'b', 'second');
      INSERT INTO shipment VALUES (1, 10, 20, 'a'), (2, 10, 30, 'a'), (3, 30, 20, 'a'), (4, 30, 30, 'b');
      INSERT INTO scan SELECT id, from_site, to_site FROM shipment;
      INSERT INTO town VALUES ('Žalec', 'Celje'), ('Main', 'Žalec'), ('Old', 'Žalec'), ('Old', '20');
      """;

  private static final String WITHOUT_GUARDS = "SET session_replication_role = replica; ";

  private static final String OPEN_CONFLICTS =
      "SELECT kind || ' ' || (row_key ->> 'id') FROM rowship.conflict WHERE state = 'open' ORDER BY 1";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(OFFICES, TABLES, SCHEMA).withSeed(SEED).withExpectedDamage();

  @Test
  void depotGetsExactlyItsRowsOfSmallAndLargeTransactions() throws Exception {
    cluster.execute(
        "head",
        "INSERT INTO shipment (id, from_site, to_site, note) SELECT id, 10 + id % 3 * 10, 30, repeat(md5(id::text), 4) FROM generate_series(1000, 9999) id");
    cluster.execute(
        "depot-1",
        "UPDATE shipment SET to_site = 20 WHERE id = 2; DELETE FROM town WHERE street = 'Old'");
    cluster.execute("hub-1", "UPDATE shipment SET stage = 1 WHERE id = 4");
    cluster.waitUntilConverged();

    assertThat(cluster.queryLong("depot-1", "SELECT count(*) FROM shipment WHERE id >= 1000"))
        .isEqualTo(3000);
    assertThat(cluster.queryStrings("depot-2", "SELECT shipment_id FROM scan ORDER BY 1"))
        .containsExactly("1", "2", "3");
    assertThat(cluster.queryStrings("depot-1", "SELECT street FROM town")).containsExactly("Main");
    cluster.runCommand("verify").assertSuccess();
    assertThat(cluster.runCommand("status").stdout())
        .containsPattern("depot-1 .* subscription 10,Žalec");
  }

  @Test
  void depotRefusesWritesThatInvolveRowsItDoesNotHold() throws Exception {
    for (String statement :
        List.of(
            "INSERT INTO shipment VALUES (5, 20, 30)",
            "UPDATE shipment SET from_site = 30 WHERE id = 1",
            "INSERT INTO town_default VALUES ('Žalec', 'žalec')",
            "DELETE FROM customer WHERE id = 2",
            "UPDATE customer SET id = 3 WHERE id = 2",
            "UPDATE customer SET code = 'c' WHERE id = 2")) {
      assertThatThrownBy(() -> cluster.execute("depot-1", statement), statement)
          .isInstanceOfSatisfying(
              SQLException.class,
              failure ->
                  assertThat(failure.getSQLState()).as(failure.getMessage()).isEqualTo("RS003"));
    }

    cluster.execute(
        "depot-1",
        "UPDATE customer SET name = 'renamed' WHERE id = 2; DELETE FROM customer WHERE id = 9");
    cluster.waitUntilValue("depot-2", "SELECT name FROM customer WHERE id = 2", "renamed");
  }

  @Test
  void unsafeSetUpsAreRefusedWithARemedy() throws Exception {
    cluster
        .applyMigration(
            """
            CREATE TABLE label (id int, site int NOT NULL, day date, PRIMARY KEY (id, day));
            CREATE TABLE seal (id int, from_site int, to_site smallint, PRIMARY KEY (id, from_site), FOREIGN KEY (id, from_site, to_site) REFERENCES shipment)
            """)
        .assertSuccess();

    assertThat(
            cluster
                .runCommand("table", "add", "label", "--scope", "site,day,x,id,id", "--token")
                .assertFailure("obstacles: 5")
                .stderr())
        .contains(
            "site, which is not in the primary key; add it",
            "day of type date; use",
            "x, which does not exist",
            "id twice",
            "cannot be combined with tokens");
    cluster
        .runCommand("table", "add", "seal", "--scope", "from_site")
        .assertFailure("must be paired with that of public.shipment");
    cluster
        .applyMigration("ALTER TABLE customer ADD shipment_id int REFERENCES shipment (id)")
        .assertFailure("rows of the shared table public.customer");
    cluster
        .runCommand("office", "move", "depot-2", "--parent", "depot-1")
        .assertFailure("depot-1 has a subscription");
    cluster
        .runCommand("office", "invite", "depot-1", "--subscription", "11")
        .assertFailure("which never changes");
  }

  @Test
  void tableAddWaitsForTheRowsThatADepotDoesNotHoldToBeRemoved() throws Exception {
    cluster
        .applyMigration("CREATE TABLE pallet (id int, site bigint, PRIMARY KEY (id, site))")
        .assertSuccess();
    cluster.waitUntilConverged();
    cluster.execute("depot-1", "INSERT INTO pallet VALUES (1, 10), (2, 20)");
    cluster.execute("head", "INSERT INTO pallet VALUES (3, 10), (4, 20), (5, 30)");

    cluster.runCommand("table", "add", "pallet", "--scope", "site").assertSuccess();
    cluster.waitUntilValue(
        "depot-1", "SELECT cause ~ 'the key [(]2,20[)]' FROM rowship.migration_failure", "t");
    cluster.execute("depot-1", "DELETE FROM pallet WHERE id = 2");
    cluster.applyMigration("ALTER TABLE pallet RENAME site TO depot").assertSuccess();
    cluster.waitUntilConverged();

    assertThat(cluster.queryStrings("depot-1", "SELECT id FROM pallet ORDER BY 1"))
        .containsExactly("1", "3");
    assertThat(cluster.queryStrings("depot-2", "SELECT id FROM pallet")).containsExactly("4");
    assertThatThrownBy(() -> cluster.execute("depot-2", "INSERT INTO pallet VALUES (6, 10)"))
        .hasMessageContaining("with (depot) = (10), because its subscription is 20");
    assertThat(cluster.runCommand("table", "list").assertSuccess().stdout())
        .containsPattern("public.pallet +none +depot");
  }

  @Test
  void printedScriptConvertsTablesWithoutChangingTheirStatements() throws Exception {
    cluster
        .applyMigration(
            """
            CREATE TABLE job (id bigint GENERATED BY DEFAULT AS IDENTITY PRIMARY KEY, "Site" int NOT NULL);
            CREATE TABLE task (id bigint PRIMARY KEY, job_id bigint NOT NULL REFERENCES job DEFERRABLE INITIALLY DEFERRED);
            CREATE TABLE step (id bigint PRIMARY KEY, task_id bigint NOT NULL REFERENCES task ON DELETE CASCADE);
            CREATE TABLE local_note (job_id bigint REFERENCES job)
            """)
        .assertSuccess();
    cluster.execute(
        "head",
        "INSERT INTO job VALUES (1, 10), (2, 20); INSERT INTO task VALUES (1, 1), (2, 2); INSERT INTO step VALUES (1, 1), (2, 2)");
    String[] command = {"table", "add", "step", "task", "job", "--scope", "\"Site\""};

    CommandResult dryRun = cluster.runCommand(ObjectArrays.concat(command, "--dry-run"));
    assertThat(dryRun.assertSuccess().stderr()).contains("obstacles: 3, with a fix: 3");
    cluster.applyMigration(dryRun.stdout()).assertSuccess();
    cluster.runCommand(command).assertSuccess();
    cluster.waitUntilConverged();
    cluster.execute(
        "depot-1",
        "INSERT INTO task (id, job_id) VALUES (3, 1); INSERT INTO step (id, task_id) VALUES (3, 3)");
    cluster.waitUntilConverged();
    assertThat(cluster.queryStrings("depot-1", "SELECT id FROM step ORDER BY 1"))
        .containsExactly("1", "3");

    cluster.execute(
        "head", "UPDATE job SET \"Site\" = 20 WHERE id = 1; DELETE FROM task WHERE id = 2");
    cluster.waitUntilConverged();
    assertThat(cluster.queryStrings("depot-1", "SELECT id FROM step")).isEmpty();
    assertThat(cluster.queryStrings("depot-2", "SELECT id FROM step ORDER BY 1"))
        .containsExactly("1", "3");
    assertThatThrownBy(() -> cluster.execute("head", "INSERT INTO job VALUES (1, 30)"))
        .hasMessageContaining("job_pkey");
  }

  @Test
  void concurrentReroutesAreOneOpenConflictAtTheFullOffices() throws Exception {
    cluster.execute("head", "INSERT INTO shipment VALUES (50, 30, 30)");
    cluster.waitUntilConverged();
    cluster.kill("hub-1", ProcessKind.AGENT);
    cluster.execute("hub-1", "UPDATE shipment SET to_site = 10 WHERE id = 50");
    cluster.execute("head", "UPDATE shipment SET to_site = 20 WHERE id = 50");
    cluster.start("hub-1", ProcessKind.AGENT);
    cluster.runCommand("wait").assertSuccess();

    assertThat(cluster.queryStrings("head", OPEN_CONFLICTS)).containsExactly("unique_violation 50");
    assertThat(cluster.runCommand("conflict", "list").assertSuccess().stdout())
        .doesNotContain("concurrent_edit");
    assertThat(cluster.queryString("depot-1", "SELECT to_site FROM shipment WHERE id = 50"))
        .isEqualTo("10");
    cluster.runCommand("verify").assertSuccess();

    cluster.execute(
        "head",
        "SELECT rowship.resolve_conflict(conflict_id, 'winner') FROM rowship.conflict WHERE state = 'open'");
    cluster.waitUntilConverged();
    assertThat(cluster.queryStrings("head", "SELECT to_site FROM shipment WHERE id = 50"))
        .containsExactly("20");
    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryStrings(office, OPEN_CONFLICTS)).as(office).isEmpty();
    }
  }

  @Test
  void concurrentReroutesStayOpenWhenTheirEvictionEndsWithoutAResolution() throws Exception {
    cluster.execute("head", "INSERT INTO shipment VALUES (51, 30, 30)");
    cluster.waitUntilConverged();
    cluster.kill("hub-1", ProcessKind.AGENT);
    cluster.execute("hub-1", "UPDATE shipment SET to_site = 31 WHERE id = 51");
    cluster.execute("head", "UPDATE shipment SET to_site = 32 WHERE id = 51");
    cluster.start("hub-1", ProcessKind.AGENT);
    cluster.waitUntilConverged();
    cluster.execute("head", "UPDATE shipment SET id = 52 WHERE id = 51");
    cluster.waitUntilValue("head", "SELECT count(*) FROM shipment WHERE id IN (51, 52)", 2);

    assertThat(cluster.queryStrings("head", OPEN_CONFLICTS)).containsExactly("concurrent_edit 51");
    cluster.execute(
        "head",
        "SELECT rowship.resolve_conflict(conflict_id, 'winner') FROM rowship.conflict WHERE state = 'open'");
    cluster.waitUntilConverged();
  }

  @Test
  void verifyComparesGeneratedColumnsWithADepot() throws Exception {
    String definition =
        "CREATE OR REPLACE FUNCTION get_initial(street text) RETURNS text IMMUTABLE LANGUAGE sql RETURN %s";
    cluster.executeAsAdmin("depot-2", WITHOUT_GUARDS + definition.formatted("'?'"));
    cluster.execute("head", "INSERT INTO town VALUES ('New', '20')");
    cluster.waitUntilValue("depot-2", "SELECT count(*) FROM town WHERE initial = '?'", 1);
    cluster.executeAsAdmin("depot-2", WITHOUT_GUARDS + definition.formatted("left(street, 1)"));

    CommandResult result = cluster.runCommand("verify", "--json");
    cluster.execute("head", "DELETE FROM town WHERE street = 'New'");
    cluster.waitUntilConverged();
    assertThat(result.parseJson().get("differences").findValuesAsText("street"))
        .containsExactly("New");
  }

  @Test
  void depotKeepsItsOwnSegmentsUntilTheHeadOfficeHasThem() throws Exception {
    // HeadProgress has usually not confirmed these edits when the head office stops.
    for (int id : List.of(78, 79)) {
      cluster.execute("depot-1", "INSERT INTO shipment VALUES (%d, 10, 30)".formatted(id));
      cluster.waitUntilConverged();
    }
    for (int id : List.of(80, 81)) {
      cluster.execute("head", "INSERT INTO shipment VALUES (%d, 10, 30)".formatted(id));
      cluster.waitUntilConverged();
    }
    cluster.kill("head", ProcessKind.AGENT);
    long startPosition = cluster.queryLong("depot-1", "SELECT max(position) FROM rowship.segment");
    for (int stage : List.of(1, 2)) {
      cluster.execute("depot-1", "UPDATE shipment SET stage = %d WHERE id = 80".formatted(stage));
      cluster.waitUntilValue("hub-1", "SELECT stage FROM shipment WHERE id = 80", stage);
    }
    String ownSegments =
        "SELECT position FROM rowship.segment WHERE lane = 3 AND position > %d ORDER BY 1"
            .formatted(startPosition);
    List<String> ownPositions = cluster.queryStrings("depot-1", ownSegments);
    cluster.executeAsAdmin("depot-1", "UPDATE rowship.retention SET recent_log_bytes = 0");
    cluster.waitUntilValue(
        "depot-1", "SELECT count(*) <= 1 FROM rowship.segment WHERE lane = 1", "t");

    assertThat(cluster.queryStrings("depot-1", ownSegments)).isNotEmpty().containsAll(ownPositions);
    cluster.executeAsAdmin("depot-1", "UPDATE rowship.retention SET recent_log_bytes = DEFAULT");
  }

  @Test
  void resolvedConflictIsListedOnlyAtTheHoldersOfItsKey() throws Exception {
    cluster.kill("hub-1", ProcessKind.AGENT);
    cluster.execute("hub-1", "INSERT INTO shipment VALUES (70, 10, 30)");
    cluster.execute("head", "INSERT INTO shipment VALUES (70, 30, 30)");
    cluster.start("hub-1", ProcessKind.AGENT);
    cluster.waitUntilValue("head", "SELECT count(*) FROM rowship.conflict WHERE state = 'open'", 1);

    cluster.execute(
        "head",
        "SELECT rowship.resolve_conflict(conflict_id, 'loser') FROM rowship.conflict WHERE state = 'open'");
    cluster.waitUntilConverged();

    String query =
        "SELECT row_key ->> 'from_site' FROM rowship.conflict WHERE row_key ->> 'id' = '70'";
    assertThat(cluster.queryStrings("depot-1", query)).containsExactly("10");
    assertThat(cluster.queryStrings("depot-2", query)).isEmpty();
  }

  @Test
  void verifyFindsAndRepairsAChangedAndASurplusRowOfADepot() throws Exception {
    cluster.execute("head", "INSERT INTO shipment VALUES (60, 20, 30), (61, 30, 30)");
    cluster.waitUntilConverged();
    cluster.executeAsAdmin(
        "depot-2",
        "SET session_replication_role = replica; UPDATE shipment SET stage = 9 WHERE id = 60; INSERT INTO shipment (id, from_site, to_site) VALUES (61, 30, 30)");

    CommandResult result = cluster.runCommand("verify", "--json");
    assertThat(result.parseJson().get("differences").findValuesAsText("id"))
        .containsExactlyInAnyOrder("60", "61");
    cluster
        .runCommand("verify", "--repair", "--source", "depot-2")
        .assertFailure("has a subscription");
    cluster.runCommand("verify", "--repair").assertSuccess();

    assertThat(
            cluster.queryStrings(
                "depot-2", "SELECT id || ' ' || stage FROM shipment WHERE id IN (60, 61)"))
        .containsExactly("60 0");
    cluster.execute(
        "depot-2",
        "SELECT rowship.resolve_conflict(conflict_id, 'winner') FROM rowship.conflict WHERE state = 'open'");
    cluster.waitUntilConverged();
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM shipment WHERE id IN (60, 61)"))
        .isEqualTo(2);
  }
}
