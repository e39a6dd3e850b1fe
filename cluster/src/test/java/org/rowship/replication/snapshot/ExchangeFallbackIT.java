package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.ConnectionWorkers;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** Where an exchange cannot finish, the merge in place does, and hides no row from a writer. */
class ExchangeFallbackIT {
  private static final String SCHEMA =
      """
      CREATE TABLE item (id int PRIMARY KEY, edit_count int DEFAULT 0);
      CREATE TABLE note (id bigint PRIMARY KEY);
      CREATE TABLE scan (id int PRIMARY KEY) PARTITION BY HASH (id);
      DO $$ BEGIN
        FOR remainder IN 0..29 LOOP
          EXECUTE format('CREATE TABLE scan_%s PARTITION OF scan FOR VALUES WITH (MODULUS 30, REMAINDER %1$s)', remainder);
        END LOOP;
      END $$;
      CREATE FUNCTION check_parcel(id int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$
      BEGIN
        IF current_query() ~ 'CREATE INDEX' THEN
          RAISE configuration_limit_exceeded;
        END IF;
        RETURN id;
      END $$;
      CREATE TABLE parcel (id int PRIMARY KEY);
      CREATE INDEX ON parcel (public.check_parcel(id));
      CREATE FUNCTION pause_at(id int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
      BEGIN
        WHILE id = 8000 AND NOT pg_try_advisory_xact_lock_shared(1) LOOP
          PERFORM pg_sleep(0.05);
        END LOOP;
        RETURN true;
      END $$;
      CREATE TABLE truck (id int PRIMARY KEY CHECK (public.pause_at(id)), trailer int UNIQUE, remark text);
      """;
  private static final String CHANGE_ITEMS = "UPDATE item SET edit_count = edit_count + 1";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              SnapshotFixtures.OFFICES,
              "item: {}\nnote: {}\nscan: {}\nparcel: {}\ntruck: {}",
              SCHEMA)
          .withSeed(
              "INSERT INTO item SELECT generate_series(1, 30000); INSERT INTO truck VALUES (1, 10), (2, 20)");

  /** An agent that is killed just after its first copy still has that exchange's shadows. */
  @BeforeEach
  void resetDepot() throws Exception {
    cluster.executeAsAdmin("depot", "DROP FUNCTION IF EXISTS public.refuse_drop CASCADE");
    SnapshotFixtures.waitUntilMerged(cluster);
  }

  @Test
  void stopsWaitingForReportBesideWriter() throws Exception {
    SnapshotFixtures.withholdChanges(cluster, CHANGE_ITEMS);
    try (Connection report = cluster.connect("depot")) {
      Sql.execute(report, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      startDepotBesideWriter("SELECT edit_count FROM item WHERE id = 1");
    }
    assertThat(SnapshotFixtures.waitUntilMerged(cluster)).contains("in place");
  }

  @Test
  void refusesExchangeAboveConnectionLimit() throws Exception {
    String setLimit =
        "ALTER DATABASE "
            + cluster.queryString("depot", "SELECT current_database()")
            + " CONNECTION LIMIT ";
    SnapshotFixtures.withholdChanges(cluster, "INSERT INTO scan SELECT generate_series(1, 30000)");
    cluster.executeAsAdmin("depot", setLimit + 40);
    startDepotBesideWriter("SELECT count(*) FROM scan");
    cluster.executeAsAdmin("depot", setLimit + -1);
    assertThat(SnapshotFixtures.waitUntilMerged(cluster)).contains("in place", "CONNECTION LIMIT");
  }

  @Test
  void refusesExchangeIfShadowsCannotBeDropped() throws Exception {
    SnapshotFixtures.withholdChanges(cluster, CHANGE_ITEMS);
    cluster.executeAsAdmin(
        "depot",
        """
        CREATE FUNCTION public.refuse_drop() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN RAISE insufficient_privilege; END';
        CREATE EVENT TRIGGER refuse_drop ON ddl_command_start WHEN TAG IN ('DROP TABLE') EXECUTE FUNCTION public.refuse_drop();
        ALTER EVENT TRIGGER refuse_drop ENABLE ALWAYS
        """);
    cluster.start("depot", ProcessKind.AGENT);
    assertThat(SnapshotFixtures.waitUntilMerged(cluster))
        .contains("in place", "could not be dropped");
  }

  @Test
  void finishesFirstCopyIfShadowsCannotBeIndexed() throws Exception {
    cluster.execute("head", "INSERT INTO parcel SELECT generate_series(1, 70000)");
    cluster.deleteDisk("depot");
    cluster.start("depot", ProcessKind.BOTH);
    assertThat(SnapshotFixtures.waitUntilMerged(cluster))
        .contains("in place", "the table exchange failed");
  }

  @Test
  void failsAgainAfterFailureOfWorker() throws Exception {
    try (ConnectionWorkers workers =
        new ConnectionWorkers("test", List.of(cluster.connect("depot")))) {
      workers.submit(connection -> Sql.execute(connection, "SELECT 1 / 0"));
      assertThatThrownBy(workers::finish).hasMessageContaining("division by zero");
      assertTimeoutPreemptively(
          TestCluster.TIMEOUT,
          () -> assertThatThrownBy(workers::finish).isInstanceOf(SQLException.class));
    }
  }

  @Test
  void writerFindsRowThatMergeEvictsAndReplaces() throws Exception {
    SnapshotFixtures.withholdChanges(
        cluster,
        """
        UPDATE truck SET trailer = NULL WHERE id = 2; UPDATE truck SET trailer = 20 WHERE id = 1; UPDATE truck SET trailer = 10 WHERE id = 2;
        INSERT INTO truck SELECT generate_series(3, 8000), NULL, repeat('x', 200)
        """);
    try (Connection pause = cluster.connect("depot");
        Connection writer = cluster.connect("depot")) {
      Sql.execute(pause, "SELECT pg_advisory_lock(1)");
      cluster.start("depot", ProcessKind.AGENT);
      cluster.waitUntilValue(
          "depot", "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'", 1);
      int writerPid = Sql.queryInt(writer, "SELECT pg_backend_pid()");
      FutureTask<Integer> update =
          new FutureTask<>(
              () -> Sql.update(writer, "UPDATE truck SET remark = 'found' WHERE id IN (1, 2)"));
      new Thread(update).start();
      cluster.waitUntilValue(
          "depot", "SELECT wait_event_type FROM pg_stat_activity WHERE pid = " + writerPid, "Lock");
      Sql.execute(pause, "SELECT pg_advisory_unlock(1)");
      assertThat(update.get()).isEqualTo(2);
    }
    assertThat(SnapshotFixtures.waitUntilMerged(cluster)).contains("in place");
  }

  /** Keeps writing at the depot until {@code query} has the same value as at the head office. */
  private static void startDepotBesideWriter(String query) throws Exception {
    String expected = cluster.queryString("head", query);
    cluster.start("depot", ProcessKind.AGENT);
    Waits.waitUntilAsserted(
        () -> {
          cluster.execute("depot", "INSERT INTO note VALUES (rowship.next_key())");
          assertThat(cluster.queryString("depot", query)).isEqualTo(expected);
        });
  }
}
