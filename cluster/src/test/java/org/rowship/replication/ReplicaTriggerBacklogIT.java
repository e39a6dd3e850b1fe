package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.operations.conflict.ConcurrentEdits;
import org.rowship.testing.TestCluster;

/** Only one of the tables that a backlog writes has a replica trigger. */
class ReplicaTriggerBacklogIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              ConcurrentEdits.OFFICES,
              "shipment: {}\nscan: {}",
              """
              CREATE TABLE shipment (id int PRIMARY KEY, stage int);
              CREATE TABLE scan (id int PRIMARY KEY);
              CREATE TABLE seen (scan_id int, stage int); GRANT ALL ON seen TO PUBLIC;
              CREATE FUNCTION copy_stage() RETURNS trigger LANGUAGE plpgsql
                AS 'BEGIN INSERT INTO public.seen SELECT NEW.id, stage FROM public.shipment; RETURN NULL; END';
              CREATE TRIGGER copy_stage AFTER INSERT ON scan FOR EACH ROW EXECUTE FUNCTION copy_stage();
              ALTER TABLE scan ENABLE REPLICA TRIGGER copy_stage
              """)
          .withSeed("INSERT INTO shipment VALUES (1, 0)");

  @Test
  void triggerSeesTheEarlierChangesOfOtherTables() throws Exception {
    ConcurrentEdits.editConcurrently(
        cluster,
        """
        DO $$ BEGIN FOR n IN 1..10000 LOOP
          SET LOCAL synchronous_commit = off; UPDATE shipment SET stage = n; INSERT INTO scan VALUES (n); COMMIT;
        END LOOP; END $$""",
        "SELECT");
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM seen WHERE stage >= scan_id"))
        .isEqualTo(10_000);
  }
}
