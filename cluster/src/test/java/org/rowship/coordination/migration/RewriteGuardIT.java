package org.rowship.coordination.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.Writer;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** An MVCC snapshot from before a migration's table rewrite never shows that table as empty. */
final class RewriteGuardIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\ndepot: {id: 2, parent: head}",
              "customer: {}\nshipment: {}\nscan: {}\nparcel: {}",
              """
              CREATE TABLE customer (id int PRIMARY KEY, status varchar(10));
              CREATE TABLE shipment (id int PRIMARY KEY, grams int);
              CREATE TABLE scan (id int PRIMARY KEY, grams int) PARTITION BY RANGE (id);
              CREATE TABLE scan_default PARTITION OF scan DEFAULT;
              CREATE TABLE parcel (id int PRIMARY KEY, grams int, note text);
              CREATE TABLE tally (id int PRIMARY KEY, grams int, note text) WITH (fillfactor = 40);
              INSERT INTO tally SELECT generate_series(1, 1000);
              """)
          .withOtherPostgres("depot")
          .withSeed(
              "INSERT INTO customer VALUES (1); INSERT INTO shipment VALUES (1, 5); INSERT INTO scan VALUES (1, 5); INSERT INTO parcel SELECT generate_series(1, 1000)");

  @ParameterizedTest
  @CsvSource({
    "depot, shipment, bigint, REPEATABLE READ",
    "head, shipment, numeric, SERIALIZABLE",
    "depot, scan, bigint, SERIALIZABLE"
  })
  void refusesSnapshotThatPrecedesRewrite(
      String office, String table, String type, String isolationLevel) throws Exception {
    String countQuery = "SELECT count(*) FROM " + table;
    String begin = "BEGIN ISOLATION LEVEL %s; SELECT 1".formatted(isolationLevel);
    cluster.waitUntilConverged();
    try (Connection reader = cluster.connect(office);
        Connection admin = cluster.connectAsAdmin(office)) {
      Sql.execute(reader, begin);
      cluster
          .applyMigration(
              "ALTER TABLE %s ALTER grams TYPE %s; ALTER TABLE customer ALTER status TYPE text"
                  .formatted(table, type))
          .assertSuccess();
      cluster.waitUntilValue(office, "SELECT pg_typeof(grams)::text FROM " + table, type);
      MovedRowGuard.tryRemoveChecks(admin);
      assertThat(Sql.queryLong(reader, "SELECT count(*) FROM customer")).isEqualTo(1);
      assertThatThrownBy(() -> Sql.queryLong(reader, countQuery))
          .hasFieldOrPropertyWithValue("SQLState", "40001");
      Sql.execute(reader, "ROLLBACK; " + begin);
      assertThat(Sql.queryLong(reader, countQuery)).isEqualTo(1);
      Sql.execute(reader, "COMMIT");
      Waits.waitUntilAsserted(
          () -> {
            MovedRowGuard.tryRemoveChecks(admin);
            assertThat(Sql.queryStrings(admin, "SELECT stxname FROM pg_statistic_ext")).isEmpty();
          });
    }
  }

  @Test
  void showsAllRowsToOlderReadersWithoutAPlannerCheck() throws Exception {
    cluster.waitUntilConverged();
    try (Connection exporter = cluster.connect("depot");
        Connection localReader = cluster.connect("head")) {
      Sql.execute(exporter, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      Sql.execute(localReader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      // The update leaves HOT chains in the new file.
      cluster
          .applyMigration(
              "ALTER TABLE parcel ALTER grams TYPE bigint; ALTER TABLE tally ALTER grams TYPE bigint; UPDATE tally SET note = 'updated'")
          .assertSuccess();
      cluster.waitUntilValue("depot", "SELECT pg_typeof(max(grams))::text FROM parcel", "bigint");

      for (Connection reader : List.of(exporter, localReader)) {
        for (String table : List.of("parcel", "tally")) {
          assertThat(
                  reader
                      .unwrap(PGConnection.class)
                      .getCopyAPI()
                      .copyOut("COPY " + table + " TO STDOUT", Writer.nullWriter()))
              .isEqualTo(1000);
        }
      }
      assertThatThrownBy(() -> Sql.execute(localReader, "TABLE tally"))
          .hasFieldOrPropertyWithValue("SQLState", "40001");
    }
    for (String office : cluster.getOfficeNames()) {
      cluster.executeAsAdmin(
          office,
          "BEGIN; CREATE EXTENSION amcheck SCHEMA public; SELECT public.bt_index_check('public.tally_pkey', true), public.bt_index_check('public.parcel_pkey', true); ROLLBACK");
      assertThat(cluster.queryStrings(office, "SELECT note FROM tally WHERE id = 7"))
          .containsExactly("updated");
    }
  }
}
