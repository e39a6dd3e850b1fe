package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.rowship.cluster.ProcessKind;
import org.rowship.coordination.membership.Backups;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Tmpfs;

/** Faults, DDL and dumps at each step of a table exchange. */
class ExchangeFaultIT {
  /**
   * A statement of the agent that matches the pattern in {@code fault} waits, or fails with its
   * SQLSTATE.
   */
  private static final String FAULT_SCHEMA =
      """
      CREATE TABLE fault (pattern text, error_code text);
      CREATE FUNCTION inject_fault() RETURNS boolean LANGUAGE plpgsql AS $$
      DECLARE
        matched public.fault;
      BEGIN
        LOOP
          SELECT * INTO matched FROM public.fault WHERE current_query() ~ pattern;
          EXIT WHEN NOT FOUND;
          IF matched.error_code IS NOT NULL THEN
            RAISE 'injected failure' USING ERRCODE = matched.error_code;
          END IF;
          PERFORM pg_sleep(0.05);
        END LOOP;
        RETURN true;
      END $$;
      CREATE FUNCTION inject_fault_at(id int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
        BEGIN RETURN CASE WHEN id IN (1000, 1700, 5000) THEN public.inject_fault() END; END $$;
      ALTER TABLE account ADD CHECK (public.inject_fault_at(id));
      CREATE INDEX ON account (public.inject_fault_at(id));
      CREATE FUNCTION inject_fault_after_exchange() RETURNS trigger LANGUAGE plpgsql AS $$
      BEGIN
        PERFORM public.inject_fault() FROM pg_locks
        WHERE (pid, relation, mode) = (pg_backend_pid(), 'public.account'::regclass, 'AccessExclusiveLock');
        RETURN NULL;
      END $$;
      """;

