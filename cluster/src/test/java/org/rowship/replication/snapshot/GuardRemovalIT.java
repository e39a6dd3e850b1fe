package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.Writer;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Database;
import org.rowship.platform.database.Sql;
import org.rowship.storage.catalog.CatalogReader;
import org.rowship.testing.Standby;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** An open transaction keeps the first copy's policies on a table after that copy. */
class GuardRemovalIT {
  private static final String GUARDED_TABLES =
      "SELECT string_agg(relation::text, ',') FROM rowship.guarded_table";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN,
              "item: {}\nrate: {}",
              "CREATE TABLE item (id int PRIMARY KEY, name text); CREATE TABLE rate (id int PRIMARY KEY, name text)")
          .withSeed("INSERT INTO item VALUES (1); INSERT INTO rate VALUES (1)");

  @Test
  void listsConflictsOfALockedTableAndReleasesTheOthers() throws Exception {
    for (String table : List.of("item", "rate")) {
      cluster.waitUntilConverged();
      cluster.kill("depot-1", ProcessKind.AGENT);
      // The state between the copy's commit and the removal.
      try (Connection admin = cluster.connectAsAdmin("depot-1")) {
        Sql.execute(admin, "SET session_replication_role = replica");
        FirstCopyGuard.installPolicies(admin);
      }
      try (Connection application = cluster.connect("depot-1")) {
        Sql.execute(application, "UPDATE " + table + " SET name = 'loser'");
        cluster.execute("head", "UPDATE " + table + " SET name = 'winner'");
        Sql.execute(application, "BEGIN; TABLE " + table);
        cluster.start("depot-1", ProcessKind.AGENT);
        String conflictCount =
            "SELECT count(*) FROM rowship.conflict WHERE table_name = '" + table + "'";
        cluster.waitUntilValue("depot-1", conflictCount, 1);

        assertThat(Sql.queryLong(application, conflictCount)).isEqualTo(1);
        cluster.waitUntilValue("depot-1", GUARDED_TABLES, table);
      }
    }
  }

  /** pg_dump lists the checks in its MVCC snapshot, and reads their current definitions. */
  @Test
  void keepsPlannerChecksWhileADumpRuns() throws Exception {
    cluster.waitUntilFirstCopyCleanedUp("depot-1");
    cluster.kill("depot-1", ProcessKind.AGENT);
    try (Connection admin = cluster.connectAsAdmin("depot-1");
        Connection dump = cluster.connectAsAdmin("depot-1")) {
      Sql.execute(admin, "SET session_replication_role = replica");
      FirstCopyGuard.installPlannerCheck(
          admin, CatalogReader.readCatalog(admin).getUserTables().get(0));
      Sql.execute(dump, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE pg_extension");
      GuardRemoval removal = new GuardRemoval();

      Waits.waitUntilAsserted(() -> assertThat(removal.tryRemovePolicies(admin)).isTrue());

      assertThat(FirstCopyGuard.readPlannerCheckRemovals(admin)).hasSize(1);
    }
    cluster.start("depot-1", ProcessKind.AGENT);
    cluster.waitUntilFirstCopyCleanedUp("depot-1");
  }

  @Test
  void keepsPoliciesUntilOlderSnapshotOfStandbyHasEnded() throws Exception {
    cluster.waitUntilConverged();
    cluster.kill("depot-1", ProcessKind.AGENT);
    String role =
        cluster.queryString(
            "depot-1", "SELECT relowner::regrole FROM pg_class WHERE oid = 'item'::regclass");
    try (Connection admin = cluster.connectAsAdmin("depot-1")) {
      Sql.execute(
          admin,
          "SET session_replication_role = replica; UPDATE rowship.local_state SET has_rows = false");
      FirstCopyGuard.installPolicies(admin);
      try (Standby standby = Standby.start(cluster, "depot-1");
          Connection reader = new Database(standby.server().getAdminUrl()).connectWithDefaults()) {
        Sql.execute(reader, "SET ROLE " + role);
        Sql.execute(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
        // The first copy commits.
        Sql.execute(admin, "UPDATE rowship.local_state SET has_rows = true");
        GuardRemoval removal = new GuardRemoval();
        for (int attempt = 0; attempt < 10; attempt++) {
          assertThat(removal.tryRemovePolicies(admin)).isFalse();
        }

        CopyManager export = reader.unwrap(PGConnection.class).getCopyAPI();
        assertThatThrownBy(() -> export.copyOut("COPY item TO STDOUT", Writer.nullWriter()))
            .hasMessageContaining("first copy");
        Sql.execute(reader, "ROLLBACK");
        Waits.waitUntilAsserted(() -> assertThat(removal.tryRemovePolicies(admin)).isTrue());
      }
    }
    cluster.start("depot-1", ProcessKind.AGENT);
  }
}
