package org.rowship.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.core.version.ChangeId;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** The assumptions on which the capture triggers save work, and the checks of restamped rows. */
final class CaptureTriggersIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}\ndepot: {id: 2, parent: head}",
          "item: {}\nline: {}\nseat: {}\nbooking: {}\nticket: {}",
          """
          CREATE TABLE item (id int PRIMARY KEY);
          CREATE TABLE ticket (id bigserial PRIMARY KEY, price numeric, data json, doubled numeric GENERATED ALWAYS AS (price * 2) STORED);
          CREATE TABLE zone (id int, code text, PRIMARY KEY (id, code)) PARTITION BY RANGE (id);
          CREATE TABLE zone_low PARTITION OF zone FOR VALUES FROM (0) TO (10);
          CREATE TABLE zone_high PARTITION OF zone FOR VALUES FROM (10) TO (20);
          INSERT INTO zone VALUES (1, 'a');
          CREATE TABLE line (id int PRIMARY KEY, item_id bigint REFERENCES item, zone_id int, zone_code varchar(3),
            FOREIGN KEY (zone_id, zone_code) REFERENCES zone MATCH FULL DEFERRABLE INITIALLY DEFERRED);
          CREATE TABLE seat (id int PRIMARY KEY, seat_number int UNIQUE DEFERRABLE, padding text,
            span int4range, EXCLUDE USING gist (span WITH &&) DEFERRABLE);
          ALTER TABLE seat ALTER padding SET STORAGE PLAIN;
          CREATE TABLE booking (id int PRIMARY KEY, item_id int REFERENCES item) PARTITION BY RANGE (id);
          CREATE TABLE booking_low PARTITION OF booking FOR VALUES FROM (0) TO (10);
          CREATE FUNCTION refuse_update() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''% fired'', TG_NAME; END';
          CREATE TRIGGER before_row BEFORE UPDATE ON seat FOR EACH ROW WHEN (NEW.id = 1) EXECUTE FUNCTION refuse_update();
          CREATE TRIGGER "After_row" AFTER UPDATE ON line FOR EACH ROW EXECUTE FUNCTION refuse_update();
          CREATE TRIGGER "Second_after_row" AFTER UPDATE ON line FOR EACH ROW EXECUTE FUNCTION refuse_update();
          CREATE TRIGGER third_after_row AFTER UPDATE ON line FOR EACH ROW EXECUTE FUNCTION refuse_update();
          CREATE TRIGGER after_statement AFTER UPDATE ON line EXECUTE FUNCTION refuse_update();
          """);

  /** Its insert is stamped before its delete has a tombstone, so the row is restamped. */
  private static final String REINSERT =
      "WITH deleted AS (DELETE FROM line WHERE id = 1 RETURNING id) INSERT INTO line SELECT id, %s FROM deleted";

  /** With a padding of 5000 bytes, the restamp moves the row to another page. */
  private static final String REINSERT_SEAT =
      "WITH deleted AS (DELETE FROM seat WHERE id = 1 RETURNING id) INSERT INTO seat SELECT id, %d, repeat('x', %d), %s FROM deleted";

  private static final String RESET_SEATS =
      "DELETE FROM seat; INSERT INTO seat VALUES (1, 1, '', NULL), (2, 2, '', '[1,5)')";

  @ParameterizedTest
  @ValueSource(strings = {"-1, NULL, NULL", "NULL, 1, 'b'", "NULL, 1, NULL"})
  void restampedRowMustSatisfyItsForeignKeys(String values) throws SQLException {
    cluster.execute("head", "INSERT INTO line VALUES (1) ON CONFLICT DO NOTHING");
    assertThatThrownBy(() -> cluster.execute("head", REINSERT.formatted(values)))
        .hasMessageContaining("violates foreign key constraint \"line_");
  }

  @Test
  void restampedRowOfAPartitionMustSatisfyItsForeignKeys() throws SQLException {
    cluster.execute("head", "INSERT INTO booking VALUES (1), (2)");
    assertThatThrownBy(
            () ->
                cluster.execute(
                    "head",
                    "WITH deleted AS (DELETE FROM booking RETURNING id) INSERT INTO booking SELECT id, -1 FROM deleted"))
        .hasMessageContaining("violates foreign key constraint");
  }

  @Test
  void deferredForeignKeyOfARestampedRowIsCheckedAtCommit() throws SQLException {
    cluster.execute("head", "INSERT INTO line VALUES (1) ON CONFLICT DO NOTHING");
    try (Connection connection = cluster.connect("head")) {
      connection.setAutoCommit(false);
      Sql.execute(connection, REINSERT.formatted("NULL, 12, 'c'"));
      assertThatThrownBy(connection::commit)
          .hasMessageContaining("violates foreign key constraint");
      Sql.execute(connection, REINSERT.formatted("NULL, 12, 'c'"));
      Sql.execute(connection, "INSERT INTO zone VALUES (12, 'c')");
      connection.commit();
    }
    assertThat(cluster.queryLong("head", "SELECT zone_id FROM line WHERE id = 1")).isEqualTo(12);
  }

  @ParameterizedTest
  @CsvSource({
    "2, 1, NULL, duplicate key",
    "2, 5000, NULL, duplicate key",
    "1, 1, 'int4range(2, 3)', exclusion constraint",
    "1, 5000, 'int4range(2, 3)', exclusion constraint"
  })
  void restampedRowCannotBreakADeferrableConstraint(
      int seatNumber, int paddingLength, String span, String expectedError) throws SQLException {
    cluster.execute("head", RESET_SEATS);
    assertThatThrownBy(
            () -> cluster.execute("head", REINSERT_SEAT.formatted(seatNumber, paddingLength, span)))
        .hasMessageContaining(expectedError);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5000})
  void deferredDuplicateOfARestampedRowIsCheckedAtCommit(int paddingLength) throws SQLException {
    cluster.execute("head", RESET_SEATS);
    String statement =
        "SET CONSTRAINTS ALL DEFERRED; " + REINSERT_SEAT.formatted(2, paddingLength, "NULL");
    try (Connection connection = cluster.connect("head")) {
      connection.setAutoCommit(false);
      Sql.execute(connection, statement);
      assertThatThrownBy(connection::commit).hasMessageContaining("duplicate key");
      Sql.execute(connection, statement);
      Sql.execute(
          connection, "UPDATE seat SET seat_number = 1, _token_epoch = _token_epoch WHERE id = 2");
      connection.commit();
    }
    cluster.waitUntilValue("depot", "SELECT count(*) FROM seat WHERE id + seat_number = 3", 2);
  }

  @Test
  void restampedRowLocksTheRowsThatItReferences() throws SQLException {
    cluster.execute(
        "head", "INSERT INTO item VALUES (50); INSERT INTO line VALUES (1) ON CONFLICT DO NOTHING");
    cluster.execute("head", REINSERT.formatted("NULL, NULL, NULL"));
    try (Connection connection = cluster.connect("head")) {
      connection.setAutoCommit(false);
      Sql.execute(connection, REINSERT.formatted("50, 1, 'a'"));
      assertThatThrownBy(
              () -> cluster.execute("head", "SELECT FROM item WHERE id = 50 FOR UPDATE NOWAIT"))
          .hasMessageContaining("could not obtain lock");
      connection.commit();
    }
    cluster.waitUntilValue("depot", "SELECT item_id FROM line WHERE id = 1", 50);
  }

  @Test
  void updateThatChangesNoValueIsNoEdit() throws SQLException {
    String version = "SELECT _version FROM ticket WHERE id = 1";
    cluster.execute(
        "head",
        "INSERT INTO ticket VALUES (1, 5.0, '{}'); UPDATE ticket SET price = 5.0, data = '{}', _version = 9 WHERE id = 1");
    assertThat(cluster.queryLong("head", version)).isOne();
    cluster.execute("head", "UPDATE ticket SET price = 5.00 WHERE id = 1");
    cluster.waitUntilValue("depot", version, 2);
  }

  @Test
  void lastvalIsTheInsertedKeyOrAnError() throws SQLException {
    String insert = "INSERT INTO ticket (price) VALUES (1) RETURNING id";
    try (Connection admin = cluster.connectAsAdmin("head")) {
      long key = Sql.queryOne(admin, insert, row -> row.getLong(1));
      Sql.execute(admin, "UPDATE ticket SET price = 2 WHERE id = " + key);
      assertThat(Sql.queryBoolean(admin, "SELECT lastval() = ?", key)).isTrue();
    }
    assertThatThrownBy(() -> cluster.execute("head", insert + "; SELECT lastval()"))
        .hasMessageContaining("permission denied");
  }

  @Test
  void stagingTableNeedsNoStamps() throws SQLException {
    cluster.execute(
        "head",
        "CREATE TEMP TABLE staging (LIKE item); INSERT INTO staging (id) VALUES (60); INSERT INTO item TABLE staging");
    cluster.waitUntilValue("depot", "SELECT _version FROM item WHERE id = 60", 1);
  }

  @Test
  void stampIgnoresTheApplicationsSearchPath() throws SQLException {
    cluster.execute(
        "head",
        """
        CREATE SCHEMA own; CREATE FUNCTION own.fail(bigint, int) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RAISE ''called''; END';
        CREATE OPERATOR own.+ (FUNCTION = own.fail, LEFTARG = bigint, RIGHTARG = int); CREATE DOMAIN own.text AS int CHECK (false);
        SET search_path = own, pg_catalog, public;
        INSERT INTO ticket VALUES (2, 1); UPDATE ticket SET price = 2 WHERE id = 2; UPDATE ticket SET id = 3 WHERE id = 2
        """);
    cluster.waitUntilValue("depot", "SELECT price FROM ticket WHERE id = 3", 2);
  }

  @Test
  void refusesAnExistingRowWithoutRoomForItsStamp() throws SQLException {
    try (Connection admin = cluster.connectAsAdmin("head")) {
      admin.setAutoCommit(false);
      Sql.execute(
          admin,
          IntStream.range(0, 1012)
              .mapToObj(index -> ", zone_" + index + " float8 DEFAULT 1")
              .collect(
                  Collectors.joining(
                      "", "CREATE TABLE wide (id bigint", "); INSERT INTO wide VALUES (1)")));
      StampColumns.addColumns(admin, "wide", new ChangeId(1, 1), 0);
      assertThatThrownBy(() -> StampColumns.checkRoom(admin, "wide"))
          .hasMessageContaining("a row of wide has no room");
      admin.rollback();
    }
  }

  @Test
  void cachedPlanFollowsHasRows() throws SQLException {
    try (Connection connection = cluster.connect("head")) {
      Sql.execute(connection, "INSERT INTO item SELECT generate_series(10, 19)");
      cluster.executeAsAdmin("head", "UPDATE rowship.local_state SET has_rows = false");
      try {
        assertThatThrownBy(() -> Sql.execute(connection, "INSERT INTO item VALUES (20)"))
            .hasMessageContaining("first copy");
      } finally {
        cluster.executeAsAdmin("head", "UPDATE rowship.local_state SET has_rows = true");
      }
      Sql.execute(connection, "INSERT INTO item VALUES (20)");
    }
    cluster.waitUntilValue("depot", "SELECT count(*) FROM item WHERE id BETWEEN 10 AND 20", 11);
  }

  /** With enable_seqscan = off, PostgreSQL 15 would run the JIT compiler for each such scan. */
  @ParameterizedTest
  @ValueSource(strings = {"head", "depot"})
  void insertScansNoTableSequentially(String office) throws SQLException {
    cluster.waitUntilConverged();
    try (Connection connection = cluster.connect(office)) {
      connection.setAutoCommit(false);
      Sql.execute(connection, "INSERT INTO item VALUES (30)");
      assertThat(
              Sql.query(
                  connection,
                  "SELECT relname FROM pg_stat_xact_user_tables WHERE seq_scan > 0",
                  row -> row.getString(1)))
          .isEmpty();
      connection.rollback();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE item SET id = 40 WHERE id = 40",
        "INSERT INTO item (id, _counter) VALUES (41, -1)"
      })
  void refusesARowWithoutAFreshStamp(String statement) throws SQLException {
    cluster.execute("head", "INSERT INTO item VALUES (40) ON CONFLICT DO NOTHING");
    try (Connection connection = cluster.connectAsAdmin("head")) {
      connection.setAutoCommit(false);
      Sql.execute(
          connection,
          "SET LOCAL session_replication_role = replica; ALTER TABLE item DISABLE TRIGGER \"~rowship_stamp\";"
              + " SET LOCAL session_replication_role = origin");
      assertThatThrownBy(() -> Sql.execute(connection, statement))
          .hasMessageContaining("changed or skipped the stamp");
      connection.rollback();
    }
  }
}
