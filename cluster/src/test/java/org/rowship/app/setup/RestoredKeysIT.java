package org.rowship.app.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.rowship.cluster.ProcessKind.AGENT;
import static org.rowship.cluster.ProcessKind.BOTH;
import static org.rowship.cluster.ProcessKind.DATABASE;
import static org.rowship.testing.Waits.waitUntilAsserted;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.coordination.membership.Backups;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** No sequence gives a key again after a restore. */
final class RestoredKeysIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}\ndepot: {id: 2, parent: head}",
          "parcel: {}\nparcel_line: {}\ncustomer: {}\nitem: {}\nbadge: {}",
          """
          CREATE TABLE parcel (id bigserial PRIMARY KEY, note text);
          CREATE TABLE parcel_line (parcel_id bigint REFERENCES parcel, number int, PRIMARY KEY (parcel_id, number));
          CREATE SEQUENCE customer_seq INCREMENT 50; CREATE TABLE customer (id bigint PRIMARY KEY);
          CREATE TABLE item (id bigserial PRIMARY KEY);
          CREATE TABLE badge (id serial PRIMARY KEY); COMMENT ON SEQUENCE badge_id_seq IS 'rowship: 32-bit'
          """);

  private static void assertStale(String statement) {
    assertThatThrownBy(() -> cluster.execute("depot", statement))
        .extracting("SQLState")
        .isEqualTo("40001");
  }

  /** Waits until the agent has seen the current value of each sequence. */
  private static void waitUntilRecorded() throws Exception {
    cluster.waitUntilConverged();
    String query =
        "SELECT sequence, rowship.get_origin(), counter FROM rowship.list_ranged_sequences() EXCEPT SELECT sequence, origin, counter FROM rowship.sequence_position";
    try (Connection admin = cluster.connectAsAdmin("depot")) {
      waitUntilAsserted(() -> assertThat(Sql.queryStrings(admin, query)).isEmpty());
    }
  }

  private static void restoreSnapshot(Path copy) throws Exception {
    cluster.restoreDisk("depot", copy);
    cluster.start("depot", DATABASE);
  }

  @Test
  void diskSnapshotGivesNoSavedKeyBeforeTheAgentStarts() throws Exception {
    String insert = "INSERT INTO item VALUES (nextval('item_id_seq'))";
    waitUntilRecorded();
    Path copy = cluster.copyDisk("depot");
    for (int restoreIndex = 0; restoreIndex < 2; restoreIndex++) {
      restoreSnapshot(copy);
      assertStale(insert);
      cluster.execute("depot", insert + "; INSERT INTO badge DEFAULT VALUES");
      cluster.start("depot", AGENT);
      cluster.waitUntilConverged();
    }
    restoreSnapshot(copy);
    cluster.execute("depot", "INSERT INTO item DEFAULT VALUES");
    long lostKey = cluster.queryLong("head", "SELECT min(id) FROM item");
    cluster.execute(
        "depot",
        "SELECT setval('item_id_seq', %d); INSERT INTO item DEFAULT VALUES".formatted(lostKey - 1));
    cluster.start("depot", AGENT);
    cluster.waitUntilConverged();
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM item")).isEqualTo(4);
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM badge")).isEqualTo(2);
  }

  /** Like Hibernate, it uses the 50 keys that end with a result of {@code nextval}. */
  @Test
  void blockOfKeysIsRefusedOnlyIfARestoreCanHaveRepeatedIt() throws Exception {
    String draw = "SELECT nextval('customer_seq')";
    String insert = "INSERT INTO customer VALUES (%d)";
    long earlierBlock = cluster.queryLong("depot", draw);
    waitUntilRecorded();
    Path copy = cluster.copyDisk("depot");
    restoreSnapshot(copy);
    long staleBlock = cluster.queryLong("depot", draw);
    cluster.execute("depot", insert.formatted(earlierBlock - 49));
    assertStale(insert.formatted(staleBlock - 49));

    cluster.start("depot", AGENT);
    waitUntilRecorded();
    assertStale(insert.formatted(staleBlock - 48));
    cluster.kill("depot", BOTH);
    cluster.start("depot", BOTH);
    waitUntilRecorded();
    assertStale(insert.formatted(staleBlock));
    cluster.execute("depot", insert.formatted(earlierBlock));
    cluster.execute("depot", insert.formatted(cluster.queryLong("depot", draw) - 49));

    cluster.execute("depot", "SET rowship.accept_stale_keys = on; " + insert.formatted(staleBlock));
    cluster.execute("depot", "DELETE FROM customer; " + insert.formatted(staleBlock));
  }

  @Test
  void restoredSequenceGivesNoSavedKeyBeforeTheAgentStarts() throws Exception {
    String insert = "INSERT INTO parcel VALUES (nextval('parcel_id_seq'), '%s')";
    cluster.execute("depot", insert.formatted("before backup"));
    Backups backups = new Backups(cluster, "depot");
    Path backup = backups.createBaseBackup();
    cluster.kill("depot", BOTH);
    cluster.start("depot", DATABASE);
    cluster.execute("depot", "INSERT INTO parcel (note) VALUES ('after restart')");
    cluster.start("depot", AGENT);
    cluster.waitUntilConverged();

    backups.restoreBaseBackup(backup);
    cluster.start("depot", DATABASE);
    assertStale(insert.formatted("stale"));
    cluster.execute("depot", insert.formatted("after restore"));
    cluster.execute("depot", "INSERT INTO parcel_line SELECT min(id), 1 FROM parcel");
    cluster.execute(
        "depot", "INSERT INTO parcel SELECT id, note FROM parcel ON CONFLICT DO NOTHING");
    cluster.start("depot", AGENT);
    cluster.waitUntilConverged();
    assertThat(cluster.queryStrings("head", "SELECT note FROM public.parcel ORDER BY id"))
        .containsExactly("before backup", "after restart", "after restore");
  }

  @Test
  void restoredSequenceGivesNoSavedTextKeyOrUniqueNumber() throws Exception {
    try (TestCluster office =
        new TestCluster(
                "head: {id: 1}",
                "invoice: {}",
                """
                CREATE SEQUENCE code_seq; CREATE SEQUENCE invoice_number_seq;
                CREATE TABLE invoice (code text PRIMARY KEY DEFAULT 'INV-7' || nextval('code_seq'), number bigint, note text);
                CREATE UNIQUE INDEX ON invoice (number) WHERE note IS NULL
                """)
            .start()) {
      List<String> statements =
          List.of(
              "INSERT INTO invoice DEFAULT VALUES",
              "INSERT INTO invoice VALUES ('typed', nextval('invoice_number_seq'))",
              "UPDATE invoice SET number = nextval('invoice_number_seq') WHERE code = 'draft'");
      office.execute("head", "INSERT INTO invoice VALUES ('draft'); " + statements.get(0));
      Backups backups = new Backups(office, "head");
      Path dump = backups.createDump();
      for (String statement : statements) {
        backups.restoreDump(dump);
        assertThatThrownBy(() -> office.execute("head", statement))
            .as(statement)
            .extracting("SQLState")
            .isEqualTo("40001");
        office.execute("head", statement);
      }
      office.execute(
          "head",
          """
          INSERT INTO invoice VALUES (repeat('9', 30), NULL), ('1', 1);
          UPDATE invoice SET code = code, number = number, note = 'edited';
          INSERT INTO invoice SELECT code, number FROM invoice ON CONFLICT DO NOTHING;
          DELETE FROM invoice
          """);
    }
  }

  /** Each inserted key is above the clock, in the range of next_key() or of the sequences. */
  @Test
  void countersThatFollowANaturalKeyGiveNewKeysAfterEachRestore() throws Exception {
    try (TestCluster office =
        new TestCluster(
                "head: {id: 1}",
                "scan: {}\nlabel: {}",
                "CREATE TABLE scan (id bigint PRIMARY KEY); CREATE TABLE label (id bigserial PRIMARY KEY)")
            .start()) {
      office.execute(
          "head",
          "INSERT INTO scan VALUES (3000000000000000); INSERT INTO label VALUES (4400000000000000)");
      office.waitUntilConverged();
      Path backup = office.copyDisk("head");
      List<String> keys = new ArrayList<>();
      for (int restoreIndex = 0; restoreIndex < 2; restoreIndex++) {
        office.restoreDisk("head", backup);
        office.start("head", BOTH);
        office.waitUntilValue("head", "SELECT rowship.next_key() > max(id) FROM scan", "t");
        office.waitUntilValue("head", "SELECT nextval('label_id_seq') > max(id) FROM label", "t");
        keys.addAll(
            office.queryStrings(
                "head",
                "SELECT unnest(ARRAY[rowship.next_key(), nextval('label_id_seq')]) FROM generate_series(1, 100)"));
      }
      assertThat(keys).hasSize(400).doesNotHaveDuplicates();
    }
  }

  @Test
  void countersAheadOfTheClockGiveNewKeysAfterEachRestore() throws Exception {
    try (TestCluster office =
        new TestCluster(
                "head: {id: 1}",
                "scan: {}",
                "CREATE SEQUENCE scan_seq; CREATE TABLE scan (id bigint PRIMARY KEY)")
            .start()) {
      office.executeAsAdmin(
          "head",
          """
          SELECT setval('rowship.key_counter', (rowship.next_key() & ((1::int8 << 51) - 1)) + 172800000000);
          SELECT setval('public.scan_seq', nextval('public.scan_seq') + 17280000000)
          """);
      Path backup = office.copyDisk("head");
      List<String> keys = new ArrayList<>();
      for (int restoreIndex = 0; restoreIndex < 2; restoreIndex++) {
        office.restoreDisk("head", backup);
        office.start("head", BOTH);
        office.waitUntilConverged();
        keys.addAll(
            office.queryStrings(
                "head",
                "SELECT unnest(ARRAY[rowship.next_key(), nextval('public.scan_seq')]) FROM generate_series(1, 100)"));
      }
      assertThat(keys).hasSize(400).doesNotHaveDuplicates();
    }
  }

  /** The clock shows the same time at each start, like one whose battery is empty. */
  @Test
  void clockThatHasGoneBackGivesNewKeysAfterEachRestore() throws Exception {
    try (TestCluster office =
        new TestCluster("head: {id: 1}", "scan: {}", "CREATE TABLE scan (id bigserial PRIMARY KEY)")
            .start()) {
      office.execute("head", "INSERT INTO scan DEFAULT VALUES; SELECT rowship.next_key()");
      Path backup = office.copyDisk("head");
      List<String> keys = new ArrayList<>();
      // Both clocks count from 2025, and that of next_key() is negative before it.
      for (long clock : List.of(1_000_000L, 1_000_000L, -1_000_000L, -1_000_000L)) {
        office.restoreDisk("head", backup);
        office.start("head", DATABASE);
        office.executeAsAdmin(
            "head",
            """
            CREATE OR REPLACE FUNCTION rowship.get_range_clock() RETURNS bigint RETURN greatest(0, %1$s);
            SELECT rowship.advance_sequence_ranges(), rowship.skip_earlier_keys(%1$s)
            """
                .formatted(clock));
        try (Connection admin = office.connectAsAdmin("head")) {
          keys.addAll(
              Sql.queryStrings(
                  admin,
                  "VALUES (nextval('rowship.key_counter')), (nextval('public.scan_id_seq'))"));
        }
      }
      assertThat(keys).hasSize(8).doesNotHaveDuplicates();
    }
  }
}
