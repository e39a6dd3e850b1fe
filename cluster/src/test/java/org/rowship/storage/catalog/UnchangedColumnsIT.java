package org.rowship.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.core.change.Change;
import org.rowship.platform.database.Sql;
import org.rowship.storage.store.StoredChanges;
import org.rowship.testing.TestCluster;

/** The masks of unchanged columns that capture appends to the outbox. */
final class UnchangedColumnsIT {
  /** The value columns are in the order of their names. */
  private static final String WIDE_COLUMNS =
      IntStream.range(0, 70).mapToObj(", c%02d int"::formatted).collect(Collectors.joining());

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}",
          "item: {}\nwide: {}\nform: {}\nbooking: {}\nseat: {token: true}",
          """
          CREATE COLLATION ignore_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
          CREATE DOMAIN required_int AS int NOT NULL;
          CREATE TABLE item (id int PRIMARY KEY, amount required_int DEFAULT 0, name text COLLATE ignore_case, notes json, price numeric);
          CREATE TABLE wide (id int PRIMARY KEY%s);
          CREATE TABLE form (id int PRIMARY KEY, body text, c00 int, c01 int, c02 int, c03 int, c04 int, c05 int, c06 int, c07 int, c08 int, c09 int,
            c10 int, c11 int, c12 int, c13 int, c14 int, c15 int, c16 int, c17 int, c18 int, c19 int, c20 int, c21 int, c22 int, c23 int, c24 int,
            c25 int, c26 int, c27 int, c28 int, c29 int, c30 int, c31 int, status text);
          INSERT INTO form VALUES (1);
          CREATE TABLE booking (id int PRIMARY KEY, a int, b int) PARTITION BY RANGE (id);
          CREATE TABLE booking_all PARTITION OF booking DEFAULT;
          CREATE TABLE seat (id int PRIMARY KEY, a int, b int);
          INSERT INTO item SELECT n, 0, 'a', '{}', NULL FROM generate_series(1, 5000) n;
          INSERT INTO wide VALUES (1);
          INSERT INTO booking VALUES (1), (2), (3);
          INSERT INTO seat VALUES (1), (2);
          """
              .formatted(WIDE_COLUMNS));

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "amount = 1, name = name; 1110",
        "name = 'A'; 1101",
        "name = NULL; 1101",
        "notes = '{ }'; 1011",
        "price = 1; 0111",
        "amount = 1, name = 'b', notes = NULL, price = 1; 0000"
      })
  void updateHasTheBitsOfItsUnchangedColumns(String assignments, String expectedBits)
      throws SQLException {
    long expected = Long.parseLong(expectedBits, 2);
    assertThat(readMasks("UPDATE item SET " + assignments + " WHERE id = 1"))
        .containsExactly(expected);
    assertThat(readMasks("UPDATE item SET " + assignments + " WHERE id <= 2"))
        .containsExactly(expected, expected);
  }

  /** With so little memory, the join of the old and the new rows does not keep their order. */
  @Test
  void eachRowOfAStatementHasItsOwnMask() throws SQLException {
    assertThat(
            readMasks(
                "SET LOCAL work_mem = 64; UPDATE item SET amount = id % 2, price = CASE WHEN id % 2 = 0 THEN 1 END"))
        .containsExactlyElementsOf(
            IntStream.rangeClosed(1, 5000)
                .mapToObj(id -> id % 2 == 0 ? 0b0111L : 0b1110L)
                .toList());
  }

  @Test
  void columnsOfAWideTableShareBits() throws SQLException {
    assertThat(readMasks("UPDATE wide SET c01 = 1, c63 = 1, c69 = 1"))
        .containsExactly(~0x8000_0022_8000_0022L);
  }

  /** Of the 34 columns, c00 and c30 share a bit, and so do c01 and c31. */
  @Test
  void textOfAWideTableSharesNoBitWithANumber() throws SQLException {
    assertThat(readMasks("UPDATE form SET c31 = 1, status = 'sent'")).containsExactly(0xFFFF_FFFBL);
  }

  @Test
  void otherChangesHaveNoMask() throws SQLException {
    assertThat(
            readMasks(
                "INSERT INTO item VALUES (0); UPDATE item SET id = -1 WHERE id = 1; DELETE FROM item WHERE id = 2"))
        .containsExactly(0L, 0L, 0L, 0L);
  }

  /** After a key change, a row trigger captures the partitioned table. */
  @ParameterizedTest
  @ValueSource(strings = {"", "UPDATE booking SET id = 4 WHERE id = 3;"})
  void updatesOfAPartitionedTableHaveMasks(String firstStatement) throws SQLException {
    assertThat(readMasks(firstStatement + "UPDATE booking SET a = 1 WHERE id <= 2"))
        .endsWith(0b10L, 0b10L);
  }

  @Test
  void maskLeavesTheTokenEpochIntact() throws SQLException {
    cluster.waitUntilConverged();
    long epoch = cluster.queryLong("head", "SELECT _token_epoch FROM seat WHERE id = 1");
    Change change = readChanges("UPDATE seat SET b = 1 WHERE id = 1").get(0);
    assertThat(change.unchangedColumns()).isEqualTo(0b01);
    assertThat(change.stamp().tokenEpoch()).isEqualTo(epoch);
  }

  private static List<Long> readMasks(String statements) throws SQLException {
    return readChanges(statements).stream().map(Change::unchangedColumns).toList();
  }

  private static List<Change> readChanges(String statements) throws SQLException {
    try (Connection admin = cluster.connectAsAdmin("head")) {
      admin.setAutoCommit(false);
      Sql.execute(admin, statements);
      return Sql.query(
          admin,
          "SELECT record_send(o) FROM rowship.outbox o WHERE transaction_id = pg_current_xact_id() AND version > 0 ORDER BY counter",
          StoredChanges::readChange);
    }
  }
}
