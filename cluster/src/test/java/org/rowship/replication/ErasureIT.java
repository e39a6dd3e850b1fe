package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.cluster.proxy.LinkConditions;
import org.rowship.core.codec.Decoder;
import org.rowship.core.segment.Segment;
import org.rowship.operations.conflict.ConflictRetention;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** Follows the runbook that erases one customer's data at all offices. */
@Timeout(300)
class ErasureIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN,
              "customer: {}",
              "CREATE TABLE customer (id int PRIMARY KEY, address text, former_address text)")
          .withSeed("INSERT INTO customer VALUES (1, 'Trubarjeva 1'), (2, 'other')");

  private static final String STREET = "Trubarjeva";

  private static final String TABLES_WITH_TEXT =
      """
      SELECT oid::regclass FROM pg_class WHERE CASE WHEN relkind = 'r' AND relnamespace::regnamespace::text IN ('rowship', 'public')
        THEN query_to_xml(format('SELECT t::text FROM %s t', oid::regclass), true, true, '')::text ~ (? || '|' || encode(?::text::bytea, 'hex')) END
      """;

  @Test
  void deletedCustomerLeavesAllTablesAndReplicationContinues() throws Exception {
    Path backup = cluster.copyDisk("depot-1");
    cluster.start("depot-1", ProcessKind.DATABASE);
    for (String office : List.of("head", "depot-1")) {
      cluster.execute(
          office, "UPDATE customer SET address = 'Trubarjeva at " + office + "' WHERE id = 1");
    }
    cluster.start("depot-1", ProcessKind.AGENT);
    cluster.waitUntilConverged();
    assertThat(findTables("depot-1")).contains("rowship.segment", "rowship.conflict_entry");
    addSupersededLoser();
    addDiscardedValues();
    // As if the clock had been ahead while the hub logged them.
    cluster.executeAsAdmin(
        "hub-1", "UPDATE rowship.segment SET logged_at = logged_at + interval '30 days'");

    cluster.executeAsAdmin(
        "head",
        "SELECT rowship.resolve_conflict(conflict_id, 'winner') FROM rowship.conflict WHERE state = 'open' AND row_key = '{\"id\": 1}'");
    cluster.execute("head", "DELETE FROM customer WHERE id = 1");
    cluster.executeAsAdmin("hub-1", readRunbookStatements("DELETE FROM rowship.discarded_entry"));
    cluster.waitUntilConverged();
    // Nobody resolves the superseded loser before it expires with its row's conflict.
    try (Connection head = cluster.connectAsAdmin("head")) {
      Sql.execute(head, "BEGIN; UPDATE rowship.retention SET resolved_conflict_age = '0'");
      ConflictRetention.deleteResolvedConflicts(head);
      assertThat(
              Sql.queryLong(
                  head, "SELECT count(*) FROM rowship.conflict WHERE row_key = '{\"id\": 1}'"))
          .isZero();
      Sql.execute(head, "ROLLBACK");
    }
    for (String office : cluster.getOfficeNames()) {
      cluster.executeAsAdmin(office, readRunbookStatements("UPDATE rowship.retention"));
    }
    for (String office : cluster.getOfficeNames()) {
      Waits.waitUntilAsserted(
          () -> {
            assertThat(findTables(office)).as(office).isEmpty();
            // A search cannot see into a compressed segment.
            try (Connection connection = cluster.connectAsAdmin(office)) {
              assertThat(
                      Sql.query(
                          connection,
                          "SELECT encoded FROM rowship.segment",
                          row -> Segment.decode(new Decoder(row.getBytes(1))).rowCount()))
                  .containsOnly(0L);
            }
            assertThat(cluster.queryLong(office, "SELECT count(*) FROM rowship.part")).isZero();
          });
    }

    cluster.restoreDisk("depot-1", backup);
    cluster.kill("hub-1", ProcessKind.AGENT);
    cluster.getCluster().startAll();
    cluster.execute("head", "INSERT INTO customer VALUES (3, 'new')");
    cluster.waitUntilConverged();
    assertThat(cluster.queryStrings("depot-1", "SELECT address FROM customer ORDER BY id"))
        .containsExactly("other", "new");
    assertThat(
            cluster.queryStrings("depot-1", "SELECT row_key ->> 'id' FROM rowship.discarded_value"))
        .containsExactly("2");
  }

  private static void addDiscardedValues() throws Exception {
    cluster.kill("depot-1", ProcessKind.AGENT);
    cluster.execute("depot-1", "UPDATE customer SET former_address = address");
    cluster.applyMigration("ALTER TABLE customer DROP former_address").assertSuccess();
    cluster.start("depot-1", ProcessKind.AGENT);
    cluster.runCommand("wait").assertSuccess();
    assertThat(findTables("head")).contains("rowship.discarded_entry");
  }

  /** The head office sees two edits of the depot that both lose. */
  private static void addSupersededLoser() throws Exception {
    cluster.getCluster().cutLink("depot-1", LinkConditions.Direction.DOWN);
    for (int index = 0; index < 3; index++) {
      cluster.execute(
          "head", "UPDATE customer SET address = 'Trubarjeva %s' WHERE id = 1".formatted(index));
    }
    for (String address : List.of("Trubarjeva first", "Trubarjeva second")) {
      cluster.execute(
          "depot-1", "UPDATE customer SET address = '%s' WHERE id = 1".formatted(address));
      cluster.waitUntilValue(
          "head",
          "SELECT count(*) FROM rowship.conflict WHERE losing_row ->> 'address' = '%s'"
              .formatted(address),
          1);
    }
    cluster.healLink("depot-1");
    cluster.waitUntilConverged();
    assertThat(cluster.queryStrings("head", "SELECT state FROM rowship.conflict"))
        .contains("superseded");
  }

  /** Returns the runbook's block that contains {@code statement}. */
  private static String readRunbookStatements(String statement) throws IOException {
    Matcher block =
        Pattern.compile("```sql\n([^`]*" + Pattern.quote(statement) + "[^`]*)```")
            .matcher(Files.readString(Path.of("docs/runbooks.md")));
    assertThat(block.find()).isTrue();
    return block.group(1);
  }

  private static List<String> findTables(String office) throws SQLException {
    return cluster.queryStrings(office, TABLES_WITH_TEXT, STREET, STREET);
  }
}
