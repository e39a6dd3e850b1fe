package org.rowship.replication.constraint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.operations.conflict.ConcurrentEdits.assertEverywhere;
import static org.rowship.operations.conflict.ConcurrentEdits.editConcurrently;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.operations.conflict.ConcurrentEdits;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** Token moves and invitations change no collision's winner, and undo no resolution. */
class ProtectedViolationIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              ConcurrentEdits.OFFICES,
              "customer: {}\naccount: {token: true, token_condition: is_protected}",
              """
              CREATE TABLE customer (id int PRIMARY KEY);
              CREATE TABLE account (id int PRIMARY KEY, is_protected boolean NOT NULL, email text UNIQUE, note text,
                customer_id int REFERENCES customer, payer_id int REFERENCES customer)
              """)
          .withSeed(
              "INSERT INTO customer SELECT generate_series(1, 5); INSERT INTO account SELECT n, true FROM generate_series(1, 9) n");

  private static void acquireToken(String office, int id) throws SQLException {
    cluster.execute(
        office, "CALL rowship.acquire_token('account', '{\"id\": " + id + "}', '100s')");
  }

  private static String selectOpen(String columns, int id) {
    return "SELECT %s FROM rowship.conflict WHERE state = 'open' AND row_key = '{\"id\": %s}'"
        .formatted(columns, id);
  }

  private static void deletePayerAtHead(int id) throws SQLException {
    cluster.execute(
        "head",
        """
        ALTER TABLE account DROP CONSTRAINT account_payer_id_fkey; DELETE FROM customer WHERE id = %s;
        ALTER TABLE account ADD FOREIGN KEY (payer_id) REFERENCES customer NOT VALID"""
            .formatted(id));
  }

  /** Evicts {@code id}, whose token the depot holds, by the next ID. */
  private static void evictProtectedRow(int id) throws Exception {
    acquireToken("depot", id);
    acquireToken("head", id + 1);
    String update = "UPDATE account SET email = '" + id + "' WHERE id = ";
    editConcurrently(cluster, update + id, update + (id + 1));
  }

  @Test
  void keepsTheWinnerOfAConflictThatWasReadBeforeItsTokenMoved() throws Exception {
    evictProtectedRow(1);
    long conflictId = cluster.queryLong("head", selectOpen("conflict_id", 1));
    acquireToken("head", 1);
    cluster.execute(
        "head",
        "SELECT rowship.resolve_conflict("
            + conflictId
            + ", 'winner'); DELETE FROM account WHERE id = 2");
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT id FROM account WHERE id IN (1, 2)");
  }

  @Test
  void conflictThatWasReadBeforeItsTokenMovedShowsTheReplacedRow() throws Exception {
    evictProtectedRow(6);
    long conflictId = cluster.queryLong("head", selectOpen("conflict_id", 6));
    acquireToken("head", 6);
    cluster.execute("head", "SELECT rowship.resolve_conflict(" + conflictId + ", 'loser')");
    cluster.waitUntilConverged();
    assertEverywhere(
        cluster,
        "SELECT replaced_row ->> 'id' FROM rowship.conflict WHERE conflict_id = " + conflictId,
        "7");
  }

  @Test
  void acceptanceOfAnOrphanMayArriveAfterItsTokenHasMoved() throws Exception {
    editConcurrently(
        cluster,
        "DELETE FROM customer WHERE id = 4",
        "UPDATE account SET customer_id = 4 WHERE id = 8");
    String conflictId = cluster.queryString("depot", selectOpen("conflict_id", 8));
    try (Connection application = cluster.connect("head")) {
      application.setAutoCommit(false);
      Sql.execute(application, "SELECT rowship.resolve_conflict(" + conflictId + ", 'winner')");
      acquireToken("depot", 8);
      cluster.waitUntilValue("head", selectOpen("conflict_id <> " + conflictId, 8), "t");
      application.commit();
    }
    cluster.waitUntilValue(
        "depot", "SELECT state FROM rowship.conflict WHERE row_key = '{\"id\": 8}'", "resolved");
  }

  /** The restore of a dump with orphans omits the foreign key too. */
  @Test
  void acceptanceOfAnOrphanOutlastsTheForeignKeyOfTheHeadOffice() throws Exception {
    editConcurrently(
        cluster,
        "DELETE FROM customer WHERE id = 5",
        "UPDATE account SET customer_id = 5 WHERE id = 9");
    cluster.execute("depot", selectOpen("rowship.resolve_conflict(conflict_id, 'winner')", 9));
    cluster.waitUntilConverged();
    String state = "SELECT state FROM rowship.conflict WHERE row_key = '{\"id\": 9}'";
    cluster.execute("head", "ALTER TABLE account DROP CONSTRAINT account_customer_id_fkey");
    try {
      cluster.waitUntilValue("head", "SELECT EXISTS (" + state + ")", "f");
      cluster.waitUntilConverged();
      assertThat(cluster.queryString("depot", state)).isEqualTo("resolved");
    } finally {
      cluster.execute(
          "head",
          "ALTER TABLE account ADD FOREIGN KEY (customer_id) REFERENCES customer NOT VALID");
    }
  }

  @Test
  void orphanThatTwoOfficesHadAcceptedCanBeAcceptedAgain() throws Exception {
    cluster.execute("head", "INSERT INTO customer VALUES (21)");
    editConcurrently(
        cluster,
        "DELETE FROM customer WHERE id = 21",
        "INSERT INTO account (id, is_protected, customer_id) VALUES (21, false, 21)");
    String state = "SELECT state FROM rowship.conflict WHERE row_key = '{\"id\": 21}'";
    String accept = selectOpen("rowship.resolve_conflict(conflict_id, 'winner')", 21);
    cluster.cutLink("depot");
    cluster.execute("depot", accept);
    cluster.execute("head", accept + "; INSERT INTO customer VALUES (21)");
    cluster.waitUntilValue("head", "SELECT EXISTS (" + state + ")", "f");
    cluster.healLink("depot");
    cluster.waitUntilConverged();

    cluster.execute(
        "head",
        """
        ALTER TABLE account DROP CONSTRAINT account_customer_id_fkey; DELETE FROM customer WHERE id = 21;
        ALTER TABLE account ADD FOREIGN KEY (customer_id) REFERENCES customer NOT VALID""");
    cluster.waitUntilValue("depot", state, "open");
    cluster.execute("depot", accept);
    assertThat(cluster.queryString("depot", state)).isEqualTo("resolved");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptanceOfAnOrphanEndsWhenItLosesAnotherParent(boolean arrivesLate) throws Exception {
    int id = arrivesLate ? 31 : 33;
    cluster.execute("head", "INSERT INTO customer VALUES (%s), (%1$s + 1)".formatted(id));
    editConcurrently(
        cluster,
        "DELETE FROM customer WHERE id = " + id,
        "INSERT INTO account (id, is_protected, customer_id, payer_id) VALUES (%s, false, %1$s, %1$s + 1)"
            .formatted(id));
    String accept = selectOpen("rowship.resolve_conflict(conflict_id, 'winner')", id);
    String state =
        "SELECT state FROM rowship.conflict WHERE row_key = '{\"id\": %s}'".formatted(id);
    if (arrivesLate) {
      cluster.cutLink("depot");
    }
    cluster.execute("depot", accept);
    if (!arrivesLate) {
      cluster.waitUntilValue("head", state, "resolved");
    }
    deletePayerAtHead(id + 1);
    cluster.waitUntilValue(
        "head",
        "SELECT cardinality(foreign_key_names) FROM rowship.violation WHERE row_key = '{\"id\": %s}'"
            .formatted(id),
        2);
    cluster.healLink("depot");
    cluster.waitUntilValue("depot", state, "open");
    cluster.waitUntilConverged();
    cluster.execute("depot", accept);
    cluster.waitUntilConverged();
    assertEverywhere(cluster, state, "resolved");
  }

  @Test
  void invitationKeepsTheRank() throws Exception {
    evictProtectedRow(3);
    String invitation = cluster.getDirectory().resolve("invitation").toString();
    cluster
        .runCommand(
            "office", "invite", "added", "--id=9", "--parent=head", "--output=" + invitation)
        .assertSuccess();
    try {
      cluster.execute("head", "INSERT INTO customer VALUES (9)");
      cluster.waitUntilValue("depot", "SELECT count(*) FROM customer WHERE id = 9", 1);
      // The monitor's next passes would swap the rows.
      Thread.sleep(2000);
      assertEverywhere(cluster, "SELECT id FROM account WHERE id IN (3, 4)", "4");
    } finally {
      cluster.runCommand("office", "retire", "added").assertSuccess();
    }
  }

  @Test
  void tokenCallLeavesAnEvictedRowUnprotected() throws Exception {
    editConcurrently(
        cluster,
        "INSERT INTO account VALUES (11, false, 'b')",
        "INSERT INTO account VALUES (12, false, 'b')");
    acquireToken("depot", 11);
    cluster.waitUntilConverged();
    assertEverywhere(
        cluster, "SELECT id || ' ' || _token_holder FROM account WHERE email = 'b'", "12 0");
  }

  @Test
  void acceptanceOfAnOrphanOutlastsATokenMoveButNotItsRepair() throws Exception {
    acquireToken("depot", 5);
    editConcurrently(
        cluster,
        "UPDATE account SET customer_id = 1, payer_id = 2 WHERE id = 5",
        "DELETE FROM customer WHERE id = 1");
    String state = "SELECT state FROM rowship.conflict WHERE row_key = '{\"id\": 5}'";
    cluster.execute("depot", selectOpen("rowship.resolve_conflict(conflict_id, 'winner')", 5));
    cluster.waitUntilConverged();
    acquireToken("head", 5);
    cluster.waitUntilConverged();
    cluster.waitUntilValue("depot", state, "resolved");

    cluster.execute("head", "INSERT INTO customer VALUES (1)");
    cluster.waitUntilConverged();
    assertThat(cluster.queryString("head", state)).isNull();
    deletePayerAtHead(2);
    cluster.waitUntilValue("depot", state, "open");
    cluster.execute("depot", selectOpen("rowship.resolve_conflict(conflict_id, 'winner')", 5));
  }
}
