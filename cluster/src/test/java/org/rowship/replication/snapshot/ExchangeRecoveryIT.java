package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Tmpfs;

/** A crash during a repeated exchange, on a disk that has space for only one shadow. */
class ExchangeRecoveryIT {
  /** The build of the shadow's index waits while {@code pause} has a row. */
  private static final String SCHEMA =
      """
      CREATE TABLE item (id int PRIMARY KEY, version int, note text);
      CREATE TABLE pause ();
      CREATE FUNCTION await_resume(id int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
        BEGIN RETURN CASE WHEN id = 1 THEN public.sleep_while_paused() END; END $$;
      CREATE FUNCTION sleep_while_paused() RETURNS boolean LANGUAGE plpgsql AS $$
      BEGIN
        WHILE current_query() ~ 'CREATE INDEX .* ON rowship_shadow' AND EXISTS (TABLE public.pause) LOOP
          PERFORM pg_sleep(0.05);
        END LOOP;
        RETURN true;
      END $$;
      CREATE INDEX ON item (public.await_resume(id));
      """;

  private static final String PAUSED_SHADOW =
      "SELECT coalesce((SELECT max(to_regclass(rowship.get_shadow_name('item'::regclass))::oid::int8) FROM pg_stat_activity WHERE wait_event = 'PgSleep'), 0)";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(SnapshotFixtures.OFFICES, "item: {}", SCHEMA)
          .withSeed(
              "INSERT INTO item SELECT i, 0, repeat('x', 1500) FROM generate_series(1, 40000) i")
          .withPostgresSetting("max_wal_size", "4GB")
          .withPostgresSetting("checkpoint_timeout", "1h");

  @Test
  void recoversFromCrashAfterDroppedShadow(@TempDir Path directory) throws Exception {
    Tmpfs tmpfs = Tmpfs.mount(directory);
    try {
      SnapshotFixtures.withholdChanges(cluster, "UPDATE item SET version = 1");
      Files.setOwner(
          directory, Files.getOwner(cluster.getOffice("depot").getDirectory().resolve("postgres")));
      cluster.executeAsAdmin("depot", "CREATE TABLESPACE small LOCATION '" + directory + "'");
      cluster.executeAsAdmin(
          "depot",
          "ALTER TABLE public.item SET TABLESPACE small; GRANT CREATE ON TABLESPACE small TO PUBLIC");
      cluster.execute("depot", "INSERT INTO pause DEFAULT VALUES");
      tmpfs.setFreeBytes(cluster.queryLong("depot", "SELECT pg_table_size('item') * 3 / 2"));
      cluster.start("depot", ProcessKind.AGENT);
      cluster.waitUntilValue("depot", "SELECT (" + PAUSED_SHADOW + ") > 0", "t");
      long firstShadowId = cluster.queryLong("depot", PAUSED_SHADOW);

      cluster.executeAsAdmin(
          "depot",
          "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'PgSleep'");
      cluster.waitUntilValue("depot", "SELECT (" + PAUSED_SHADOW + ") > " + firstShadowId, "t");
      // This commit flushes the WAL of the second load.
      cluster.execute("depot", "INSERT INTO item VALUES (0, 1)");
      cluster.kill("depot", ProcessKind.BOTH);

      cluster.start("depot", ProcessKind.DATABASE);
      cluster.execute("depot", "DELETE FROM pause");
      cluster.start("depot", ProcessKind.AGENT);
      assertThat(SnapshotFixtures.waitUntilMerged(cluster)).contains("by a table exchange");
      assertThat(cluster.queryLong("depot", "SELECT sum(version) FROM item")).isEqualTo(40_001);
      cluster.executeAsAdmin("depot", "ALTER TABLE public.item SET TABLESPACE pg_default");
      cluster.executeAsAdmin("depot", "DROP TABLESPACE small");
    } finally {
      tmpfs.unmount();
    }
  }
}
