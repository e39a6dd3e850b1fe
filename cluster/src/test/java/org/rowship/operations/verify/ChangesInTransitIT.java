package org.rowship.operations.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.testing.Comparisons.findDifferences;

import java.sql.Connection;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.operations.comparison.SnapshotSet;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.database.Sql;
import org.rowship.testing.Comparisons;
import org.rowship.testing.TestCluster;

/** A comparison is right although a row lock delays a loser, a resolution or a new office. */
class ChangesInTransitIT {
  private static final String OPEN_LOSERS =
      "SELECT coalesce(string_agg(DISTINCT losing_row ->> 'note', ','), '') FROM rowship.conflict WHERE state = 'open'";
  private static final String RESOLVE =
      "SELECT rowship.resolve_conflict(conflict_id, 'winner') FROM rowship.conflict WHERE state = 'open'";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\neast: {id: 2, parent: head}\nwest: {id: 3, parent: head}",
              "item: {}",
              "CREATE TABLE item (id int PRIMARY KEY, note text)")
          .withSeed("INSERT INTO item SELECT generate_series(1, 9)");

  @Test
  void ignoresTheSecondOfTwoResolutions() throws Exception {
    createConflict(1);
    try (Connection atHead = lockRow("head", 8)) {
      try (Connection atEast = lockRow("east", 9)) {
        cluster.execute(
            "head", "UPDATE item SET note = gen_random_uuid() WHERE id = 9; " + RESOLVE);
        cluster.execute(
            "east", "UPDATE item SET note = gen_random_uuid() WHERE id = 8; " + RESOLVE);
        atEast.rollback();
      }
      deliverMarker("east");
      assertThat(findDifferences(cluster)).isEmpty();
      atHead.rollback();
    }
  }

  @Test
  void ignoresAResolutionThatOvertakesItsLoser() throws Exception {
    cluster.waitUntilConverged();
    try (Connection atEast = lockRow("east", 8)) {
      resolveLoserInTransit("id = 2");
      assertThat(findDifferences(cluster)).isEmpty();
      atEast.rollback();
    }
  }

  @Test
  void ignoresThePredecessorOfADeletedLoserInTransit() throws Exception {
    cluster.waitUntilConverged();
    try (Connection atEast = lockRow("east", 8)) {
      resolveLoserInTransit("id = 4");
      // As retention does with resolved_conflict_age = 0.
      for (String office : List.of("head", "west")) {
        cluster.executeAsAdmin(
            office, "DELETE FROM rowship.conflict_entry WHERE row_key -> 'id' = '4'");
      }
      assertThat(findDifferences(cluster)).isEmpty();
      atEast.rollback();
    }
  }

  /** 400 rows times 401 changes in transit exceed the pairs that a comparison tries. */
  @Test
  void reportsNoRowThatItCannotDecide() throws Exception {
    cluster.execute("head", "INSERT INTO item SELECT generate_series(1001, 1400)");
    cluster.waitUntilConverged();
    try (Connection atEast = lockRow("east", 8)) {
      resolveLoserInTransit("id > 1000");
      for (String office : List.of("head", "west")) {
        cluster.executeAsAdmin(
            office, "DELETE FROM rowship.conflict_entry WHERE (row_key -> 'id')::int > 1000");
      }

      Comparisons.Result result = Comparisons.compareCopies(cluster);

      assertThat(result.differences()).isEmpty();
      assertThat(result.undecidedRowCount()).isBetween(1L, 399L);
      atEast.rollback();
    }
  }

  @Test
  void ignoresALoserThatIsDeletedBeforeItsResolutionIsDelivered() throws Exception {
    createConflict(3);
    try (Connection atEast = lockRow("east", 9)) {
      cluster.execute("head", "UPDATE item SET note = gen_random_uuid() WHERE id = 9; " + RESOLVE);
      // As retention does with resolved_conflict_age = 0.
      cluster.executeAsAdmin(
          "head", "DELETE FROM rowship.conflict_entry WHERE row_key -> 'id' = '3'");
      assertThat(findDifferences(cluster)).isEmpty();
      atEast.rollback();
    }
  }

  @Test
  void includesAnOfficeWhoseMembershipIsInTheCallersBacklog() throws Exception {
    cluster.runCommand("wait").assertSuccess();
    FutureTask<VerifyReport> verification =
        new FutureTask<>(() -> Verifier.verifyCopies(openOffice("east"), TestCluster.TIMEOUT));
    try (Connection atEast = lockRow("east", 9);
        Connection atWest = cluster.connectAsAdmin("west")) {
      cluster.execute("head", "UPDATE item SET note = gen_random_uuid() WHERE id = 9");
      cluster
          .runCommand(
              "office",
              "invite",
              "added",
              "--id=9",
              "--parent=head",
              "--output=" + cluster.getDirectory().resolve("_invitation"))
          .assertSuccess();
      // It has read the offices once its first snapshot waits for this lock.
      Sql.execute(atWest, "BEGIN; LOCK rowship.migration_column");
      new Thread(verification).start();
      cluster.waitUntilValue(
          "west",
          "SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'rowship.migration_column'::regclass AND NOT granted)",
          "t");
      atEast.rollback();
      // The verification must not end before the membership has arrived.
      cluster.waitUntilValue("east", "SELECT count(*) FROM rowship.office WHERE id = 9", 1);
    }
    try {
      assertThat(verification.get().problems())
          .extracting(SnapshotSet.Problem::office)
          .contains("added");
    } finally {
      cluster.runCommand("office", "retire", "added").assertSuccess();
    }
  }

  /** Resolves the second of two successive losers, which the caller's lock of row 8 delays. */
  private static void resolveLoserInTransit(String condition) throws Exception {
    try (Connection atWest = lockRow("west", 9)) {
      cluster.execute("head", "UPDATE item SET note = gen_random_uuid() WHERE id = 9");
      for (int index = 0; index < 3; index++) {
        cluster.execute("head", "UPDATE item SET note = gen_random_uuid() WHERE " + condition);
      }
      cluster.execute("west", "UPDATE item SET note = 'first' WHERE " + condition);
      cluster.waitUntilValue("east", OPEN_LOSERS, "first");
      cluster.execute(
          "west",
          "UPDATE item SET note = 'second' WHERE %s; UPDATE item SET note = gen_random_uuid() WHERE id = 8"
              .formatted(condition));
      cluster.waitUntilValue("head", OPEN_LOSERS, "second");
      atWest.rollback();
    }
    cluster.execute("head", RESOLVE);
    deliverMarker("east");
    deliverMarker("west");
  }

  private static void createConflict(int id) throws Exception {
    cluster.cutLink("west");
    cluster.execute("west", "UPDATE item SET note = 'loser' WHERE id = " + id);
    cluster.execute("head", "UPDATE item SET note = 'winner' WHERE id = " + id);
    cluster.healLink("west");
    cluster.waitUntilConverged();
  }

  /** Waits until {@code office} has applied the head office's changes. */
  private static void deliverMarker(String office) throws Exception {
    String marker =
        cluster.queryString(
            "head", "UPDATE item SET note = gen_random_uuid() WHERE id = 7 RETURNING note");
    cluster.waitUntilValue(office, "SELECT coalesce(note, '') FROM item WHERE id = 7", marker);
  }

  private static Connection lockRow(String office, int id) throws Exception {
    Connection connection = cluster.connect(office);
    connection.setAutoCommit(false);
    Sql.execute(connection, "SELECT FROM item WHERE id = " + id + " FOR UPDATE");
    return connection;
  }

  private static OfficeDirectory openOffice(String office) throws Exception {
    return OfficeDirectory.open(cluster.getOffice(office).getDirectory());
  }
}
