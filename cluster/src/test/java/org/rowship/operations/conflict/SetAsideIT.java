package org.rowship.operations.conflict;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.operations.conflict.ConcurrentEdits.assertEverywhere;
import static org.rowship.testing.Waits.waitUntilAsserted;

import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** One command moves the rows that block replication to the conflict log. */
class SetAsideIT {
  /** Only the depot accepts a negative amount. */
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN,
              "item: {}\nparcel: {}\npallet: {}\nletter: {}\naccount: {}",
              """
      CREATE FUNCTION is_accepted(amount int) RETURNS boolean IMMUTABLE LANGUAGE plpgsql
        AS 'BEGIN IF amount < 0 THEN RETURN rowship.get_office_id() = 3; END IF; RETURN true; END';
      CREATE DOMAIN amount AS int CHECK (public.is_accepted(VALUE));
      CREATE TABLE item (id int PRIMARY KEY, amount amount);
      CREATE TABLE parcel (id int PRIMARY KEY, weight int);
      CREATE TABLE letter (id int PRIMARY KEY, body text); CREATE TABLE account (id int PRIMARY KEY, balance amount);
      CREATE FUNCTION rowship_merge(winner account, loser account) RETURNS TABLE (balance amount) LANGUAGE sql STABLE
        AS 'SELECT greatest(winner.balance, loser.balance)';
      CREATE TABLE pallet (id int PRIMARY KEY, box_count int, note text)
      """)
          .withSeed("INSERT INTO item VALUES (1, 1); INSERT INTO parcel VALUES (1, 1)");

  private static void waitUntilBlocked(String cause) {
    waitUntilAsserted(() -> assertThat(cluster.runCommand("status").stdout()).contains(cause));
  }

  @Test
  void setsAsideTheRowsThatOtherOfficesReject() throws Exception {
    cluster.execute(
        "depot-1", "UPDATE item SET amount = -1; INSERT INTO item VALUES (2, -2), (3, 3)");
    cluster.execute("depot-1", "INSERT INTO item VALUES (4, 4)");
    cluster.execute("depot-1", "UPDATE item SET amount = -4 WHERE id = 4");
    waitUntilBlocked("amount_check");
    assertThat(cluster.runCommand("conflict", "set-aside", "--dry-run").assertSuccess().stdout())
        .contains("{\"id\": 2}", "amount_check")
        .doesNotContain("{\"id\": 3}");
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM item")).isEqualTo(1);
    cluster.runCommand("conflict", "set-aside").assertSuccess();
    cluster.waitUntilConverged();
    assertEverywhere(
        cluster, "SELECT id || '=' || amount FROM item ORDER BY id", "1=1", "3=3", "4=4");
    assertEverywhere(
        cluster,
        "SELECT losing_row ->> 'amount' FROM rowship.conflict WHERE table_name = 'item' AND losing_row -> 'amount' < '0' AND state = 'open' ORDER BY row_key",
        "-1",
        "-2",
        "-4");
    cluster.runCommand("verify").assertSuccess();
  }

  @Test
  void needsNoCommandForRowsThatTheirOriginCorrects() throws Exception {
    cluster.execute("depot-1", "INSERT INTO item VALUES (101, -1), (102, -1)");
    waitUntilBlocked("amount_check");
    cluster.execute("depot-1", "INSERT INTO item SELECT generate_series(1001, 4000), 1");
    cluster.execute("depot-1", "UPDATE item SET amount = 7 WHERE id = 101");
    cluster.execute("depot-1", "DELETE FROM item WHERE id = 102");
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT sum(amount) FROM item WHERE id > 100", "3007");
    assertEverywhere(
        cluster, "SELECT count(*) FROM rowship.conflict WHERE row_key -> 'id' > '100'", "0");
    cluster.execute("depot-1", "DELETE FROM item WHERE id > 100");
    cluster.waitUntilConverged();
  }

  @Test
  void repeatsTheSearchForViolatingRowsAfterALockTimeout() throws Exception {
    cluster.applyMigration("CREATE TABLE crate (id int PRIMARY KEY)").assertSuccess();
    cluster.runCommand("table", "add", "crate", "--assume-current").assertSuccess();
    cluster.waitUntilConverged();
    cluster.cutLink("depot-1");
    cluster.execute("depot-1", "INSERT INTO crate VALUES (0), (1)");
    cluster
        .applyMigration(
            "CREATE INDEX ON crate ((1 / id))", "--allow-constraints", "--assume-current")
        .assertSuccess();
    cluster.healLink("depot-1");
    waitUntilBlocked("fails and will be retried");
    try (Connection reader = cluster.connect("depot-1")) {
      Sql.execute(
          reader, "SET idle_in_transaction_session_timeout = '8s'; BEGIN; SELECT FROM crate");
      cluster.runCommand("conflict", "set-aside", "--office", "depot-1").assertSuccess();
    }
    cluster.runCommand("conflict", "set-aside").assertSuccess();
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT id FROM crate", "1");
  }

  @Test
  void keepsTheEarlierVersionOfARowThatANewIndexCannotHold() throws Exception {
    cluster.execute("head", "INSERT INTO letter VALUES (1, 'a')");
    cluster.waitUntilConverged();
    cluster.cutLink("depot-1");
    cluster.execute(
        "depot-1",
        "UPDATE letter SET body = (SELECT string_agg(md5(n::text), '') FROM generate_series(1, 400) n)");
    cluster.applyMigration("CREATE INDEX ON letter (body)", "--assume-current").assertSuccess();
    cluster.healLink("depot-1");
    waitUntilBlocked("fails and will be retried");
    cluster.runCommand("conflict", "set-aside", "--office", "depot-1").assertSuccess();
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT body FROM letter", "a");
  }

  @Test
  void refusesToDeleteARowThatTheHeadOfficeHasAccepted() throws Exception {
    cluster.waitUntilConverged();
    cluster.cutLink("depot-1");
    cluster.execute("depot-1", "UPDATE parcel SET weight = 0");
    cluster
        .applyMigration("CREATE INDEX inverse ON parcel ((1 / weight))", "--assume-current")
        .assertSuccess();
    cluster.applyMigration("DROP INDEX inverse", "--assume-current").assertSuccess();
    cluster.waitUntilValue(
        "hub-1", "SELECT count(*) FROM rowship.migration WHERE applied_at IS NULL", 0);
    cluster.healLink("depot-1");
    waitUntilBlocked("fails and will be retried");
    cluster.waitUntilValue("head", "SELECT weight FROM parcel", 0);
    cluster
        .runCommand("conflict", "set-aside", "--office", "depot-1")
        .assertFailure("the head office has not rejected it");
    cluster.execute("depot-1", "UPDATE parcel SET weight = 2");
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT weight FROM parcel", "2");
  }

  /**
   * One transaction is in one segment, like the transactions of a backlog that the shipper joins.
   */
  @Test
  void keepsTheValidEditsBeforeAndAfterARejectedOne() throws Exception {
    cluster.execute("head", "INSERT INTO account VALUES (1, 100), (2, 100)");
    cluster.waitUntilConverged();
    cluster.execute(
        "depot-1",
        """
        UPDATE account SET balance = 60 WHERE id = 1; UPDATE account SET balance = 50 WHERE id = 1; UPDATE account SET balance = -1;
        UPDATE account SET balance = 70 WHERE id = 2""");
    waitUntilBlocked("amount_check");
    cluster.runCommand("conflict", "set-aside").assertSuccess();
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT balance FROM account ORDER BY id", "50", "70");
    assertEverywhere(
        cluster,
        "SELECT concat(row_key -> 'id', ' ', losing_row -> 'balance') FROM rowship.conflict WHERE table_name = 'account' AND state = 'open'",
        "1 -1");
  }

  @Test
  void setsAsideTheRowsOnWhichAMigrationFailsWithoutAConstraint() throws Exception {
    cluster.cutLink("depot-1");
    cluster.execute(
        "depot-1",
        """
        INSERT INTO pallet VALUES (1, 0, 'a'), (2, 2, 'b'),
          (3, 3, (SELECT string_agg(md5(n::text), '') FROM generate_series(1, 400) n))""");
    cluster
        .applyMigration(
            "ALTER TABLE pallet ADD share int GENERATED ALWAYS AS (10 / box_count) STORED; CREATE INDEX ON pallet (note)",
            "--allow-constraints",
            "--assume-current")
        .assertSuccess();
    cluster.healLink("depot-1");
    waitUntilBlocked("fails and will be retried");
    cluster.runCommand("conflict", "set-aside", "--office", "depot-1").assertSuccess();
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT share FROM pallet", "5");
    assertEverywhere(
        cluster,
        "SELECT row_key ->> 'id' FROM rowship.conflict WHERE table_name = 'pallet' AND state = 'open' ORDER BY 1",
        "1",
        "3");
  }
}
