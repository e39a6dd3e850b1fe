package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.cluster.ProcessKind;
import org.rowship.core.codec.Decoder;
import org.rowship.core.segment.SnapshotHeader;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** A snapshot transfer does not send the values of conflicts that its receiver has. */
class KnownConflictsIT {
  private static final String RANDOM_TEXT =
      "(SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 10000 + 0 * id))";
  private static final String CONFLICTS =
      "SELECT concat_ws(' ', row_key, state, md5(losing_row::text)) FROM rowship.conflict ORDER BY 1";

  private static final String RECORD_HEADERS =
      """
      CREATE OR REPLACE TRIGGER record_header AFTER INSERT ON rowship.outgoing_state FOR EACH ROW EXECUTE FUNCTION public.record_header();
      ALTER TABLE rowship.outgoing_state ENABLE ALWAYS TRIGGER record_header
      """;

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              SnapshotFixtures.OFFICES,
              "document: {}",
              """
              CREATE TABLE document (id int PRIMARY KEY, body text);
              CREATE TABLE sent (header bytea);
              CREATE FUNCTION record_header() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
                AS 'BEGIN INSERT INTO public.sent VALUES (NEW.header); RETURN NULL; END';
              """)
          .withSeed("INSERT INTO document SELECT generate_series(1, 40100)");

  /**
   * Each of 30 rows has two heads of 320 kB. The first ten have equal versions, and the winners of
   * the next ten are far ahead. The snapshot has new winners for the last ten.
   */
  @ParameterizedTest
  @CsvSource({"0, 200, in place", "50, 40100, by a table exchange"})
  void sendsOnlyUnknownValues(int offset, int lastChangedKey, String expectedMerge)
      throws Exception {
    String update = "UPDATE document SET body = %s WHERE id - " + offset + " BETWEEN %s AND %s;";
    cluster.cutLink("depot");
    cluster.execute("depot", update.formatted(RANDOM_TEXT, 1, 30));
    cluster.execute(
        "head", update.formatted("id", 11, 30).repeat(3) + update.formatted(RANDOM_TEXT, 1, 30));
    cluster.healLink("depot");
    SnapshotFixtures.waitUntilMerged(cluster);
    List<String> conflicts = cluster.queryStrings("depot", CONFLICTS);

    SnapshotFixtures.withholdChanges(
        cluster,
        update.formatted("'new'", 21, 30)
            + "UPDATE document SET body = random() WHERE id BETWEEN 101 AND "
            + lastChangedKey);
    cluster.executeAsAdmin("head", RECORD_HEADERS);
    cluster.start("depot", ProcessKind.AGENT);

    assertThat(SnapshotFixtures.waitUntilMerged(cluster)).contains(expectedMerge);
    try (Connection head = cluster.connect("head")) {
      assertThat(
              Sql.query(
                  head,
                  "DELETE FROM sent RETURNING header",
                  row -> SnapshotHeader.decode(new Decoder(row.getBytes(1)))))
          .isNotEmpty()
          .allSatisfy(
              header -> assertThat(header.chunkedPayload().byteCount()).isLessThan(1_500_000));
    }
    assertThat(cluster.queryStrings("depot", CONFLICTS)).isEqualTo(conflicts);
    assertThat(cluster.queryStrings("head", CONFLICTS)).isEqualTo(conflicts);
  }
}
