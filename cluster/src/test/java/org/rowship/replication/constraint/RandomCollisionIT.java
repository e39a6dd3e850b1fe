package org.rowship.replication.constraint;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.process.Parallel;
import org.rowship.operations.convergence.Convergence;
import org.rowship.operations.verify.Verifier;
import org.rowship.operations.verify.VerifyReport;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/**
 * All offices edit few keys with few values, through cuts and kills. Plain SQL checks the result.
 */
class RandomCollisionIT {
  private static final int SEED = Integer.getInteger("rowship.seed", 1);
  private static final int ROUND_COUNT = Integer.getInteger("rowship.rounds", 3);
  private static final int EDIT_COUNT = 400;

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          TestCluster.TREE,
          "item: {}\npart: {}",
          """
          CREATE TABLE item (id int PRIMARY KEY, code int UNIQUE, position int UNIQUE DEFERRABLE, span int4range, EXCLUDE USING gist (span WITH &&));
          CREATE TABLE part (id int PRIMARY KEY, item_id int REFERENCES item ON DELETE CASCADE, code int REFERENCES item (code) ON DELETE SET NULL);
          """);

  private static final String VIOLATIONS =
      """
      SELECT concat_ws(' ', conflict_id, kind, losing_row, winning_row) FROM rowship.conflict
      WHERE state = 'open' AND kind LIKE '%violation' ORDER BY conflict_id
      """;
  private static final String UNBLOCKED_EVICTIONS =
      """
      SELECT v.row_key FROM rowship.violation v, json_populate_record(NULL::item, v.losing_row) e
      WHERE v.cause = 'eviction' AND v.is_head AND NOT (v.is_reported AND EXISTS (
        SELECT FROM item t WHERE (t.code = e.code OR t.position = e.position OR t.span && e.span)
          AND (t._version, t._edited_at) > (v.version, v.edited_at)))
      """;
  private static final String ORPHANS =
      """
      SELECT id FROM part p WHERE item_id NOT IN (SELECT id FROM item) OR code NOT IN (SELECT code FROM item) ORDER BY 1
      """;
  private static final String REPORTED_ORPHANS =
      "SELECT (row_key -> 'id')::int FROM rowship.conflict WHERE kind = 'foreign_key_violation' ORDER BY 1";

  @Test
  void allOfficesReachTheSameRowsAndViolations() throws Exception {
    Random random = new Random(SEED);
    List<String> offices = cluster.getOfficeNames();
    int violationCount = 0;
    for (int round = 0; round < ROUND_COUNT; round++) {
      String cutOffice = offices.get(1 + random.nextInt(offices.size() - 1));
      String killedOffice = offices.get(1 + random.nextInt(offices.size() - 1));
      long seed = random.nextLong();
      cluster.cutLink(cutOffice);
      Parallel.forEach(offices, office -> writeEdits(office, new Random(seed + office.hashCode())));
      cluster.kill(killedOffice, ProcessKind.AGENT);
      cluster.healLink(cutOffice);
      cluster.start(killedOffice, ProcessKind.AGENT);
      Parallel.forEach(offices, office -> writeEdits(office, new Random(seed - office.hashCode())));
      OfficeDirectory head = OfficeDirectory.open(cluster.getOffice("head").getDirectory());
      Convergence.awaitConvergence(head, TestCluster.TIMEOUT);
      Waits.waitUntilAsserted(RandomCollisionIT::assertSameResult);
      VerifyReport report = Verifier.verifyCopies(head, TestCluster.TIMEOUT);
      assertThat(report.identical()).as(report.formatText()).isTrue();
      violationCount += cluster.queryStrings("head", VIOLATIONS).size();
    }
    assertThat(violationCount).isPositive();
  }

  private static void assertSameResult() throws Exception {
    cluster.assertCopiesEqual();
    List<String> expected = cluster.queryStrings("head", VIOLATIONS);
    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryStrings(office, VIOLATIONS)).as(office).isEqualTo(expected);
      assertThat(cluster.queryStrings(office, UNBLOCKED_EVICTIONS)).as(office).isEmpty();
      assertThat(cluster.queryStrings(office, REPORTED_ORPHANS))
          .as(office)
          .isEqualTo(cluster.queryStrings(office, ORPHANS));
      assertThat(cluster.queryLong(office, "SELECT count(*) - count(DISTINCT position) FROM item"))
          .as(office)
          .isZero();
    }
  }

  private static void writeEdits(String office, Random random) throws SQLException {
    try (Connection connection = cluster.connect(office)) {
      for (int index = 0; index < EDIT_COUNT; index++) {
        int id = random.nextInt(60);
        int value = random.nextInt(100);
        int start = random.nextInt(400);
        String statement =
            switch (random.nextInt(7)) {
              case 0, 1 ->
                  "INSERT INTO item VALUES (%s, %s, %s, '[%s,%s)')"
                      .formatted(id, value, random.nextInt(100), start, start + 3);
              case 2 -> "UPDATE item SET code = %s WHERE id = %s".formatted(value, id);
              case 3 -> "UPDATE item SET position = %s WHERE id = %s".formatted(value, id);
              case 4 ->
                  "DELETE FROM %s WHERE id = %s"
                      .formatted(random.nextInt(3) == 0 ? "item" : "part", id);
              default ->
                  "INSERT INTO part SELECT %s, id, CASE WHEN id %% 2 = 0 THEN code END FROM item WHERE id = %s"
                      .formatted(value, id);
            };
        try {
          Sql.execute(connection, statement);
        } catch (SQLException e) {
          // Class 23 is the office's own constraint refusing the edit.
          if (!e.getSQLState().startsWith("23")) {
            throw e;
          }
        }
      }
    }
  }
}
