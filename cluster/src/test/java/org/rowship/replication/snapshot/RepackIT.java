package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** Before a large merge, rows are moved within the tables that gain from it, without any effect. */
class RepackIT {
  /** Pauses a move of the rows 20,000 to 20,200 for as long as the test holds the advisory lock. */
  private static final String SCHEMA =
      """
      CREATE TABLE item (id bigint PRIMARY KEY, label text, edit_count int NOT NULL) PARTITION BY RANGE (id);
      CREATE TABLE item_updated PARTITION OF item FOR VALUES FROM (0) TO (60000) WITH (fillfactor = 95);
      CREATE TABLE item_unchanged PARTITION OF item FOR VALUES FROM (60000) TO (80000);
      CREATE TABLE item_inserted PARTITION OF item DEFAULT;
      CREATE INDEX ON item (label);
      CREATE TABLE reindexed (id bigint PRIMARY KEY, edit_count int NOT NULL);
      CREATE INDEX ON reindexed ((edit_count + 1));
      CREATE TABLE observed (id bigint PRIMARY KEY, edit_count int NOT NULL);
      CREATE TRIGGER observe BEFORE UPDATE ON observed FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
      ALTER TABLE observed ENABLE REPLICA TRIGGER observe;
      CREATE FUNCTION pause_at(id bigint, edit_count int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
      BEGIN
        WHILE id BETWEEN 20000 AND 20200 AND edit_count = 0 AND NOT pg_try_advisory_xact_lock_shared(1) LOOP
          PERFORM pg_sleep(0.05);
        END LOOP;
        RETURN true;
      END $$;
      ALTER TABLE item ADD CHECK (public.pause_at(id, edit_count));
      """;

  private static final String SEED =
      """
      INSERT INTO item SELECT i, 'label ' || i, 0 FROM generate_series(0, 89999) i;
      INSERT INTO reindexed SELECT generate_series(1, 20000), 0;
      INSERT INTO observed SELECT generate_series(1, 10000), 0;
      """;

  private static final String BACKLOG =
      """
      UPDATE item SET edit_count = 1 WHERE id < 60000;
      INSERT INTO item SELECT i, 'label ' || i, 1 FROM generate_series(90000, 119999) i;
      UPDATE reindexed SET edit_count = 1; UPDATE observed SET edit_count = 1;
      """;

  private static final String OPTIONS =
      "SELECT coalesce(string_agg(relname || reloptions::text, ' '), '') FROM pg_class WHERE relnamespace = 'public'::regnamespace";

  private static final String PAUSED_SESSIONS =
      "FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query LIKE '%SKIP LOCKED%'";

  private static final String CHECKSUM = "SELECT sum(hashtext(item::text)) FROM item";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\ndepot: {id: 2, parent: head}\n",
              "item: {}\nreindexed: {}\nobserved: {}",
              SCHEMA)
          .withSeed(SEED)
          .withPostgresSetting("autovacuum", "off");

  @Test
  void keepsRowsAndRestoresFillfactorAfterCrash() throws Exception {
    cluster.kill("depot", ProcessKind.AGENT);
    cluster.execute("head", BACKLOG);
    cluster.waitUntilValue("head", "SELECT max(row_total) >= 120000 FROM rowship.segment", "t");
    cluster.kill("head", ProcessKind.AGENT);
    cluster.executeAsAdmin(
        "head",
        "INSERT INTO rowship.knowledge SELECT 'floor', encoded FROM rowship.knowledge WHERE kind = 'applied'");
    cluster.start("head", ProcessKind.AGENT);
    cluster.execute("depot", "UPDATE item SET edit_count = 7 WHERE id = 5");
    long checksum = cluster.queryLong("depot", CHECKSUM);

    try (Connection application = cluster.connect("depot")) {
      // The row lock must not stop the repack before it reaches the paused rows.
      application.setAutoCommit(false);
      Sql.execute(
          application,
          "SELECT pg_advisory_xact_lock(1); SELECT FROM item WHERE id < 500 FOR UPDATE");
      startTransferAndAssertEstimate();
      cluster.waitUntilValue(
          "depot", "SELECT (" + OPTIONS + ") ~ '^item_updated.fillfactor=[45].}$'", "t");
      waitUntilPaused();
      assertThat(cluster.queryLong("depot", CHECKSUM)).isEqualTo(checksum);
      cluster.cutLink("depot");
      cluster.kill("depot", ProcessKind.AGENT);
      application.rollback();
    }
    cluster.start("depot", ProcessKind.AGENT);
    cluster.waitUntilValue("depot", OPTIONS, "item_updated{fillfactor=95}");
    assertThat(cluster.queryLong("depot", CHECKSUM)).isEqualTo(checksum);

    cluster.healLink("depot");
    cluster.waitUntilConverged();
    cluster.assertCopiesEqual();
    cluster.waitUntilValue("depot", OPTIONS, "item_updated{fillfactor=95}");
    cluster.waitUntilValue("head", "SELECT count(*) FROM rowship.conflict", 1);
    assertThat(
            cluster.queryLong("depot", "SELECT max(row_total) FROM rowship.segment WHERE lane = 2"))
        .isEqualTo(1);
    // A backend reports its statistics when it exits.
    cluster.kill("depot", ProcessKind.AGENT);
    cluster.waitUntilValue(
        "depot", "SELECT pg_stat_get_tuples_hot_updated('item_updated'::regclass) > 40000", "t");
    cluster.waitUntilValue(
        "depot",
        "SELECT string_agg(n_tup_upd::text, ' ' ORDER BY relname) FROM pg_stat_user_tables WHERE schemaname = 'public' AND relname !~ '^item(_updated)?$'",
        "0 0 10000 20000");
    cluster.start("depot", ProcessKind.AGENT);
  }

  /**
   * The sender reads evicted rows after it has sampled the state, so this lock pauses its build.
   */
  private static void startTransferAndAssertEstimate() throws Exception {
    try (Connection admin = cluster.connectAsAdmin("head")) {
      admin.setAutoCommit(false);
      Sql.execute(admin, "LOCK TABLE rowship.violation");
      cluster.start("depot", ProcessKind.AGENT);
      cluster.waitUntilValue(
          "depot",
          "SELECT coalesce(max((state_transfers -> 0 ->> 'total_rows')::int), 0) BETWEEN 110000 AND 130000 FROM rowship.office_status",
          "t");
    }
  }

  private static void waitUntilPaused() throws Exception {
    try (Connection admin = cluster.connectAsAdmin("depot")) {
      Waits.waitUntilAsserted(
          () ->
              assertThat(Sql.queryBoolean(admin, "SELECT count(*) > 0 " + PAUSED_SESSIONS))
                  .isTrue());
    }
  }
}
