package org.rowship.coordination.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** Each test has its own tables. */
final class ConcurrentIndexIT {
  private static final String LEFTOVERS =
      "SELECT count(*) FROM pg_class WHERE relname LIKE 'rowship\\_build%'";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\ndepot: {id: 2, parent: head}",
              "parcel: {}\ntruck: {}\nlabel: {}\nbadge: {}\nseal: {}\nscan: {}\nvisit: {}",
              """
              CREATE TABLE parcel (id int PRIMARY KEY, code text);
              CREATE TABLE truck (LIKE parcel INCLUDING ALL);
              CREATE TABLE label (LIKE parcel INCLUDING ALL);
              CREATE TABLE badge (LIKE parcel INCLUDING ALL);
              CREATE TABLE seal (LIKE parcel INCLUDING ALL);
              CREATE TABLE scan (LIKE parcel INCLUDING ALL) PARTITION BY RANGE (id);
              CREATE TABLE scan_low PARTITION OF scan FOR VALUES FROM (0) TO (100);
              CREATE TABLE visit (LIKE parcel INCLUDING ALL) PARTITION BY RANGE (id);
              CREATE TABLE visit_month PARTITION OF visit FOR VALUES FROM (0) TO (30) PARTITION BY RANGE (id);
              CREATE TABLE visit_week PARTITION OF visit_month FOR VALUES FROM (0) TO (7);
              CREATE FUNCTION fold_code(text) RETURNS text IMMUTABLE RETURN lower($1);
              CREATE FUNCTION normalize_code(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN fold_code($1); END';
              """)
          .withOtherPostgres("depot")
          .withSeed(
              """
              INSERT INTO parcel VALUES (1, 'a');
              INSERT INTO label VALUES (1, 'a'), (2, NULL), (3, NULL);
              INSERT INTO badge VALUES (1, 'a'), (2, 'a');
              INSERT INTO seal VALUES (1, 'a'), (2, 'a');
              """);

  @Test
  void buildsBesideWritersAndReplicationAndResumesAfterACrash() throws Exception {
    try (Connection reader = cluster.connect("depot")) {
      // The build's last phase waits for this MVCC snapshot.
      Sql.execute(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      cluster
          .applyMigration(
              """
              SET lock_timeout = '1s';
              CREATE UNIQUE INDEX CONCURRENTLY "Parcel code" ON parcel (code);
              ALTER TABLE truck ADD axles int;
              """)
          .assertSuccess();
      cluster.waitUntilValue(
          "depot",
          "SELECT count(*) FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE relname LIKE 'rowship\\_build%' AND indisready",
          1);
      cluster.execute("depot", "INSERT INTO parcel VALUES (2, 'b')");
      cluster.execute(
          "head",
          "INSERT INTO parcel VALUES (3, 'c'); INSERT INTO truck (id, axles) VALUES (1, 2)");
      for (String office : cluster.getOfficeNames()) {
        cluster.waitUntilValue(office, "SELECT count(*) FROM parcel, truck", 3);
      }
      cluster
          .applyMigration(
              "ALTER TABLE parcel ADD CONSTRAINT parcel_code UNIQUE USING INDEX \"Parcel code\"")
          .assertSuccess();
      cluster.waitUntilValue(
          "depot", "SELECT count(*) FROM rowship.migration WHERE applied_at IS NULL", 1);
      Waits.waitUntilAsserted(
          () ->
              assertThat(cluster.runCommand("schema", "list", "--office=depot").stdout())
                  .contains("building", "on parcel: waiting for old snapshots (process")
                  .contains("waits for the index \"Parcel code\""));
      cluster.runCommand("wait", "--timeout=1s").assertFailure("not converged");
      cluster.kill("depot", ProcessKind.BOTH);
    }
    cluster.start("depot", ProcessKind.BOTH);
    assertIndexEverywhere("parcel_code");
    assertThatThrownBy(() -> cluster.execute("depot", "INSERT INTO parcel VALUES (4, 'a')"))
        .hasMessageContaining("parcel_code");
  }

  @Test
  void reportsAnOfflineDuplicateAndSetsItAside() throws Exception {
    cluster.waitUntilValue("head", "SELECT count(*) FROM rowship.migration_sync", 1);
    cluster.kill("depot", ProcessKind.AGENT);
    cluster.execute("depot", "INSERT INTO label VALUES (4, 'A')");
    cluster
        .applyMigration("CREATE UNIQUE INDEX CONCURRENTLY ON label (normalize_code(code))")
        .assertSuccess();
    cluster.start("depot", ProcessKind.AGENT);
    cluster.waitUntilValue(
        "head",
        "SELECT count(*) > 0 FROM rowship.status_problem p WHERE p::text LIKE '%label_normalize_code_idx%'",
        "t");
    assertThat(cluster.runCommand("schema", "list", "--office=depot").stdout())
        .contains("=(a) is duplicated", "rowship conflict set-aside");
    cluster.runCommand("conflict", "set-aside", "--office=depot").assertSuccess();
    assertIndexEverywhere("label_normalize_code_idx");
    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryStrings(office, "SELECT id FROM label ORDER BY id"))
          .containsExactly("1", "2", "3");
      cluster.waitUntilValue(
          office,
          "SELECT string_agg(losing_row ->> 'code', ' ') FROM rowship.conflict WHERE state = 'open' AND table_name::regclass = 'label'::regclass",
          "A");
    }
    assertThatThrownBy(() -> cluster.execute("depot", "DROP INDEX label_normalize_code_idx"))
        .hasMessageContaining("schema apply");
    cluster.runCommand("verify").assertSuccess();
  }

  @Test
  void refusesADuplicateAtTheHeadOfficeAndContinuesTheFileLater() throws Exception {
    String index = "CREATE UNIQUE INDEX CONCURRENTLY badge_code ON badge (code);";
    cluster.applyMigration(index, "--dry-run").assertFailure("1 rows of public.badge repeat");
    String script =
        """
        CREATE INDEX scan_code ON ONLY scan (code);
        CREATE INDEX CONCURRENTLY scan_low_code ON scan_low (code);
        ALTER INDEX scan_code ATTACH PARTITION scan_low_code;
        """
            + index;
    assertThat(cluster.applyMigration(script).assertFailure("(code)=(a) is duplicated").stderr())
        .contains("\"badge_code\"", "The first 3 of the file's 4 migrations stay committed");
    assertThat(cluster.queryLong("head", LEFTOVERS)).isZero();
    cluster.execute("head", "DELETE FROM badge WHERE id = 2");
    assertThat(cluster.applyMigration(script).assertSuccess().stderr())
        .contains("skipped the first 3");
    assertIndexEverywhere("badge_code");
    assertIndexEverywhere("scan_code");
    cluster.applyMigration("DROP INDEX CONCURRENTLY badge_code").assertSuccess();
    cluster.waitUntilConverged();
    cluster.execute("depot", "INSERT INTO badge VALUES (3, 'a')");
  }

  @Test
  void expiryWaitsForTheIndexOfASubpartition() throws Exception {
    cluster.waitUntilValue("head", "SELECT rowship.get_outdated_offices()", "{}");
    try (Connection reader = cluster.connect("depot")) {
      Sql.execute(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      cluster.applyMigration("CREATE INDEX CONCURRENTLY ON visit_week (code)").assertSuccess();
      cluster.runCommand("partition", "expire", "visit_month").assertSuccess();
      cluster.waitUntilValue(
          "depot",
          "SELECT count(*) FROM rowship.migration_failure WHERE cause LIKE '%waits for the index%'",
          1);
    }
    cluster.waitUntilConverged();
    assertThat(cluster.queryString("depot", "SELECT to_regclass('visit_week')")).isNull();
  }

  @Test
  void dropsTheIndexOfAnInterruptedCommand() throws Exception {
    cluster.executeAsAdmin("head", "CREATE UNIQUE INDEX rowship_build_7 ON truck (code)");
    cluster.waitUntilValue("head", LEFTOVERS, 0);
  }

  @Test
  void defersTheIndexIfItsCorrectionIsInASnapshotThatNeedsALaterMigration() throws Exception {
    cluster.waitUntilConverged();
    cluster.kill("depot", ProcessKind.AGENT);

    cluster.execute("head", "DELETE FROM seal WHERE id = 2");
    cluster
        .applyMigration(
            "CREATE UNIQUE INDEX CONCURRENTLY seal_code ON seal (code); ALTER TABLE seal RENAME code TO number")
        .assertSuccess();
    LogStarts.raiseLogStart(cluster, "head");
    cluster.start("depot", ProcessKind.AGENT);
    assertIndexEverywhere("seal_code");
    assertThat(cluster.queryStrings("depot", "SELECT id || number FROM seal"))
        .containsExactly("1a");
  }

  private static void assertIndexEverywhere(String name) throws SQLException {
    cluster.waitUntilConverged();
    for (String office : cluster.getOfficeNames()) {
      assertThat(
              cluster.queryString(
                  office, "SELECT indisvalid FROM pg_index WHERE indexrelid = ?::regclass", name))
          .as(office)
          .isEqualTo("t");
      assertThat(cluster.queryLong(office, LEFTOVERS)).as(office).isZero();
    }
  }
}
