package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** Local transactions are captured exactly while the WAL sender streams a large snapshot merge. */
class LargeMergeIT {
  /** Pauses the merge near its end for as long as the test holds the advisory lock. */
  private static final String SCHEMA =
      """
      CREATE TABLE item (id bigint PRIMARY KEY, edit_count int NOT NULL);
      CREATE TABLE note (id bigint PRIMARY KEY, body text);
      CREATE FUNCTION pause_at(id bigint, edit_count int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
      BEGIN
        WHILE id = 150000 AND edit_count > 0 AND NOT pg_try_advisory_xact_lock_shared(1) LOOP
          PERFORM pg_sleep(0.05);
        END LOOP;
        RETURN true;
      END $$;
      ALTER TABLE item ADD CHECK (public.pause_at(id, edit_count));
      """;

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("head: {id: 1}\ndepot: {id: 2, parent: head}\n", "item: {}\nnote: {}", SCHEMA)
          .withSeed("INSERT INTO item SELECT generate_series(1, 150000), 0");

  @Test
  void capturesOnlyCommittedRowsOfStreamedTransaction() throws Exception {
    cluster.kill("depot", ProcessKind.AGENT);
    cluster.execute(
        "head",
        "UPDATE item SET edit_count = 1; INSERT INTO item SELECT generate_series(150001, 151000), 2");
    cluster.waitUntilValue("head", "SELECT max(row_total) >= 151000 FROM rowship.segment", "t");
    cluster.kill("head", ProcessKind.AGENT);
    cluster.executeAsAdmin(
        "head",
        "INSERT INTO rowship.knowledge SELECT 'floor', encoded FROM rowship.knowledge WHERE kind = 'applied'");
    cluster.start("head", ProcessKind.AGENT);
    try (Connection pause = cluster.connect("depot");
        Connection writer = cluster.connect("depot")) {
      Sql.execute(pause, "SELECT pg_advisory_lock(1)");
      cluster.start("depot", ProcessKind.AGENT);
      cluster.waitUntilValue(
          "depot", "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'", 1);
      Sql.execute(writer, "INSERT INTO note VALUES (0, 'small')");
      cluster.waitUntilValue("head", "SELECT count(*) FROM note", 1);
      Sql.execute(
          writer,
          """
          BEGIN; INSERT INTO note SELECT generate_series(1, 10), 'kept';
          SAVEPOINT s; INSERT INTO note SELECT generate_series(11, 50000), 'rolled back'; ROLLBACK TO s;
          INSERT INTO note SELECT generate_series(11, 10000), 'kept'; COMMIT
          """);
      cluster.waitUntilValue("head", "SELECT count(*) FROM note WHERE body = 'kept'", 10000);
    }
    cluster.waitUntilConverged();
    cluster.assertCopiesEqual();
    assertThat(cluster.queryLong("depot", "SELECT sum(edit_count) FROM item")).isEqualTo(152000);
    assertThat(
            cluster.queryLong("depot", "SELECT max(row_total) FROM rowship.segment WHERE lane = 2"))
        .isEqualTo(10001);
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM rowship.conflict")).isZero();
  }
}
