package org.rowship.replication.constraint;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.testing.TestCluster;

/** The pause between two passes of {@link ConstraintMonitor}, and of {@link CheckRelaxer}. */
class ConstraintMonitorIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}\nhub-1: {id: 2, parent: head}",
          "label: {}\ncrate: {}\ntruck: {}",
          """
          CREATE TABLE label (id int PRIMARY KEY, code int UNIQUE);
          CREATE TABLE crate (id int PRIMARY KEY, kg int); CREATE TABLE truck (id int PRIMARY KEY, kg int)
          """);

  /** Fifty times the first restoration is longer than {@link TestCluster#TIMEOUT}. */
  @Test
  void restoresACheckSoonAfterASlowRestoration() throws Exception {
    String relaxedCount =
        "SELECT count(*) FROM pg_constraint WHERE conrelid IN ('crate'::regclass, 'truck'::regclass) AND NOT convalidated";
    cluster.executeAsAdmin("hub-1", "UPDATE rowship.rejection_policy SET set_aside_delay = '0'");
    cluster.execute(
        "hub-1",
        """
        CREATE FUNCTION is_heavy(kg int) RETURNS boolean IMMUTABLE LANGUAGE plpgsql
          AS 'BEGIN IF kg = 7 THEN PERFORM pg_sleep(2); END IF; RETURN kg > 0; END';
        ALTER TABLE crate ADD CHECK (is_heavy(kg)); ALTER TABLE truck ADD CHECK (kg > 0)""");
    cluster.execute("head", "INSERT INTO crate VALUES (1, 0); INSERT INTO truck VALUES (1, 0)");
    cluster.waitUntilValue("hub-1", relaxedCount, 2);

    cluster.execute("head", "UPDATE crate SET kg = 7");
    cluster.waitUntilValue("hub-1", relaxedCount, 1);
    cluster.execute("head", "UPDATE truck SET kg = 1");
    cluster.waitUntilValue("hub-1", relaxedCount, 0);
  }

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
