package org.rowship.replication.capture;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.testing.Standby;
import org.rowship.testing.TestCluster;

/** A standby replays the lock of a {@code TRUNCATE}, and cancels a dump that blocks it. */
class StandbyDumpIT {
  static final String INSERT_2_MB =
      "INSERT INTO item SELECT rowship.next_key(), (SELECT string_agg(md5(random()::text || i || j), '') FROM generate_series(1, 32) j) FROM generate_series(1, 2000) i";
  static final String OUTBOX_FILES =
      "SELECT array_agg(pg_relation_filenode('rowship.outbox_' || i))::text FROM generate_series(0, 2) i";

  @RegisterExtension static final TestCluster cluster = createCluster();

  static TestCluster createCluster() {
    return new TestCluster(
        "head: {id: 1}", "item: {}", "CREATE TABLE item (id bigint PRIMARY KEY, body text)");
  }

  /** A dump whose snapshot precedes the replay of a {@code TRUNCATE} would lack outbox entries. */
  @Test
  void doesNotTruncateOutboxBesideStandbyWithoutFeedback() throws Exception {
    try (TestCluster primary = createCluster().start();
        Standby standby = Standby.start(primary, "head")) {
      try (Connection connection = new Database(standby.server().getAdminUrl()).connect()) {
        Sql.execute(connection, "ALTER SYSTEM SET hot_standby_feedback = off");
        Sql.execute(connection, "SELECT pg_reload_conf()");
      }
      primary.waitUntilValue(
          "head",
          "SELECT count(backend_xmin) FROM pg_stat_activity WHERE backend_type = 'walsender' AND datname IS NULL",
          0);
      String files = primary.queryString("head", OUTBOX_FILES);
      primary.execute("head", INSERT_2_MB);
      primary.waitUntilValue("head", "SELECT count(*) FROM rowship.outbox WHERE table_id <> 0", 0);

      assertThat(primary.queryString("head", OUTBOX_FILES)).isEqualTo(files);
    }
  }

  @Test
  void emptiesOutboxWithoutTruncationBesideStandby() throws Exception {
    String files = cluster.queryString("head", OUTBOX_FILES);
    try (Standby standby = Standby.start(cluster, "head");
        Connection dump = new Database(standby.server().getAdminUrl()).connectWithDefaults()) {
      Sql.execute(dump, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE rowship.outbox");
      cluster.execute("head", INSERT_2_MB);
      cluster.waitUntilValue("head", "SELECT count(*) FROM rowship.outbox WHERE table_id <> 0", 0);

      assertThat(cluster.queryString("head", OUTBOX_FILES)).isEqualTo(files);
      assertThat(Sql.queryLong(dump, "SELECT count(*) FROM item")).isZero();
    }
    cluster.waitUntilValue("head", OUTBOX_FILES.replace("::text", "::text = '" + files + "'"), "f");
  }
}
