package org.rowship.replication.constraint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.cluster.ProcessKind;
import org.rowship.operations.convergence.Convergence;
import org.rowship.operations.verify.Verifier;
import org.rowship.operations.verify.VerifyReport;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

class ConstraintIT {
  private static final String SCHEMA =
      """
      CREATE TABLE account (id int PRIMARY KEY, email text UNIQUE, phone text UNIQUE, note text);
      CREATE TABLE login (id int PRIMARY KEY, name varchar(20), flags jsonb DEFAULT '{"active": 1}');
      CREATE UNIQUE INDEX ON login (lower(name)) WHERE flags ? 'active' AND name <> '?';
      CREATE TABLE slot (id int PRIMARY KEY, zone int, dock int, UNIQUE NULLS NOT DISTINCT (zone, dock));
      CREATE TABLE booking (id int PRIMARY KEY, during int4range, EXCLUDE USING gist (during WITH &&));
      CREATE TABLE stop (id int PRIMARY KEY, position int UNIQUE DEFERRABLE INITIALLY DEFERRED);
      CREATE TABLE label (id int PRIMARY KEY, code text, folded text GENERATED ALWAYS AS (upper(code)) STORED UNIQUE);
      CREATE TABLE parcel (id int, zone int, code int, PRIMARY KEY (id, zone)) PARTITION BY LIST (zone);
      CREATE TABLE parcel_1 PARTITION OF parcel (UNIQUE (code)) FOR VALUES IN (1);
      CREATE TABLE parcel_2 PARTITION OF parcel FOR VALUES IN (2);
      CREATE TABLE shipment (id int PRIMARY KEY, account_id int REFERENCES account, email text REFERENCES account (email), note text);
      CREATE TABLE cargo (id int PRIMARY KEY, zone int, code text);
      CREATE FUNCTION fold(text) RETURNS text LANGUAGE sql IMMUTABLE RETURN lower($1);
      CREATE UNIQUE INDEX ON cargo (fold(code));
      CREATE TABLE scan (id int PRIMARY KEY, account_id int REFERENCES account, position int UNIQUE DEFERRABLE, image text);
      CREATE TABLE berth (id int PRIMARY KEY, position int UNIQUE);
      CREATE TABLE plain (id int PRIMARY KEY, note text);
      CREATE TABLE rate (id bigint PRIMARY KEY, code text UNIQUE);
      CREATE TABLE tariff (id int PRIMARY KEY, code text UNIQUE, note text);
      """;
  private static final List<String> TABLES =
      List.of(
          "account",
          "login",
          "slot",
          "booking",
          "stop",
          "label",
          "parcel",
          "shipment",
          "plain",
          "berth",
          "cargo",
          "scan",
          "tariff");

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          TestCluster.CHAIN, String.join(": {}\n", TABLES) + ": {}\nrate: {token: true}", SCHEMA);

  private static void waitUntilChecked() throws Exception {
    OfficeDirectory head = OfficeDirectory.open(cluster.getOffice("head").getDirectory());
    Convergence.awaitConvergence(head, TestCluster.TIMEOUT);
    cluster.assertCopiesEqual();
  }

  /** The depot's edit is the later one, so it wins at equal version numbers. */
  private static void editConcurrently(String headScript, String depotScript) throws Exception {
    waitUntilChecked();
    cluster.cutLink("depot-1");
    cluster.execute("head", headScript);
    cluster.execute("depot-1", depotScript);
    cluster.healLink("depot-1");
    waitUntilChecked();
  }

  private static void assertEverywhere(String query, String... expected) throws SQLException {
    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryStrings(office, query))
          .as("%s: %s", office, query)
          .containsExactly(expected);
    }
  }

  /**
   * Selects "kind state losing-id winning-id" for the keys from {@code firstId} to the next ten.
   */
  private static String selectConflicts(String table, int firstId) {
    return """
        SELECT concat_ws(' ', kind, state, losing_row -> 'id', winning_row -> 'id') FROM rowship.conflict
        WHERE table_name = '%s' AND (row_key -> 'id')::int - %s BETWEEN 0 AND 9 ORDER BY 1
        """
        .formatted(table, firstId);
  }

  private static String selectIds(String table, int firstId) {
    return "SELECT id FROM %s WHERE id - %s BETWEEN 0 AND 9 ORDER BY id".formatted(table, firstId);
  }

  static Stream<Arguments> getCollisions() {
    return Stream.of(
        Arguments.of("account", "(1, 'a')", "(2, 'a')", "unique_violation"),
        Arguments.of("login", "(1, 'Ana')", "(2, 'ANA')", "unique_violation"),
        Arguments.of("slot", "(1, 5, NULL)", "(2, 5, NULL)", "unique_violation"),
        Arguments.of("booking", "(1, '[1,5)')", "(2, '[4,8)')", "exclusion_violation"),
        Arguments.of("stop", "(1, 7)", "(2, 7)", "unique_violation"),
        Arguments.of("label", "(1, 'x')", "(2, 'X')", "unique_violation"),
        Arguments.of("parcel", "(1, 1, 9)", "(2, 1, 9)", "unique_violation"));
  }

  @ParameterizedTest
  @MethodSource("getCollisions")
  void evictsTheLowerRankedRowUntilItsColliderIsDeleted(
      String table, String headRow, String depotRow, String kind) throws Exception {
    editConcurrently(
        "INSERT INTO " + table + " VALUES " + headRow,
        "INSERT INTO " + table + " VALUES " + depotRow);
    assertEverywhere(selectIds(table, 0), "2");
    assertEverywhere(selectConflicts(table, 0), kind + " open 1 2");
    cluster.execute("hub-1", "DELETE FROM " + table + " WHERE id = 2");
    waitUntilChecked();
    assertEverywhere(selectIds(table, 0), "1");
    assertEverywhere(selectConflicts(table, 0));
  }

  @Test
  void reinstatesARowWhoseColliderIsEvicted() throws Exception {
    editConcurrently(
        "INSERT INTO account VALUES (11, 'b', 'p11')",
        "INSERT INTO account VALUES (12, 'b', 'p12')");
    editConcurrently(
        "INSERT INTO account VALUES (13, 'c', 'p13'); UPDATE account SET note = 'x' WHERE id = 13; UPDATE account SET note = 'y' WHERE id = 13",
        "UPDATE account SET phone = 'p13' WHERE id = 12");
    assertEverywhere(selectIds("account", 10), "11", "13");
    assertEverywhere(selectConflicts("account", 10), "unique_violation open 12 13");
  }

  @Test
  void continuesTheVersionsOfAnEvictedKey() throws Exception {
    editConcurrently(
        "INSERT INTO account VALUES (21, 'd')", "INSERT INTO account VALUES (22, 'd')");
    cluster.execute("hub-1", "INSERT INTO account VALUES (21, 'e')");
    waitUntilChecked();
    assertEverywhere("SELECT email || _version FROM account WHERE id = 21", "e2");
    assertEverywhere(selectConflicts("account", 20), "unique_violation superseded 21 22");
  }

  @Test
  void resolvesEvictionsEitherWay() throws Exception {
    editConcurrently(
        "INSERT INTO account VALUES (31, 'f'), (33, 'g')",
        "INSERT INTO account VALUES (32, 'f'), (34, 'g')");
    String resolve =
        "SELECT rowship.resolve_conflict(conflict_id, '%s') FROM rowship.conflict WHERE table_name = 'account' AND row_key = '{\"id\": %s}'";
    cluster.execute("hub-1", resolve.formatted("loser", 31));
    cluster.execute("hub-1", resolve.formatted("winner", 33));
    cluster.execute("hub-1", "DELETE FROM account WHERE id = 34");
    waitUntilChecked();
    assertEverywhere(selectIds("account", 30), "31");
    assertEverywhere(
        selectConflicts("account", 30),
        "unique_violation resolved 31",
        "unique_violation resolved 33");
  }

  @Test
  void swapsUniqueValuesWithoutAConflict() throws Exception {
    cluster.execute(
        "head",
        "INSERT INTO account VALUES (41, 'h'), (42, 'i'); INSERT INTO stop VALUES (41, 41), (42, 42)");
    waitUntilChecked();
    cluster.execute(
        "depot-1",
        """
        BEGIN; UPDATE account SET email = 'swap' WHERE id = 41; UPDATE account SET email = 'h' WHERE id = 42;
        UPDATE account SET email = 'i' WHERE id = 41; UPDATE stop SET position = 83 - position WHERE id IN (41, 42); COMMIT
        """);
    waitUntilChecked();
    assertEverywhere(
        "SELECT email || position FROM account JOIN stop USING (id) WHERE id IN (41, 42) ORDER BY id",
        "i42",
        "h41");
    assertEverywhere(selectConflicts("account", 40));
    assertEverywhere(selectConflicts("stop", 40));
  }

  @ParameterizedTest
  @ValueSource(strings = {"stop", "scan", "berth"})
  void deferrableDuplicateWaitsForAnOpenTransaction(String table) throws Exception {
    if (table.equals("berth")) {
      String change =
          "ALTER TABLE berth DROP CONSTRAINT berth_position_key, ADD UNIQUE (position) DEFERRABLE";
      assertThatThrownBy(() -> cluster.execute("head", change))
          .hasMessageContaining("schema apply");
      cluster.applyMigration(change, "--allow-constraints").assertSuccess();
      waitUntilChecked();
    }
    try (Connection connection = cluster.connect("head")) {
      connection.setAutoCommit(false);
      Sql.execute(connection, "INSERT INTO " + table + " (id, position) VALUES (551, 550)");
      cluster.execute("depot-1", "INSERT INTO " + table + " (id, position) VALUES (552, 550)");
      Waits.waitUntilAsserted(
          () -> assertThat(cluster.runCommand("status").stdout()).contains("lock timeout"));
      connection.commit();
    }
    assertThat(cluster.queryStrings("head", selectIds(table, 550))).hasSize(1);
    waitUntilChecked();
    assertEverywhere(selectConflicts(table, 550), "unique_violation open 551 552");
    assertEverywhere(selectIds(table, 550), "552");
    cluster.execute("head", "UPDATE " + table + " SET position = 551 WHERE id = 552");
    waitUntilChecked();
    cluster.execute("head", "DELETE FROM " + table + " WHERE id IN (551, 552)");
  }

  @Test
  void reportsOrphansUntilTheyAreFixed() throws Exception {
    cluster.execute("head", "INSERT INTO account VALUES (61, 'j'), (62, 'k')");
    editConcurrently(
        "DELETE FROM account WHERE id = 61; UPDATE account SET email = 'l' WHERE id = 62",
        "INSERT INTO shipment VALUES (61, 61, NULL), (62, NULL, 'k'), (63, 62, NULL)");
    assertEverywhere(selectIds("shipment", 60), "61", "62", "63");
    assertEverywhere(
        selectConflicts("shipment", 60),
        "foreign_key_violation open 61 61",
        "foreign_key_violation open 62 62");
    cluster.execute(
        "hub-1",
        "INSERT INTO account VALUES (61); UPDATE shipment SET note = 'edited' WHERE id = 62");
    waitUntilChecked();
    assertEverywhere(
        "SELECT losing_row ->> 'note' FROM rowship.conflict WHERE table_name = 'shipment' AND row_key ->> 'id' LIKE '6_'",
        "edited");
    cluster.execute("depot-1", "UPDATE shipment SET email = 'l' WHERE id = 62");
    waitUntilChecked();
    assertEverywhere(selectConflicts("shipment", 60));
  }

  @Test
  void reportsTheOrphanOfALocalDeleteThatWasOpen() throws Exception {
    cluster.execute("head", "INSERT INTO account VALUES (71)");
    waitUntilChecked();
    try (Connection connection = cluster.connect("head")) {
      connection.setAutoCommit(false);
      Sql.execute(connection, "DELETE FROM account WHERE id = 71");
      cluster.execute("depot-1", "INSERT INTO shipment VALUES (71, 71)");
      waitUntilChecked();
      assertEverywhere(selectConflicts("shipment", 70));
      connection.commit();
    }
    waitUntilChecked();
    assertEverywhere(selectConflicts("shipment", 70), "foreign_key_violation open 71 71");
  }

  /**
   * A lock at the head office holds back the hub's channel, and the depot's channel overtakes it.
   */
  @Test
  void reportsNothingWhenAChannelOvertakesAnother() throws Exception {
    cluster.execute("head", "INSERT INTO account VALUES (81, 'm'); INSERT INTO plain VALUES (81)");
    waitUntilChecked();
    try (Connection connection = cluster.connect("head")) {
      connection.setAutoCommit(false);
      Sql.execute(connection, "SELECT FROM plain WHERE id = 81 FOR UPDATE");
      cluster.execute(
          "hub-1",
          "BEGIN; UPDATE plain SET note = 'x'; UPDATE account SET email = 'n' WHERE id = 81; INSERT INTO account VALUES (82); COMMIT");
      cluster.waitUntilValue("depot-1", "SELECT count(*) FROM account WHERE id = 82", 1);
      cluster.execute("depot-1", "INSERT INTO shipment VALUES (81, 82)");
      cluster.waitUntilValue(
          "head",
          "SELECT count(*) FROM rowship.violation WHERE cause = 'orphan' AND row_key = '{\"id\": 81}'",
          1);
      cluster.execute("depot-1", "INSERT INTO account VALUES (83, 'm')");
      Waits.waitUntilAsserted(
          () ->
              assertThat(cluster.runCommand("status", "--json").stdout())
                  .contains("collides with another"));
      assertThat(cluster.queryStrings("head", selectIds("account", 80))).containsExactly("81");
      assertEverywhere(selectConflicts("account", 80));
      assertEverywhere(selectConflicts("shipment", 80));
    }
    waitUntilChecked();
    assertEverywhere(selectIds("account", 80), "81", "82", "83");
    assertEverywhere(selectConflicts("account", 80));
    assertEverywhere(selectConflicts("shipment", 80));
  }

  @Test
  void followsRenamedAndDroppedLocalObjects() throws Exception {
    cluster.execute(
        "head",
        "CREATE TABLE zone (id int PRIMARY KEY); ALTER TABLE cargo ADD FOREIGN KEY (zone) REFERENCES zone");
    cluster.execute("depot-1", "INSERT INTO cargo VALUES (1, 1)");
    String orphanCount =
        "SELECT count(*) FROM rowship.conflict WHERE row_key = '{\"id\": 1}' AND table_name = 'cargo'";
    cluster.waitUntilValue("head", orphanCount, 1);
    cluster.execute("head", "DROP TABLE zone CASCADE; ALTER FUNCTION fold RENAME TO fold_case");
    editConcurrently(
        "INSERT INTO cargo VALUES (2, 1, 'a')", "INSERT INTO cargo VALUES (3, 1, 'A')");
    assertEverywhere("SELECT id FROM cargo WHERE code IS NOT NULL", "3");
    assertEverywhere(orphanCount, "0");
    cluster.execute("head", "ALTER FUNCTION fold_case RENAME TO fold");
  }

  @Test
  void checksALocalParentThatTheAgentCanOnlyRead() throws Exception {
    cluster.executeAsAdmin(
        "head",
        """
        CREATE TABLE readable (id int PRIMARY KEY); GRANT SELECT ON readable TO PUBLIC; CREATE TABLE hidden (id int PRIMARY KEY);
        ALTER TABLE cargo ADD FOREIGN KEY (zone) REFERENCES readable NOT VALID, ADD FOREIGN KEY (zone) REFERENCES hidden NOT VALID""");
    try {
      cluster.execute("depot-1", "INSERT INTO cargo VALUES (11, 1)");
      waitUntilChecked();
      assertThat(cluster.queryStrings("head", selectConflicts("cargo", 10)))
          .containsExactly("foreign_key_violation open 11 11");
    } finally {
      cluster.executeAsAdmin("head", "DROP TABLE readable, hidden CASCADE");
    }
  }

  /** A lock on the parent table delays the head office's check until the key has changed. */
  @Test
  void reportsAnOrphanWhoseKeyChangesBeforeItsCheck() throws Exception {
    cluster.execute("head", "INSERT INTO account VALUES (271)");
    waitUntilChecked();
    cluster.cutLink("depot-1");
    cluster.execute("head", "DELETE FROM account WHERE id = 271");
    cluster.execute("depot-1", "INSERT INTO shipment VALUES (271, 271)");
    try (Connection blocker = cluster.connect("head")) {
      blocker.setAutoCommit(false);
      Sql.execute(blocker, "LOCK TABLE account IN EXCLUSIVE MODE");
      cluster.healLink("depot-1");
      cluster.waitUntilValue("head", "SELECT count(*) FROM shipment WHERE id = 271", 1);
      cluster.execute("head", "UPDATE shipment SET id = 272 WHERE id = 271");
    }
    Waits.waitUntilAsserted(
        () ->
            assertEverywhere(
                selectConflicts("shipment", 270), "foreign_key_violation open 272 272"));
    cluster.execute("head", "DELETE FROM shipment WHERE id = 272");
    waitUntilChecked();
  }

  @Test
  void clearsAnOrphanWhoseLocalParentIsInsertedAtAnIdleOffice() throws Exception {
    cluster.execute(
        "head",
        "CREATE TABLE region (id int PRIMARY KEY); ALTER TABLE cargo ADD FOREIGN KEY (zone) REFERENCES region NOT VALID");
    try {
      cluster.execute("depot-1", "INSERT INTO cargo VALUES (21, 2)");
      String orphanCount = "SELECT count(*) FROM (" + selectConflicts("cargo", 20) + ") c";
      cluster.waitUntilValue("head", orphanCount, 1);
      waitUntilChecked();
      // The idle period keeps the pass of an earlier change from clearing the orphan.
      Thread.sleep(3000);
      cluster.execute("head", "INSERT INTO region VALUES (2)");
      cluster.waitUntilValue("head", orphanCount, 0);
    } finally {
      cluster.execute("head", "DROP TABLE region CASCADE; DELETE FROM cargo WHERE id = 21");
    }
  }

  /** The rows are larger than the agent's heap. */
  @Test
  void checksLargeRowsInBoundedMemory() throws Exception {
    cluster.execute("head", "INSERT INTO account VALUES (201)");
    editConcurrently(
        "DELETE FROM account WHERE id = 201",
        "INSERT INTO scan SELECT i, 201, i, repeat('x', 1000000) FROM generate_series(1, 400) i");
    String orphanCount = "SELECT count(*) FROM rowship.conflict WHERE table_name = 'scan'";
    assertEverywhere(orphanCount, "400");
    cluster.execute("head", "DELETE FROM scan");
    waitUntilChecked();
    assertEverywhere(orphanCount, "0");
  }

  @Test
  void keepsAnEvictedRowThroughAMigration() throws Exception {
    editConcurrently(
        "INSERT INTO tariff VALUES (1, 'a', 'first')",
        "INSERT INTO tariff VALUES (2, 'a', 'second')");
    Path script =
        Files.writeString(
            cluster.getDirectory().resolve("tariff.sql"),
            "ALTER TABLE tariff RENAME note TO annotation; ALTER TABLE tariff ADD amount int DEFAULT 5");
    cluster.runCommand("schema", "apply", script.toString()).assertSuccess();
    waitUntilChecked();
    cluster.execute("hub-1", "DELETE FROM tariff WHERE id = 2");
    waitUntilChecked();
    assertEverywhere(
        "SELECT concat_ws(' ', id, code, annotation, amount) FROM tariff", "1 a first 5");
  }

  @Test
  void keepsAnEvictedRowWhenItsTokenMoves() throws Exception {
    for (String office : List.of("head", "depot-1")) {
      String insert = "INSERT INTO rate VALUES (rowship.next_key(), '" + office + "')";
      Waits.waitUntilAsserted(() -> cluster.execute(office, insert));
    }
    editConcurrently(
        "UPDATE rate SET code = 'a' WHERE code = 'head'",
        "UPDATE rate SET code = 'a' WHERE code = 'depot-1'");
    String key =
        cluster.queryString(
            "hub-1", "SELECT row_key FROM rowship.conflict WHERE table_name = 'rate'");
    String winningKey =
        cluster.queryString("hub-1", "SELECT jsonb_build_object('id', id) FROM rate");
    cluster.execute("hub-1", "CALL rowship.acquire_token('rate', '" + key + "', '2 minutes')");
    waitUntilChecked();
    assertEverywhere("SELECT jsonb_build_object('id', id) FROM rate", winningKey);
    assertEverywhere(
        "SELECT row_key FROM rowship.conflict WHERE table_name = 'rate' AND state = 'open'", key);
    assertEverywhere(
        "SELECT count(*) FROM rowship.conflict WHERE table_name = 'rate' AND state = 'open'", "1");
  }

  @Test
  void givesARebuiltOfficeTheEvictedRowsAndOrphans() throws Exception {
    editConcurrently(
        "INSERT INTO account VALUES (91, 'o'); INSERT INTO shipment VALUES (91, 91)",
        "INSERT INTO account VALUES (92, 'o')");
    cluster.deleteDisk("depot-1");
    cluster.start("depot-1", ProcessKind.BOTH);
    waitUntilChecked();
    assertEverywhere(selectConflicts("account", 90), "unique_violation open 91 92");
    assertEverywhere(selectConflicts("shipment", 90), "foreign_key_violation open 91 91");
    VerifyReport report =
        Verifier.verifyCopies(
            OfficeDirectory.open(cluster.getOffice("head").getDirectory()), TestCluster.TIMEOUT);
    assertThat(report.identical()).as(report.formatText()).isTrue();
  }
}
