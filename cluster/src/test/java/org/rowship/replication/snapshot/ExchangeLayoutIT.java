package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.testing.TestCluster;

/** A table exchange leaves the table's row type as it is, and accepts each form of index. */
class ExchangeLayoutIT {
  private static final String SCHEMA =
      """
      CREATE TABLE shipment (id int PRIMARY KEY, remark text, sealed boolean, weight_kg int, price_cents bigint);
      CREATE TABLE parcel (id int PRIMARY KEY, status varchar(20));
      CREATE INDEX ON parcel (id) WHERE status IN ('booked', 'in_transit');
      CREATE INDEX ON parcel (id) WHERE status IN ('lost', 'found');
      CREATE INDEX ON parcel ((status IN ('lost', 'found')));
      """;
  private static final String ATTRIBUTES =
      """
      SELECT (attnum, attlen, attalign, attbyval, attstorage, atthasmissing, attmissingval)::text
      FROM pg_attribute WHERE attrelid = 'shipment'::regclass ORDER BY attnum
      """;
  private static final String HISTORY =
      "SELECT concat_ws(' ', (old_row).id, (old_row).weight_kg, (old_row).price_cents) FROM shipment_history";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(SnapshotFixtures.OFFICES, "shipment: {}\nparcel: {}", SCHEMA)
          .withSeed("INSERT INTO shipment VALUES (1, 'fragile, keep upright', true, 120, 45900)");

  @Test
  void keepsStoredValuesOfRowType() throws Exception {
    cluster.applyMigration("ALTER TABLE shipment ADD lane int DEFAULT 7").assertSuccess();
    cluster.waitUntilConverged();
    cluster.execute(
        "depot", "CREATE TABLE shipment_history AS SELECT s AS old_row FROM shipment s");
    cluster.applyMigration("ALTER TABLE shipment DROP remark, DROP sealed").assertSuccess();
    cluster.waitUntilConverged();
    List<String> expectedAttributes = cluster.queryStrings("depot", ATTRIBUTES);

    SnapshotFixtures.withholdChanges(
        cluster,
        "INSERT INTO shipment (id, weight_kg, price_cents, lane) SELECT generate_series(2, 40000), 1, 1, NULL");
    cluster.start("depot", ProcessKind.AGENT);

    assertThat(SnapshotFixtures.waitUntilMerged(cluster)).contains("by a table exchange");
    assertThat(cluster.queryString("depot", HISTORY)).isEqualTo("1 120 45900");
    assertThat(cluster.queryStrings("depot", ATTRIBUTES)).isEqualTo(expectedAttributes);
    assertThat(
            cluster.queryString(
                "depot",
                "SELECT string_agg(id || ' ' || lane, ',') FROM shipment WHERE lane IS NOT NULL"))
        .isEqualTo("1 7");
    SnapshotFixtures.checkStorage(cluster);
  }

  @Test
  void exchangesIndexesWhoseDefinitionChangesWhenParsedAgain() throws Exception {
    SnapshotFixtures.withholdChanges(
        cluster,
        "INSERT INTO parcel SELECT i, (ARRAY['booked', 'lost', 'done'])[1 + i % 3] FROM generate_series(1, 60000) i");
    cluster.start("depot", ProcessKind.AGENT);

    assertThat(SnapshotFixtures.waitUntilMerged(cluster)).contains("by a table exchange");
    SnapshotFixtures.checkStorage(cluster);
  }
}
