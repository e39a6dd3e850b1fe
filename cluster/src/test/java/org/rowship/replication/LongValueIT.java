package org.rowship.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** An applied update stores a long value again only if it differs. */
final class LongValueIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}\ndepot: {id: 2, parent: head}",
          "document: {}\naudited: {}",
          """
          CREATE COLLATION ignore_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
          CREATE DOMAIN image AS bytea NOT NULL;
          CREATE TABLE document (id int PRIMARY KEY, revision int, title text COLLATE ignore_case, source json, body jsonb, scan image);
          CREATE TABLE audited (LIKE document INCLUDING ALL);
          CREATE FUNCTION observe() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
          CREATE TRIGGER observe AFTER UPDATE ON audited FOR EACH ROW EXECUTE FUNCTION observe();
          ALTER TABLE audited ENABLE ALWAYS TRIGGER observe;
          """);

  @BeforeAll
  static void insertRows() throws SQLException {
    cluster.execute(
        "head",
        """
          INSERT INTO document SELECT 1, 0, noise, to_json(noise), jsonb_build_object('noise', noise, 'price', 1.0), noise::bytea
          FROM (SELECT string_agg(md5(n::text), '') AS noise FROM generate_series(1, 300) n) s;
          INSERT INTO audited TABLE document;
          """);
    cluster.waitUntilConverged();
  }

  @ParameterizedTest
  @ValueSource(strings = {"document", "audited"})
  void unchangedValuesKeepTheirStorage(String table) throws SQLException {
    String selectChunkIds =
        "SELECT array_agg(DISTINCT chunk_id)::text FROM "
            + cluster.queryString(
                "depot",
                "SELECT reltoastrelid::regclass::text FROM pg_class WHERE relname = '%s'"
                    .formatted(table));
    try (Connection admin = cluster.connectAsAdmin("depot")) {
      String chunkIds = Sql.queryString(admin, selectChunkIds);
      assertThat(chunkIds).isNotNull();

      cluster.execute("head", "UPDATE " + table + " SET revision = revision + 1");
      cluster.waitUntilConverged();

      assertThat(Sql.queryString(admin, selectChunkIds)).isEqualTo(chunkIds);
    }
  }

  /** The types' own equality takes the first two for unchanged. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      value = {
        "title; upper(title)",
        "body; jsonb_set(body, '{price}', '1.00')",
        "source; (source::text || ' ')::json",
        "scan; set_byte(scan, 5000, 0)"
      })
  void smallChangeOfALongValueIsApplied(String column, String value) throws SQLException {
    String selectDigest = "SELECT md5(%s::text) FROM document".formatted(column);
    String earlierDigest = cluster.queryString("depot", selectDigest);

    cluster.execute("head", "UPDATE document SET %s = %s".formatted(column, value));
    cluster.waitUntilConverged();

    assertThat(cluster.queryString("depot", selectDigest))
        .isEqualTo(cluster.queryString("head", selectDigest))
        .isNotEqualTo(earlierDigest);
  }
}
