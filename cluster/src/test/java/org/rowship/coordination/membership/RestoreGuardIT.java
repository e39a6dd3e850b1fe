package org.rowship.coordination.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.TestCluster;

/** The owner of the tables writes while a dump is restored, before the capture triggers exist. */
class RestoreGuardIT {
  private static final String DEPOT = "depot";

  /** A dump creates the table rate before the type that depends on it. */
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\ndepot: {id: 2, parent: head}",
              "item: {}\nrate: {token: true}\nscan: {}",
              """
              CREATE TABLE item (id int PRIMARY KEY, value text);
              CREATE TABLE rate (id int PRIMARY KEY, value text);
              CREATE TABLE scan (id int PRIMARY KEY, value text) PARTITION BY RANGE (id);
              CREATE TABLE scan_all PARTITION OF scan DEFAULT
              """)
          .withSeed(
              "INSERT INTO item VALUES (1); INSERT INTO rate VALUES (1); INSERT INTO scan VALUES (1)")
          .withOtherPostgres("head");

  @Test
  void replicatedTablesRefuseWritesUntilAParallelRestoreEnds() throws Exception {
    cluster.execute(DEPOT, "CREATE TABLE note (id int); CREATE TYPE rate_change AS (old rate)");
    restoreInSections(DEPOT, 2, "--jobs=2");
  }

  @Test
  void restoreWithInsertStatementsPassesTheGuard() throws Exception {
    cluster.execute("head", "CREATE TABLE note (id int)");
    restoreInSections("head", 3, "--single-transaction", "--inserts");
  }

  @Test
  void uninstallRemovesTheGuardOfARestoreThatRefreshedNoView() throws Exception {
    try (TestCluster single =
        new TestCluster("head: {id: 1}", "item: {}", "CREATE TABLE item (id int PRIMARY KEY)")
            .start()) {
      single.executeAsAdmin("head", "REFRESH MATERIALIZED VIEW rowship.restore_end WITH NO DATA");
      Backups backups = new Backups(single, "head");
      backups.restoreDump(backups.createDump());
      assertThat(single.queryStrings("head", "SELECT nspname FROM pg_namespace"))
          .contains("rowship_restore");
      single.runCommand("uninstall", "--force", "--office", "head").assertSuccess();
      single.execute("head", "INSERT INTO item VALUES (1)");
    }
  }

  private static void restoreInSections(
      String office, int newId, String restoreOption, String... dumpOptions) throws Exception {
    cluster.waitUntilConverged();
    cluster.waitUntilFirstCopyCleanedUp(office);
    Backups backups = new Backups(cluster, office);
    Path dump = backups.createDump(dumpOptions);
    for (String section : List.of("pre-data", "data")) {
      backups.restoreDumpSection(dump, section, restoreOption);
      assertWritesRefused(office);
      cluster.execute(office, "INSERT INTO note VALUES (1)");
    }
    backups.restoreDumpSection(dump, "post-data", restoreOption);
    assertThat(cluster.queryStrings(office, "SELECT tgname FROM pg_trigger"))
        .doesNotContain("!rowship_restore_guard");
    assertThat(cluster.queryStrings(office, "SELECT nspname FROM pg_namespace"))
        .doesNotContain("rowship_restore");

    cluster.execute(office, "INSERT INTO item VALUES (%d)".formatted(newId));
    cluster.start(office, ProcessKind.AGENT);
    cluster.waitUntilConverged();
    cluster.assertCopiesEqual();
  }

  private static void assertWritesRefused(String office) {
    for (String table : List.of("item", "rate", "scan", "scan_all")) {
      for (String write :
          List.of(
              "INSERT INTO %s VALUES (9)",
              "UPDATE %s SET value = 'lost'", "DELETE FROM %s", "TRUNCATE %s")) {
        assertThatThrownBy(() -> cluster.execute(office, write.formatted(table)), write, table)
            .hasMessageContaining("while a dump is being restored");
      }
    }
  }
}
