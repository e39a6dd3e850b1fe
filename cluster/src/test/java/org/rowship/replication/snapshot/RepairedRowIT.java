package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.core.topology.Office;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;
import org.rowship.storage.store.ComparisonRequests;
import org.rowship.testing.TestCluster;

/** A snapshot does not drop a repaired row whose change its sender claims and lacks. */
class RepairedRowIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              SnapshotFixtures.OFFICES,
              "item: {}",
              """
              CREATE FUNCTION pause_at(id int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
              BEGIN
                WHILE id = 8000 AND NOT pg_try_advisory_xact_lock_shared(1) LOOP
                  PERFORM pg_sleep(0.05);
                END LOOP;
                RETURN true;
              END $$;
              CREATE TABLE item (id int PRIMARY KEY CHECK (public.pause_at(id)), name text)
              """)
          .withSeed("INSERT INTO item SELECT generate_series(1, 30000), 'seed'")
          .withExpectedDamage();

  @Test
  void keepsRowThatWasRepairedBeforeTheMerge() throws Exception {
    withholdSnapshotWithoutEdit(1, "id < 10");
    recordRepair(1);
    cluster.start("depot", ProcessKind.AGENT);
    SnapshotFixtures.waitUntilMerged(cluster);
    assertEditIsLoser(1);
  }

  @Test
  void keepsRowThatIsRepairedDuringAnExchange() throws Exception {
    withholdSnapshotWithoutEdit(20, "id >= 10");
    try (Connection pause = cluster.connect("depot")) {
      Sql.execute(pause, "SELECT pg_advisory_lock(1)");
      cluster.start("depot", ProcessKind.AGENT);
      cluster.waitUntilValue(
          "depot", "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'", 1);
      recordRepair(20);
    }
    assertThat(SnapshotFixtures.waitUntilMerged(cluster)).contains("in place", "repaired");
    assertEditIsLoser(20);
  }

  /** The head office loses an edit of row {@code id}, and updates the rows in condition twice. */
  private static void withholdSnapshotWithoutEdit(int id, String condition) throws Exception {
    SnapshotFixtures.waitUntilMerged(cluster);
    cluster.executeAsAdmin(
        "head",
        "CREATE TABLE public.item_%1$s AS SELECT * FROM public.item WHERE id = %1$s".formatted(id));
    cluster.execute("depot", "UPDATE item SET name = 'repaired' WHERE id = " + id);
    cluster.waitUntilConverged();
    cluster.kill("depot", ProcessKind.AGENT);
    cluster.executeAsAdmin(
        "head",
        "SET session_replication_role = replica; DELETE FROM public.item WHERE id = %1$s; INSERT INTO public.item TABLE public.item_%1$s"
            .formatted(id));
    String update = "UPDATE item SET name = name || '.' WHERE " + condition;
    cluster.execute("head", update);
    SnapshotFixtures.raiseLogStart(cluster, update);
  }

  /** Leaves the request of a repair in which a third office has delivered row {@code id}. */
  private static void recordRepair(int id) throws Exception {
    try (Connection connection = cluster.connectAsAdmin("depot")) {
      ChangeId changeId =
          Sql.query(
                  connection,
                  "SELECT _origin, _origin_counter FROM public.item WHERE id = ?",
                  row -> new ChangeId(row.getLong(1), row.getLong(2)),
                  id)
              .get(0);
      ComparisonRequests.recordRepair(connection, Office.NONE, 1, VersionVector.of(changeId));
    }
  }

  private static void assertEditIsLoser(int id) throws Exception {
    String query =
        "SELECT state || ' ' || (losing_row ->> 'name') FROM rowship.conflict WHERE (row_key ->> 'id')::int BETWEEN %s AND %s"
            .formatted(id, id + 8);
    for (String office : cluster.getOfficeNames()) {
      cluster.waitUntilValue(office, query, "open repaired");
      assertThat(cluster.queryStrings(office, query)).hasSize(1);
    }
  }
}
