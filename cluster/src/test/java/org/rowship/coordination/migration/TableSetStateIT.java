package org.rowship.coordination.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.coordination.membership.Backups;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.storage.catalog.SchemaVersion;
import org.rowship.testing.TestCluster;

/** The steps of {@code table add} and {@code table remove} that depend on one office's state. */
final class TableSetStateIT {
  private static final String DIGEST =
      "SELECT md5(string_agg(t::text, '' ORDER BY id)) FROM note t WHERE id NOT IN (3, 4)";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\ndepot: {id: 2, parent: head}",
              "item: {}\nnote: {}\nmemo: {}\nrate: {token: true}",
              """
              CREATE TABLE item (id int PRIMARY KEY);
              CREATE TABLE note (site text COLLATE "en-x-icu", id int, body text, day date DEFAULT now(), weight numeric DEFAULT 1.50, PRIMARY KEY (site, id));
              CREATE TABLE memo (id int PRIMARY KEY);
              CREATE TABLE rate (id int PRIMARY KEY);
              CREATE TABLE invoice (id int PRIMARY KEY);
              """)
          .withOtherPostgres("depot")
          .withSeed(
              "INSERT INTO note (site, id, body) SELECT (ARRAY['a', 'B', 'c'])[id % 3 + 1], id, 'seed' FROM generate_series(1, 12000) id");

  @Test
  void copiesTheUnchangedTablesToAnOfficeThatGetsASnapshot() throws Exception {
    Backups backups = new Backups(cluster, "depot");
    Path backup = backups.createBaseBackup();
    for (String statement :
        List.of(
            "UPDATE note SET body = 'later' WHERE id = 1",
            "DELETE FROM note WHERE id = 2",
            "INSERT INTO memo VALUES (1)")) {
      cluster.execute("depot", statement);
      cluster.waitUntilConverged();
    }
    // The head office then keeps no copy of the removed tables.
    cluster.executeAsAdmin("head", "UPDATE rowship.retention SET resolved_conflict_age = '0'");
    cluster.runCommand("table", "remove", "note", "memo", "rate").assertSuccess();
    cluster.waitUntilConverged();
    cluster.execute("head", "INSERT INTO memo VALUES (2); INSERT INTO rate VALUES (2)");
    cluster.executeAsAdmin("head", "UPDATE rowship.retention SET recent_log_age = '0'");
    cluster.waitUntilValue("head", "SELECT count(*) <= 1 FROM rowship.segment WHERE lane = 2", "t");

    backups.restoreBaseBackup(backup);
    cluster.start("depot", ProcessKind.DATABASE);
    cluster.execute(
        "depot", "UPDATE note SET body = 'restored' WHERE id = 3; DELETE FROM note WHERE id = 4");
    cluster.start("depot", ProcessKind.AGENT);

    cluster.runCommand("wait").assertFailure("its table public.memo lacks changes");
    assertThat(cluster.queryString("depot", DIGEST)).isEqualTo(cluster.queryString("head", DIGEST));
    assertThat(cluster.queryStrings("depot", "SELECT body FROM note WHERE id < 5 ORDER BY id"))
        .containsExactly("later", "restored");
    assertThat(cluster.queryStrings("depot", "TABLE rowship.stale_table"))
        .containsExactly("public.memo");
    cluster.executeAsAdmin("depot", "DELETE FROM rowship.stale_table");
    cluster.runCommand("wait").assertSuccess();
  }

  @Test
  void copiesNoTableThatWouldFillTheDisk() throws Exception {
    try (Connection head =
        new Database(cluster.getOffice("head").getServer().getAdminUrl()).connect()) {
      head.setAutoCommit(false);
      Sql.execute(head, "INSERT INTO public.item (id) SELECT generate_series(1, 100)");
      SchemaVersion table =
          CatalogReader.readCatalog(head).getUserTable("public.item").schemaVersion();
      FinalCopies.createCopy(head, table, 50_000);
      assertThat(FinalCopies.readPage(head, table.id(), 0)).isEmpty();
      FinalCopies.createCopy(head, table, 500_000);
      assertThat(FinalCopies.readPage(head, table.id(), 0)).hasSize(100);
      head.rollback();
    }
  }

  @Test
  void addsNoTableThatWouldStopASubscriber() throws Exception {
    for (String office : cluster.getOfficeNames()) {
      cluster.executeAsAdmin(office, "CREATE PUBLICATION warehouse FOR TABLE invoice");
      cluster.executeAsAdmin(
          office, "SELECT pg_create_logical_replication_slot('warehouse', 'pgoutput')");
    }
    cluster.runCommand("table", "add", "invoice").assertFailure("publication warehouse");
    cluster.executeAsAdmin("head", "ALTER PUBLICATION warehouse SET TABLE invoice (id)");
    cluster.runCommand("table", "add", "invoice").assertSuccess();
    cluster.waitUntilValue(
        "depot",
        "SELECT bool_or(cause ~ 'publication warehouse') FROM rowship.migration_failure",
        "t");

    cluster.executeAsAdmin(
        "depot", "COMMENT ON PUBLICATION warehouse IS 'rowship: stamp columns accepted'");

    cluster.runCommand("wait").assertSuccess();
    for (String office : cluster.getOfficeNames()) {
      cluster.executeAsAdmin(
          office, "DROP PUBLICATION warehouse; SELECT pg_drop_replication_slot('warehouse')");
    }
  }
}
