package org.rowship.replication.apply;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** Apply locks the partitions that it writes, and not all of them. */
class ManyPartitionsIT {
  private static final int DAY_COUNT = 70;

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\ndepot: {id: 2, parent: head}",
              "scan: {}",
              """
              CREATE TABLE scan (gate varchar(9), day int, note text, weight int, PRIMARY KEY (gate, day)) PARTITION BY RANGE (day);
              CREATE INDEX ON scan (note); CREATE INDEX ON scan (weight);
              CREATE TABLE "Other scans" PARTITION OF scan DEFAULT PARTITION BY HASH (gate);
              CREATE TABLE "Other 0" PARTITION OF "Other scans" FOR VALUES WITH (MODULUS 2, REMAINDER 0);
              CREATE TABLE "Other 1" PARTITION OF "Other scans" FOR VALUES WITH (MODULUS 2, REMAINDER 1);
              """
                  + IntStream.range(0, DAY_COUNT)
                      .mapToObj(
                          "CREATE TABLE scan_%1$s PARTITION OF scan FOR VALUES FROM (%1$s) TO (%1$s + 1);"
                              ::formatted)
                      .collect(Collectors.joining()))
          .withSeed(
              "INSERT INTO scan SELECT gate, day FROM generate_series(1, 6) gate, generate_series(-2, %s) day"
                  .formatted(DAY_COUNT));

  @Test
  void updateAndDeleteLockOnlyTheirPartitions() throws Exception {
    try (Connection holder = cluster.connect("head")) {
      Sql.execute(holder, "BEGIN; SELECT FROM scan_7 WHERE gate = '1' FOR UPDATE");
      cluster.execute(
          "depot",
          "BEGIN; DELETE FROM scan WHERE gate = '1' AND day IN (-1, 5); UPDATE scan SET note = 'done' WHERE gate = '1' AND day = 7; COMMIT");

      cluster.waitUntilValue(
          "head",
          """
          WITH lock AS MATERIALIZED (SELECT * FROM pg_locks)
          SELECT count(*) BETWEEN 1 AND 9 FROM lock JOIN pg_class c ON c.oid = relation AND relispartition AND relkind = 'r'
          WHERE pid IN (SELECT pid FROM lock WHERE locktype = 'transactionid' AND NOT granted)
          """,
          "t");
    }
    cluster.waitUntilConverged();
  }

  @Test
  void appliesScatteredChangesAndTheirConflicts() throws Exception {
    cluster.cutLink("depot");
    cluster.execute("head", "UPDATE scan SET note = 'head' WHERE gate = '2' AND day % 2 = 0");
    cluster.execute("head", "DELETE FROM scan WHERE gate = '3' AND day BETWEEN 30 AND 39");
    cluster.execute("depot", "UPDATE scan SET note = 'depot' WHERE gate IN ('2', '3', '4')");
    cluster.execute("depot", "DELETE FROM scan WHERE gate IN ('5', '6')");
    cluster.healLink("depot");
    cluster.waitUntilConverged();

    cluster.assertCopiesEqual();
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM rowship.conflict"))
        .isEqualTo(DAY_COUNT / 2 + 2 + 10);
  }
}
