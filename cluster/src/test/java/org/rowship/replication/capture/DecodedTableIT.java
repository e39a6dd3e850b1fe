package org.rowship.replication.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.sql.Connection;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.testing.Standby;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** A logical slot without a publication decodes no filler row. */
class DecodedTableIT {
  private static final String NEEDS_PLACEHOLDERS =
      "SELECT rowship.query_placeholder_need('public.item', false)";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\ndepot: {id: 2, parent: head}",
              "item: {}",
              "CREATE TABLE item (id int PRIMARY KEY, amount int NOT NULL)")
          .withOtherPostgres("depot");

  @Test
  void usesPlaceholdersWhileSlotExists() throws Exception {
    try (Connection writer = cluster.connect("head");
        Connection admin = cluster.connectAsAdmin("head")) {
      Sql.execute(writer, "INSERT INTO item VALUES (1, 70)");
      Sql.execute(admin, "SELECT pg_create_logical_replication_slot('audit', 'test_decoding')");
      waitUntilPlaceholderNeed(admin, true);

      Sql.execute(writer, "INSERT INTO item VALUES (2, 70)");
      cluster.execute("depot", "INSERT INTO item VALUES (3, 70); DELETE FROM item WHERE id = 3");
      cluster.waitUntilConverged();
      List<String> changes =
          Sql.queryStrings(
              admin, "SELECT data FROM pg_logical_slot_get_changes('audit', NULL, NULL)");
      assertThat(changes)
          .filteredOn(change -> change.startsWith("table public.item: INSERT"))
          .isNotEmpty()
          .allMatch(change -> change.contains("amount[integer]:70"));
      assertThat(changes)
          .as("the placeholder of key 2, from a session with a cached plan")
          .anyMatch(change -> change.matches("table rowship.tombstone_.*INSERT.*x0{15}2'.*"));

      Sql.execute(admin, "SELECT pg_drop_replication_slot('audit')");
      waitUntilPlaceholderNeed(admin, false);
    }
  }

  @Test
  void writesNoFillerRowWhileWriterDelaysSwitch() throws Exception {
    try (Connection writer = cluster.connect("head");
        Connection admin = cluster.connectAsAdmin("head")) {
      // The slot's creation would wait for a transaction that has an ID.
      Sql.execute(writer, "BEGIN; LOCK TABLE item IN ROW EXCLUSIVE MODE");
      Sql.execute(
          admin, "SELECT pg_create_logical_replication_slot('feed', 'test_decoding', true)");
      cluster.execute(
          "depot",
          "INSERT INTO item VALUES (4, 70); DELETE FROM item WHERE id = 4; INSERT INTO item VALUES (5, 70)");
      // The log has only a blocked channel's first cause, which can be a lock timeout.
      Waits.waitUntilAsserted(
          () ->
              assertThat(
                      cluster.runCommand("status").stdout().contains("awaits a SHARE lock")
                          || Sql.queryBoolean(
                              admin, "SELECT EXISTS (SELECT FROM public.item WHERE id = 5)"))
                  .isTrue());
      Sql.execute(writer, "COMMIT");
      cluster.waitUntilConverged();

      assertThat(
              Sql.queryStrings(
                  admin,
                  "SELECT data FROM pg_logical_slot_get_changes('feed', NULL, NULL) WHERE data LIKE 'table public.item: INSERT%'"))
          .isNotEmpty()
          .allMatch(change -> change.contains("amount[integer]:70"));
      Sql.execute(admin, "SELECT pg_drop_replication_slot('feed')");
      waitUntilPlaceholderNeed(admin, false);
    }
  }

  @Test
  void usesPlaceholdersWhileAStandbyHasALogicalSlot() throws Exception {
    assumeTrue(cluster.queryLong("depot", "SHOW server_version_num") >= 160000);
    try (Connection admin = cluster.connectAsAdmin("depot")) {
      Sql.execute(admin, "SELECT pg_create_physical_replication_slot('standby', true)");
      try (Standby standby = Standby.start(cluster, "depot");
          Connection decoder = new Database(standby.server().getAdminUrl()).connectWithDefaults()) {
        Sql.execute(decoder, "ALTER SYSTEM SET primary_slot_name = 'standby'");
        Sql.execute(decoder, "SELECT pg_reload_conf()");
        cluster.waitUntilValue(
            "depot", "SELECT count(xmin) FROM pg_replication_slots WHERE slot_name = 'standby'", 1);
        assertThat(Sql.queryStrings(admin, "SELECT rowship.find_decoded_tables()")).isEmpty();

        FutureTask<Boolean> creation =
            new FutureTask<>(
                () ->
                    Sql.queryBoolean(
                        decoder,
                        "SELECT lsn IS NOT NULL FROM pg_create_logical_replication_slot('audit', 'test_decoding')"));
        new Thread(creation).start();
        Waits.waitUntilAsserted(
            () -> {
              Sql.execute(admin, "SELECT pg_log_standby_snapshot()");
              assertThat(creation).isDone();
            });
        assertThat(creation.get()).isTrue();
        waitUntilPlaceholderNeed(admin, true);
      }
      Waits.waitUntilAsserted(
          () -> Sql.execute(admin, "SELECT pg_drop_replication_slot('standby')"));
      waitUntilPlaceholderNeed(admin, false);
    }
  }

  private static void waitUntilPlaceholderNeed(Connection admin, boolean expected) {
    Waits.waitUntilAsserted(
        () -> assertThat(Sql.queryBoolean(admin, NEEDS_PLACEHOLDERS)).isEqualTo(expected));
  }
}
