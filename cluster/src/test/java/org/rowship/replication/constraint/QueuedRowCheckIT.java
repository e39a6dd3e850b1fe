package org.rowship.replication.constraint;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.operations.conflict.ConcurrentEdits;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** The head office edits a row between its arrival and the check of its foreign key. */
final class QueuedRowCheckIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              ConcurrentEdits.OFFICES,
              "queue: {}\njob: {}\ntask: {}",
              """
              CREATE TABLE queue (id int PRIMARY KEY);
              CREATE TABLE job (id int PRIMARY KEY, queue_id int REFERENCES queue);
              CREATE TABLE task (id int PRIMARY KEY, queue_id int REFERENCES queue) PARTITION BY RANGE (id);
              CREATE TABLE task_default PARTITION OF task DEFAULT
              """)
          .withSeed("INSERT INTO queue VALUES (1), (2), (3)");

  @Test
  void deleteQueuesNoCheckOfTheWholeTable() throws Exception {
    cluster.waitUntilConverged();
    cluster.executeAsAdmin(
        "head",
        """
        CREATE TABLE table_check (foreign_key text);
        CREATE FUNCTION record_check() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
          AS 'BEGIN INSERT INTO public.table_check VALUES (NEW.foreign_key); RETURN NULL; END';
        GRANT SELECT ON table_check TO PUBLIC;
        SET LOCAL session_replication_role = replica;
        CREATE TRIGGER record_check AFTER INSERT ON rowship.pending_check FOR EACH ROW
          WHEN (NEW.item_count = 0) EXECUTE FUNCTION record_check();
        ALTER TABLE rowship.pending_check ENABLE ALWAYS TRIGGER record_check
        """);
    cluster.cutLink("depot");
    cluster.execute("depot", "INSERT INTO job VALUES (1, 1)");
    editBeforeCheck("job", 1, "DELETE FROM job WHERE id = 1");
    cluster.waitUntilConverged();
    assertThat(cluster.queryStrings("head", "TABLE table_check")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"job, 2", "task, 3"})
  void reportsAnOrphanWhoseOldKeyIsReused(String table, int id) throws Exception {
    cluster.waitUntilConverged();
    cluster.cutLink("depot");
    cluster.execute("head", "DELETE FROM queue WHERE id = " + id);
    cluster.execute("depot", "INSERT INTO %1$s VALUES (%2$s, %2$s)".formatted(table, id));
    editBeforeCheck(
        table,
        id,
        "UPDATE %1$s SET id = 100 WHERE id = %2$s; INSERT INTO %1$s VALUES (%2$s)"
            .formatted(table, id));
    for (String office : cluster.getOfficeNames()) {
      cluster.waitUntilValue(
          office,
          "SELECT string_agg(row_key ->> 'id', ' ') FROM rowship.conflict WHERE state = 'open' AND table_name = '%s'"
              .formatted(table),
          "100");
    }
  }

  /** The lock on the parent table delays the check. */
  private static void editBeforeCheck(String table, int id, String script) throws Exception {
    try (Connection blocker = cluster.connect("head")) {
      Sql.execute(blocker, "BEGIN; LOCK TABLE queue IN EXCLUSIVE MODE");
      cluster.healLink("depot");
      cluster.waitUntilValue(
          "head", "SELECT count(*) FROM %s WHERE id = %s".formatted(table, id), 1);
      Sql.execute(blocker, script + "; COMMIT");
    }
  }
}
