package org.rowship.coordination.membership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** Disk use stays bounded, and nothing is lost for it. */
class RetentionIT {
  private static final String LOG_MIB =
      "((SELECT coalesce(sum(length(bytes)), 0) FROM rowship.part) + (SELECT sum(length(encoded)) FROM rowship.segment)) >> 20";

  @RegisterExtension
  static final TestCluster cluster = LiveTraffic.createCluster(TestCluster.CHAIN, 200);

  @Test
  void deletesLogOfAbsentDepotBeyondBudget() throws Exception {
    for (String office : cluster.getOfficeNames()) {
      cluster.executeAsAdmin(
          office, "UPDATE rowship.retention SET recent_log_bytes = 0, max_log_bytes = 1000000");
    }
    try (LiveTraffic traffic = new LiveTraffic(cluster, "head", "depot-1")) {
      cluster.kill("depot-1", ProcessKind.AGENT);
      cluster.execute("depot-1", "UPDATE item SET name = 'offline' WHERE id IN (1, 150, 151)");
      cluster.execute("head", "DELETE FROM item WHERE id IN (151, 152)");
      // Each pass logs about 1 MB after compression.
      for (int pass = 0; pass < 16; pass++) {
        cluster.execute(
            "head",
            "UPDATE item SET name = (SELECT string_agg(md5(random()::text || id || i), '') FROM generate_series(1, 600) i) WHERE id <= 100");
      }
      cluster.waitUntilValue("hub-1", "SELECT min(_version) FROM item WHERE id <= 100", 17);
      cluster.waitUntilValue("hub-1", "SELECT " + LOG_MIB + " < 6", "t");
      cluster.start("depot-1", ProcessKind.AGENT);
      traffic.assertDelivered();
    }
    assertThat(cluster.queryStrings("head", "SELECT name FROM item WHERE id IN (150, 152)"))
        .containsExactly("offline");
    assertThat(
            cluster.queryStrings(
                "head", "SELECT row_key ->> 'id' FROM rowship.conflict WHERE state = 'open'"))
        .containsExactlyInAnyOrder("1", "151");
  }

  @Test
  void deletesResolvedConflicts() throws Exception {
    String countQuery =
        "SELECT count(*) FROM rowship.conflict WHERE (row_key ->> 'id')::int8 IN (160, 161)";
    cluster.kill("depot-1", ProcessKind.AGENT);
    cluster.execute("depot-1", "UPDATE item SET name = 'loser' WHERE id IN (160, 161)");
    cluster.execute("head", "UPDATE item SET name = 'winner' WHERE id IN (160, 161)");
    cluster.start("depot-1", ProcessKind.AGENT);
    cluster.waitUntilValue("head", countQuery, 2);
    String resolve =
        "SELECT rowship.resolve_conflict(conflict_id, 'winner') FROM rowship.conflict WHERE row_key ->> 'id' = ";
    cluster.execute("head", resolve + "'160'");
    cluster.executeAsAdmin(
        "head", "UPDATE rowship.resolution SET resolved_at = now() - interval '91 days'");
    cluster.execute("head", resolve + "'161'");
    cluster.waitUntilConverged();
    for (String office : cluster.getOfficeNames()) {
      // A new session runs the clean-up at once.
      cluster.executeAsAdmin(
          office,
          "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'rowship-agent'");
      cluster.waitUntilValue(office, countQuery, 1);
    }
  }

  @Test
  void reportsFullDiskAndResumes() throws Exception {
    try (LiveTraffic traffic = new LiveTraffic(cluster, "head", "depot-1")) {
      cluster.executeAsAdmin(
          "hub-1",
          """
          CREATE FUNCTION public.fail_write() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN RAISE disk_full USING MESSAGE = ''could not extend file: No space left on device''; END';
          CREATE TRIGGER fail_write BEFORE INSERT ON rowship.segment EXECUTE FUNCTION public.fail_write()""");
      Waits.waitUntilAsserted(
          () ->
              cluster
                  .runCommand("status", "--office", "hub-1")
                  .assertFailure("No space left on device"));
      cluster.executeAsAdmin("hub-1", "DROP FUNCTION public.fail_write CASCADE");
      traffic.assertDelivered();
    }
  }
}
