package org.rowship.coordination.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.postgresql.PGConnection;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** Each test has its own table. The last ones restore, rebuild and retire the depot. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class TableWritersIT {
  private static final int LAST = Integer.MAX_VALUE;

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN,
              """
              zone: {}
              rate: {writers: [head]}
              price: {}
              quota: {token: true, writers: [head, depot-1]}
              guarded: {writers: [head]}
              stock: {writers: [hub-1, depot-1]}
              notice: {}
              """,
              """
              CREATE TABLE zone (id int PRIMARY KEY, note text);
              CREATE TABLE rate (id int PRIMARY KEY, zone_id int REFERENCES zone ON DELETE CASCADE) PARTITION BY RANGE (id);
              CREATE TABLE rate_low PARTITION OF rate FOR VALUES FROM (0) TO (100);
              CREATE FUNCTION add_rate() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO rate VALUES (NEW.id); RETURN NULL; END';
              CREATE TRIGGER add_rate AFTER INSERT ON zone FOR EACH ROW WHEN (NEW.note = 'rated') EXECUTE FUNCTION add_rate();
              CREATE TABLE price (id int PRIMARY KEY, amount int);
              CREATE TABLE quota (LIKE price INCLUDING ALL);
              CREATE TABLE guarded (LIKE price INCLUDING ALL);
              CREATE TABLE stock (LIKE price INCLUDING ALL);
              CREATE TABLE notice (LIKE price INCLUDING ALL);
              CREATE TABLE tariff (LIKE price INCLUDING ALL);
              CREATE FUNCTION rowship_merge(winner stock, loser stock) RETURNS TABLE (amount int) STABLE LANGUAGE sql AS 'SELECT winner.amount + loser.amount';
              """)
          .withSeed(
              """
              INSERT INTO zone VALUES (1), (2);
              INSERT INTO rate VALUES (1, 1);
              INSERT INTO price SELECT generate_series(1, 3), 0;
              INSERT INTO guarded SELECT generate_series(1, 3), 0;
              INSERT INTO quota VALUES (1, 0);
              INSERT INTO stock VALUES (1, 0);
              """);

  @BeforeAll
  static void waitUntilReleasesAreKnown() {
    cluster.waitUntilValue("head", "SELECT rowship.get_outdated_offices()", "{}");
  }

  @Test
  void refusesEachKindOfWriteAtOtherOffices() throws Exception {
    cluster
        .applyMigration("CREATE TABLE rate_high PARTITION OF rate FOR VALUES FROM (100) TO (200)")
        .assertSuccess();
    cluster.execute("head", "INSERT INTO rate VALUES (100, 1)");
    cluster.waitUntilConverged();
    for (String statement :
        List.of(
            "INSERT INTO rate VALUES (2)",
            "INSERT INTO rate_high VALUES (101)",
            "INSERT INTO rate VALUES (1) ON CONFLICT (id) DO UPDATE SET zone_id = 2",
            "UPDATE rate SET zone_id = 2",
            "DELETE FROM rate_low",
            "MERGE INTO rate USING (VALUES (1)) v (id) ON rate.id = v.id WHEN MATCHED THEN DELETE",
            "DELETE FROM zone WHERE id = 1",
            "INSERT INTO zone VALUES (3, 'rated')")) {
      assertRefused(
          "depot-1", statement, "public.rate is read-only at this office; its writers are: head");
    }
    try (Connection connection = cluster.connect("hub-1")) {
      assertRefused(
          () ->
              connection
                  .unwrap(PGConnection.class)
                  .getCopyAPI()
                  .copyIn("COPY rate (id) FROM STDIN", new StringReader("5\n")),
          "its writers are: head");
    }
    assertThatThrownBy(
            () -> cluster.execute("depot-1", "DROP TRIGGER \"!rowship_writers\" ON rate"))
        .hasMessageContaining("replication triggers");
    cluster.execute("depot-1", "DELETE FROM zone WHERE id = 2");
    cluster.execute("head", "DELETE FROM zone WHERE id = 1");
    cluster.waitUntilConverged();
    assertThat(cluster.queryLong("depot-1", "SELECT count(*) FROM rate")).isZero();
  }

  @Test
  void keepsEditsThatPrecedeTheNewListAtTheirOffice() throws Exception {
    cluster.cutLink("depot-1");
    setWriters("price", "--writers=head");
    cluster.execute(
        "head",
        "UPDATE price SET amount = 1 WHERE id = 3; UPDATE price SET amount = 2 WHERE id = 3");
    cluster.execute(
        "depot-1",
        "UPDATE price SET amount = 7; DELETE FROM price WHERE id = 2; INSERT INTO price VALUES (4, 7)");
    try (Connection earlier = cluster.connect("depot-1")) {
      Sql.execute(earlier, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      cluster.healLink("depot-1");
      cluster.waitUntilConverged();
      assertRefused(() -> Sql.execute(earlier, "INSERT INTO price VALUES (5)"), "are: head");
    }
    assertThat(listRows("head", "price")).containsExactly("1=7", "3=2", "4=7");
    String conflicts = "FROM rowship.conflict WHERE table_name::regclass = 'price'::regclass";
    assertThat(cluster.queryStrings("depot-1", "SELECT row_key ->> 'id' " + conflicts))
        .containsExactly("3");
    String resolution = "SELECT rowship.resolve_conflict(conflict_id, 'loser') " + conflicts;
    assertRefused("depot-1", resolution, "are: head");
    cluster.execute("head", resolution);
    setWriters("price", "--all-offices");
    cluster.waitUntilConverged();
    cluster.execute("depot-1", "DELETE FROM price WHERE id = 1");
    cluster.waitUntilConverged();
    assertThat(listRows("hub-1", "price")).containsExactly("3=7", "4=7");
  }

  @Test
  void receiversSetAsideEditsThatBypassTheTrigger() throws Exception {
    cluster.executeAsAdmin(
        "depot-1",
        "SET session_replication_role = replica; ALTER TABLE guarded DISABLE TRIGGER \"!rowship_writers\"");
    cluster.executeAsAdmin(
        "hub-1", "UPDATE rowship.rejection_policy SET set_aside_delay = '1 day'");
    cluster.executeAsAdmin("head", "UPDATE rowship.rejection_policy SET set_aside_delay = '1 day'");
    cluster.execute(
        "depot-1",
        """
        UPDATE guarded SET amount = 8 WHERE id = 1; UPDATE guarded SET amount = 9 WHERE id = 1;
        DELETE FROM guarded WHERE id = 2; INSERT INTO guarded VALUES (4, 9); INSERT INTO zone VALUES (10)
        """);
    cluster.waitUntilValue(
        "head",
        "SELECT count(*) > 0 FROM rowship.status_problem p WHERE p::text LIKE '%office 3 has written public.guarded, whose writers are: head%'",
        "t");
    assertThat(listRows("hub-1", "guarded")).containsExactly("1=0", "2=0", "3=0");
    cluster.executeAsAdmin("head", "UPDATE rowship.rejection_policy SET set_aside_delay = '0'");
    cluster.waitUntilConverged();
    assertThat(listRows("depot-1", "guarded")).containsExactly("1=0", "2=0", "3=0");
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM zone WHERE id = 10")).isOne();
    cluster.waitUntilValue(
        "hub-1",
        "SELECT string_agg(concat(row_key ->> 'id', '=', losing_row ->> 'amount'), ' ' ORDER BY row_key) FROM rowship.conflict WHERE table_name::regclass = 'guarded'::regclass AND state = 'open'",
        "1=9 2= 4=9");
    cluster.executeAsAdmin(
        "depot-1",
        "SET session_replication_role = replica; ALTER TABLE guarded ENABLE TRIGGER \"!rowship_writers\"");
  }

  @Test
  void tokensPassThroughOtherOfficesAndLeaveAFormerWriter() throws Exception {
    String acquisition = "CALL rowship.acquire_token('quota', '{\"id\": 1}', '2 min')";
    assertRefused("hub-1", acquisition, "are: head, depot-1");
    assertRefused(
        "hub-1", "CALL rowship.acquire_table_tokens('quota', NULL, '2 min')", "are: head");
    cluster.execute("depot-1", acquisition);
    cluster.execute("depot-1", "UPDATE quota SET amount = amount + 1");
    setWriters("quota", "--writers=head");
    cluster.waitUntilConverged();
    assertRefused("depot-1", "UPDATE quota SET amount = 5", "are: head");
    cluster.execute("head", acquisition);
    cluster.execute("head", "UPDATE quota SET amount = amount + 1");
    cluster.waitUntilConverged();
    assertThat(listRows("depot-1", "quota")).containsExactly("1=2");
  }

  @Test
  void headOfficeMergesOnlyAsAWriter() throws Exception {
    cluster.cutLink("depot-1");
    cluster.execute("hub-1", "UPDATE stock SET amount = 1");
    cluster.execute("depot-1", "UPDATE stock SET amount = 2");
    cluster.healLink("depot-1");
    cluster.waitUntilValue(
        "head",
        "SELECT max(merge_error) FROM rowship.conflict WHERE state = 'open' AND table_name::regclass = 'stock'::regclass",
        "the table public.stock is read-only at this office; its writers are: hub-1, depot-1");
  }

  @Test
  void addsTableWhoseRowsAtOtherOfficesRankLower() throws Exception {
    cluster.execute("head", "INSERT INTO tariff VALUES (1, 1), (2, 1)");
    cluster.execute("depot-1", "INSERT INTO tariff VALUES (1, 1), (2, 9), (3, 9)");
    cluster
        .runCommand("table", "add", "tariff", "--writers=haed")
        .assertFailure("the writer 'haed' is no office");
    cluster.runCommand("table", "add", "tariff", "--writers=head").assertSuccess();
    for (String office : cluster.getOfficeNames()) {
      cluster.waitUntilValue(
          office,
          "SELECT string_agg(id || '=' || amount, ' ' ORDER BY id) FROM tariff",
          "1=1 2=1 3=9");
    }
    cluster.waitUntilValue(
        "head",
        "SELECT string_agg(losing_row::text, ' ') FROM rowship.conflict WHERE state = 'open' AND table_name::regclass = 'tariff'::regclass",
        "{\"id\": 2, \"amount\": 9}");
    assertRefused("depot-1", "DELETE FROM tariff", "are: head");
    assertThat(cluster.runCommand("table", "list").assertSuccess().stdout())
        .containsPattern("public.tariff +none +head\n")
        .containsPattern("public.zone +none +all\n");
  }

  @Test
  @Order(LAST - 1)
  void restoredOfficeKeepsItsEditsAndRebuiltOfficeHasTheList() throws Exception {
    cluster.waitUntilConverged();
    Path backup = cluster.copyDisk("depot-1");
    setWriters("notice", "--writers=head");
    cluster.start("depot-1", ProcessKind.BOTH);
    cluster.waitUntilConverged();
    cluster.cutLink("depot-1");
    cluster.restoreDisk("depot-1", backup);
    cluster.start("depot-1", ProcessKind.BOTH);
    cluster.execute("depot-1", "INSERT INTO notice VALUES (1, 1)");
    cluster.healLink("depot-1");
    cluster.waitUntilConverged();
    assertThat(listRows("head", "notice")).containsExactly("1=1");
    cluster.deleteDisk("depot-1");
    cluster.start("depot-1", ProcessKind.BOTH);
    cluster.waitUntilConverged();
    assertRefused("depot-1", "DELETE FROM notice", "are: head");
    assertRefused("depot-1", "INSERT INTO rate VALUES (7)", "are: head");
    cluster.execute("depot-1", "INSERT INTO price VALUES (20, 0)");
    cluster.waitUntilConverged();
  }

  @Test
  @Order(LAST)
  void reportsTableWhoseWritersAreRetired() throws Exception {
    setWriters("notice", "--writers=depot-1");
    cluster.waitUntilConverged();
    cluster.runCommand("office", "retire", "depot-1").assertSuccess();
    assertThat(cluster.runCommand("doctor").stdout())
        .containsPattern("tables whose writers are all retired.*public.notice");
    cluster
        .runCommand("table", "set-writers", "notice", "--writers=depot-1")
        .assertFailure("the writer 'depot-1' is retired");
  }

  private static void setWriters(String table, String option) throws IOException {
    cluster.runCommand("table", "set-writers", table, option).assertSuccess();
  }

  private static List<String> listRows(String office, String table) throws SQLException {
    return cluster.queryStrings(
        office, "SELECT id || '=' || amount FROM " + table + " ORDER BY id");
  }

  private static void assertRefused(String office, String statement, String expectedMessage) {
    assertRefused(() -> cluster.execute(office, statement), expectedMessage);
  }

  private static void assertRefused(ThrowingCallable write, String expectedMessage) {
    assertThatThrownBy(write)
        .hasMessageContaining(expectedMessage)
        .isInstanceOfSatisfying(
            SQLException.class, failure -> assertThat(failure.getSQLState()).isEqualTo("RS004"));
  }
}
