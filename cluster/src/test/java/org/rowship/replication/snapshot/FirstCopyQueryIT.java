package org.rowship.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.StringReader;
import java.io.Writer;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** Before the first copy, a query fails also where row security does not apply to it. */
class FirstCopyQueryIT {
  private static final List<String> QUERIES =
      List.of(
          "SET ROLE reader; TABLE item_low",
          "SET ROLE reader; TABLE item_report",
          "SET ROLE reporter; TABLE item",
          "SET ROLE reporter; SELECT count(*) FROM item WHERE id = 1");

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN,
              "item: {}",
              """
              CREATE TABLE item (id bigint PRIMARY KEY, name text) PARTITION BY RANGE (id);
              CREATE TABLE item_low PARTITION OF item FOR VALUES FROM (0) TO (100)
              """)
          .withSeed("INSERT INTO item VALUES (1, 'seed')");

  @Test
  void refusesPartitionsViewsAndRolesThatBypassRowSecurity() throws Exception {
    cluster.deleteDisk("depot-1");
    cluster.kill("hub-1", ProcessKind.AGENT);
    cluster.start("depot-1", ProcessKind.BOTH);
    cluster.executeAsAdmin(
        "depot-1",
        """
        CREATE ROLE reader IN ROLE pg_read_all_data; CREATE ROLE reporter BYPASSRLS IN ROLE pg_read_all_data;
        CREATE VIEW public.item_report AS SELECT id FROM public.item
        """);

    for (String query : QUERIES) {
      assertThatThrownBy(() -> cluster.executeAsAdmin("depot-1", query))
          .as(query)
          .hasMessageContaining("first copy");
    }
    cluster.execute("depot-1", "CREATE INDEX ON item (name); ANALYZE item");
    // A parallel pg_restore can build an index after it has created the check, and before the
    // grants.
    cluster.executeAsAdmin(
        "depot-1",
        "BEGIN; SET LOCAL session_replication_role = replica; REVOKE USAGE ON SCHEMA rowship FROM PUBLIC; REINDEX TABLE public.item_low; ROLLBACK");

    cluster.start("hub-1", ProcessKind.AGENT);
    cluster.waitUntilConverged();
    for (String query : QUERIES) {
      cluster.executeAsAdmin("depot-1", query);
    }
    cluster.waitUntilValue("depot-1", "SELECT count(*) FROM pg_statistic_ext", 0);
  }

  @Test
  void copiesAllRowsOrFailsAroundTheFirstCopy() throws Exception {
    cluster.deleteDisk("depot-1");
    cluster.kill("hub-1", ProcessKind.AGENT);
    cluster.start("depot-1", ProcessKind.BOTH);
    try (Connection exporter = cluster.connect("depot-1");
        Connection importer = cluster.connect("depot-1")) {
      CopyManager export = exporter.unwrap(PGConnection.class).getCopyAPI();
      assertThatThrownBy(() -> export.copyOut("COPY item_low TO STDOUT", Writer.nullWriter()))
          .hasMessageContaining("first copy");
      Sql.execute(exporter, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");

      cluster.start("hub-1", ProcessKind.AGENT);
      cluster.waitUntilValue("depot-1", "SELECT has_rows FROM rowship.local_state", "t");

      assertThat(export.copyOut("COPY item_low TO STDOUT", Writer.nullWriter())).isEqualTo(1);
      importer
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY item (id) FROM STDIN", new StringReader("2\n"));
      Sql.execute(importer, "DELETE FROM item WHERE id = 2");
    }
    assertThat(
            cluster.queryStrings("depot-1", "SELECT indrelid FROM pg_index WHERE indisclustered"))
        .isEmpty();
    cluster.waitUntilConverged();
  }
}