  private static final String LOADING = "COPY rowship_shadow";
  private static final String COPYING = "INSERT INTO rowship_shadow.*ctid";
  private static final String INDEXING = "CREATE INDEX .* ON rowship_shadow";
  private static final String COMMITTING = "INSERT INTO rowship.knowledge";
  private static final String MOVE_FILES =
      "ALTER TABLE public.account SET TABLESPACE %1$s; ALTER INDEX public.reserve_0_pkey SET TABLESPACE %1$s";
  private static final String BALANCE = "SELECT balance FROM account WHERE id = 5000";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              SnapshotFixtures.OFFICES, AccountClients.TABLES, AccountClients.SCHEMA + FAULT_SCHEMA)
          .withSeed(AccountClients.SEED)
          .withOtherPostgres("depot");

  private String previousBalance;

  @BeforeEach
  void withholdTransfer() throws Exception {
    previousBalance = cluster.queryString("depot", BALANCE);
    SnapshotFixtures.withholdChanges(cluster, AccountClients.REMOTE_TRANSFER);
    cluster.executeAsAdmin(
        "depot",
        """
        CREATE OR REPLACE TRIGGER inject_fault AFTER INSERT ON rowship.knowledge EXECUTE FUNCTION public.inject_fault_after_exchange();
        ALTER TABLE rowship.knowledge ENABLE ALWAYS TRIGGER inject_fault
        """);
  }

  @ParameterizedTest
  @EnumSource(names = {"AGENT", "BOTH"})
  void survivesKillAtEachStep(ProcessKind kind) throws Exception {
    for (String step : List.of(LOADING, COPYING, INDEXING, COMMITTING)) {
      pauseAt(step);
      cluster.kill("depot", kind);
      cluster.start("depot", ProcessKind.DATABASE);
      cluster.execute("depot", "DELETE FROM fault");
      cluster.execute("depot", "UPDATE account SET note = concat(note, 'x') WHERE id IN (7, 1700)");
      assertThat(cluster.queryString("depot", BALANCE)).as(step).isEqualTo(previousBalance);
      assertThat(
              cluster.queryString(
                  "depot", AccountClients.IS_CONSISTENT.formatted(AccountClients.ACCOUNT_SUM)))
          .as(step)
          .isEqualTo("t");
    }
    cluster.start("depot", ProcessKind.AGENT);
    assertThat(SnapshotFixtures.waitUntilMerged(cluster)).contains("by a table exchange");
    assertThat(
            cluster.queryStrings(
                "head", "SELECT right(note, 4) FROM account WHERE id IN (7, 1700)"))
        .containsExactly("xxxx", "xxxx");
    SnapshotFixtures.checkStorage(cluster);
  }

  @Test
  void mergesInPlaceIfShadowDoesNotFit() throws Exception {
    cluster.execute("depot", "INSERT INTO fault VALUES ('" + INDEXING + "', 'disk_full')");
    cluster.start("depot", ProcessKind.AGENT);
    assertThat(SnapshotFixtures.waitUntilMerged(cluster)).contains("in place", "injected failure");
    cluster.execute("depot", "DELETE FROM fault");
  }

  @Test
  void exchangesInTablespaceUntilItsSpaceRunsOut(@TempDir Path directory) throws Exception {
    Tmpfs tmpfs = Tmpfs.mount(directory);
    try {
      Files.setOwner(
          directory, Files.getOwner(cluster.getOffice("depot").getDirectory().resolve("postgres")));
      cluster.executeAsAdmin("depot", "CREATE TABLESPACE small LOCATION '" + directory + "'");
      cluster.executeAsAdmin("depot", MOVE_FILES.formatted("small"));
      cluster.executeAsAdmin("depot", "GRANT CREATE ON TABLESPACE small TO PUBLIC");
      cluster.start("depot", ProcessKind.AGENT);
      assertThat(SnapshotFixtures.waitUntilMerged(cluster)).contains("by a table exchange");
      SnapshotFixtures.checkStorage(cluster);

      withholdTransfer();
      pauseAt(INDEXING);
      tmpfs.setFreeBytes(50 << 20);
      cluster.waitUntilValue(
          "depot", "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'", 0);
      cluster.execute("depot", "DELETE FROM fault");
      assertThat(SnapshotFixtures.waitUntilMerged(cluster))
          .contains("in place", "would leave less");
      cluster.executeAsAdmin("depot", MOVE_FILES.formatted("pg_default"));
      cluster.executeAsAdmin("depot", "DROP TABLESPACE small");
    } finally {
      tmpfs.unmount();
    }
  }

  /** The paused statement never ends, so only the watchdog can start the exchange again. */
  @Test
  void startsAgainAfterEachMigration() throws Exception {
    pauseAt(LOADING);
    for (String column : List.of("zone", "dock")) {
      cluster
          .applyMigration("ALTER TABLE account ADD " + column + " int", "--assume-current")
          .assertSuccess();
      cluster.waitUntilValue(
          "depot",
          "SELECT count(*) FROM pg_attribute WHERE attrelid = to_regclass(rowship.get_shadow_name('account'::regclass)) AND attname = '"
              + column
              + "'",
          1);
    }
    cluster.execute("depot", "DELETE FROM fault");
    assertThat(SnapshotFixtures.waitUntilMerged(cluster)).contains("by a table exchange");
  }

  @Test
  void startsAgainAfterDdl() throws Exception {
    pauseAt(INDEXING);
    cluster.execute("depot", "CREATE INDEX added ON reserve (note); DELETE FROM fault");
    assertThat(SnapshotFixtures.waitUntilMerged(cluster)).contains("by a table exchange");
    assertThat(cluster.readAgentLog("depot"))
        .contains("definition changed while its shadow was built");
    SnapshotFixtures.checkStorage(cluster);
  }

  @Test
  void restoresDumpThatSpansExchange() throws Exception {
    pauseAt(COMMITTING);
    Backups backups = new Backups(cluster, "depot");
    FutureTask<Path> dump = new FutureTask<>(backups::createDump);
    new Thread(dump).start();
    cluster.waitUntilValue(
        "depot",
        "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND application_name NOT LIKE 'rowship%' AND query LIKE 'LOCK%'",
        1);
    cluster.execute("depot", "DELETE FROM fault");
    Path file = dump.get();
    SnapshotFixtures.waitUntilMerged(cluster);

    backups.restoreDump(file);
    cluster.execute("depot", "DELETE FROM fault");
    assertThat(cluster.queryString("depot", BALANCE))
        .isEqualTo(cluster.queryString("head", BALANCE));
    assertThat(cluster.queryLong("depot", "SELECT count(*) FROM rowship.exchanged_snapshot"))
        .isOne();
    cluster.start("depot", ProcessKind.AGENT);
    SnapshotFixtures.waitUntilMerged(cluster);
    assertThat(
            cluster.queryLong(
                "depot", "SELECT count(*) FROM rowship.conflict WHERE row_key <> '{\"id\": 1700}'"))
        .isZero();
  }

  private static void pauseAt(String pattern) throws Exception {
    cluster.execute("depot", "INSERT INTO fault VALUES ('" + pattern + "')");
    cluster.start("depot", ProcessKind.AGENT);
    cluster.waitUntilValue(
        "depot",
        "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query ~ '"
            + pattern
            + "'",
        "t");
  }
}
