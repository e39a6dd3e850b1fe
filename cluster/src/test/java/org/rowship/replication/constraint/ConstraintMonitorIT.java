package org.rowship.replication.constraint;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.testing.TestCluster;

/** The pause between two passes of {@link ConstraintMonitor}. */
class ConstraintMonitorIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}\nhub-1: {id: 2, parent: head}",
          "label: {}",
          "CREATE TABLE label (id int PRIMARY KEY, code int UNIQUE)");

  /** Four times the first pass is longer than {@link TestCluster#TIMEOUT}. */
  @Test
  void returnsAnEvictedRowSoonAfterASlowPass() throws Exception {
    cluster.cutLink("hub-1");
    cluster.execute("head", "INSERT INTO label VALUES (1, 1), (2, 2)");
    cluster.execute("hub-1", "INSERT INTO label VALUES (11, 1), (12, 2)");
    cluster.healLink("hub-1");
    cluster.waitUntilConverged();
    cluster.execute(
        "head",
        """
        CREATE FUNCTION delay_return() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(33); RETURN NULL; END';
        CREATE TRIGGER delay_return AFTER INSERT ON label FOR EACH ROW WHEN (NEW.code = 1) EXECUTE FUNCTION delay_return();
        ALTER TABLE label ENABLE REPLICA TRIGGER delay_return""");

    for (int code = 1; code <= 2; code++) {
      cluster.execute("head", "UPDATE label SET code = -code WHERE code = " + code);
      cluster.waitUntilValue("head", "SELECT count(*) FROM label", 2 + code);
    }
    cluster.waitUntilConverged();
  }
}
