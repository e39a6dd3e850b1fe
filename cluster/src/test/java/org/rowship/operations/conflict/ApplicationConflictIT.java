package org.rowship.operations.conflict;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.operations.conflict.ConcurrentEdits.assertEverywhere;
import static org.rowship.operations.conflict.ConcurrentEdits.editConcurrently;
import static org.rowship.testing.Waits.waitUntilAsserted;

import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.CommandResult;
import org.rowship.testing.TestCluster;

/** Conflicts of statements that applications commonly run. */
class ApplicationConflictIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              ConcurrentEdits.OFFICES,
              "plain: {}\nindexed: {}\npartitioned: {}\nlabel: {}\nuser_group: {}\nparking: {}\nrole: {}\nrole_link: {}\nrole_grant: {}\nshipment: {}\ninvoice_line: {}\nparcel: {}\nstock: {}\nstored_parcel: {}\ntenant_invoice: {}",
              """
              CREATE TABLE plain (id int, site int, note text, PRIMARY KEY (id, site));
              CREATE TABLE indexed (LIKE plain INCLUDING ALL, UNIQUE (id));
              CREATE TABLE partitioned (LIKE plain INCLUDING ALL) PARTITION BY RANGE (site);
              CREATE TABLE partitioned_low PARTITION OF partitioned FOR VALUES FROM (0) TO (3);
              CREATE TABLE partitioned_high PARTITION OF partitioned DEFAULT;
              CREATE TABLE label (name text, printed_at timestamptz, PRIMARY KEY (name, printed_at));
              CREATE TABLE user_group (id bigserial PRIMARY KEY, user_id int, group_id int, note text, UNIQUE (user_id, group_id));
              CREATE TABLE role (id int PRIMARY KEY);
              CREATE TABLE role_link (id int PRIMARY KEY, parent_id int REFERENCES role, child_id int REFERENCES role, UNIQUE (parent_id, child_id));
              CREATE TABLE role_grant (id bigserial PRIMARY KEY, grantor_id int REFERENCES role, grantee_id int REFERENCES role,
                created_at timestamptz DEFAULT now(), note text, UNIQUE (grantor_id, grantee_id));
              CREATE TABLE parking (plate text PRIMARY KEY, slot int UNIQUE);
              CREATE TABLE shipment (id int PRIMARY KEY, revision int, saved_at timestamptz, status text, address text, ratio float8);
              CREATE TABLE invoice_line (id int PRIMARY KEY, lock_no smallint, role_id int REFERENCES role, address text, note text);
              CREATE TABLE parcel (LIKE invoice_line INCLUDING ALL, FOREIGN KEY (role_id) REFERENCES role) PARTITION BY RANGE (id);
              CREATE TABLE parcel_low PARTITION OF parcel FOR VALUES FROM (0) TO (100);
              CREATE TABLE parcel_high PARTITION OF parcel DEFAULT;
              CREATE TABLE stock (id int PRIMARY KEY, version int);
              CREATE TABLE stored_parcel (barcode text PRIMARY KEY, rack_id int, slot_id int, customer text, UNIQUE (rack_id, slot_id));
              CREATE TABLE tenant_invoice (id bigserial PRIMARY KEY, tenant_id int, external_id text, customer text, UNIQUE (tenant_id, external_id));
              """)
          .withSeed(
              """
              INSERT INTO plain SELECT generate_series(1, 6), 1;
              INSERT INTO indexed TABLE plain;
              INSERT INTO role VALUES (1), (2);
              INSERT INTO shipment SELECT generate_series(1, 5), 0, now(), 'new', 'dock 0', 1;
              INSERT INTO invoice_line SELECT generate_series(1, 12), 0, 1, 'old';
              INSERT INTO parcel TABLE invoice_line;
              INSERT INTO stock VALUES (1, 0);
              INSERT INTO partitioned TABLE plain;
              INSERT INTO label VALUES ('a', '2027-01-01 00:00+00'), ('b', '2027-01-01 00:00+00');
              """)
          .withOtherPostgres("depot");

  @ParameterizedTest
  @ValueSource(strings = {"plain", "indexed", "partitioned"})
  void divergingKeyChangesStayOpen(String table) throws Exception {
    editConcurrently(
        cluster,
        """
        UPDATE %1$s SET site = 2 WHERE id = 1;
        UPDATE %1$s SET site = CASE WHEN id < 5 THEN id + 10 ELSE site END WHERE id > 1;
        DELETE FROM %1$s WHERE id > 4
        """
            .formatted(table),
        """
        UPDATE %1$s SET site = CASE id WHEN 3 THEN 13 ELSE 3 END WHERE id IN (1, 2, 3, 5);
        DELETE FROM %1$s WHERE id IN (4, 6)
        """
            .formatted(table));

    // With UNIQUE (id), the eviction of one new row is the open conflict.
    String divergedState = table.equals("indexed") ? "superseded" : "open";
    assertEverywhere(
        cluster,
        "SELECT string_agg(DISTINCT row_key ->> 'id', ' ') FROM rowship.conflict WHERE table_name = '%s' AND state = 'open' AND row_key -> 'id' <> '3'"
            .formatted(table),
        "1 2 4 5");
    assertEverywhere(
        cluster,
        """
        SELECT concat_ws(' ', row_key -> 'id', state, coalesce(losing_new_key ->> 'site', '-'), coalesce(winning_new_key ->> 'site', '-'))
        FROM rowship.conflict WHERE table_name = '%s' AND row_key -> 'site' = '1' ORDER BY 1
        """
            .formatted(table),
        "1 " + divergedState + " 2 3",
        "2 " + divergedState + " 12 3",
        "3 resolved 13 13",
        "4 open 14 -",
        "5 open - 3",
        "6 resolved - -");
  }

  @Test
  void snapshotKeepsTheNewKeys() throws Exception {
    editConcurrently(
        cluster,
        "SET TimeZone = 'Asia/Tokyo'; UPDATE label SET name = CASE name WHEN 'a' THEN 'é \"1\"' ELSE repeat('x', 300) END",
        "UPDATE label SET name = CASE name WHEN 'a' THEN 'c' ELSE repeat('y', 300) END");
    cluster.deleteDisk("depot");
    cluster.start("depot", ProcessKind.BOTH);
    cluster.waitUntilConverged();

    String conflicts =
        " FROM rowship.conflict WHERE table_name = 'label' AND state = 'open' ORDER BY row_key";
    assertEverywhere(
        cluster,
        "SELECT concat_ws(' ', losing_new_key, winning_new_key -> 'name')" + conflicts,
        "{\"name\": \"é \\\"1\\\"\", \"printed_at\": \"2027-01-01T00:00:00+00:00\"} \"c\"",
        "{}");
    String conflictId = cluster.queryStrings("head", "SELECT conflict_id" + conflicts).get(0);
    assertThat(cluster.runCommand("conflict", "show", conflictId).assertSuccess().stdout())
        .containsPattern("\\(new key\\) +\\{\"name\": \"c\"");
  }

  @Test
  void deletingALinkDeletesItsEvictedDuplicate() throws Exception {
    String insert =
        "INSERT INTO user_group (user_id, group_id, note) VALUES (1, 1, NULL), (2, 1, NULL), (3, 1, rowship.get_office_id()), (4, 1, NULL);";
    editConcurrently(
        cluster,
        insert + "INSERT INTO parking VALUES ('LJ-1', 7)",
        insert + "INSERT INTO parking VALUES ('MB-2', 7)");
    String links = "SELECT concat_ws(' ', user_id, note) FROM user_group ORDER BY 1";

    cluster.cutLink("depot");
    cluster.execute("depot", "DELETE FROM user_group WHERE user_id <= 3; DELETE FROM parking");
    cluster.execute(
        "head",
        "SELECT rowship.resolve_conflict(conflict_id, 'loser') FROM rowship.conflict WHERE losing_row -> 'user_id' = '4'");
    // The rows that differ in a value or in a natural key return.
    cluster.waitUntilValue(
        "depot",
        "SELECT (SELECT string_agg(note, '') FROM user_group) || (SELECT plate FROM parking)",
        "2LJ-1");
    assertThat(cluster.queryStrings("depot", links)).containsExactly("3 2", "4");
    cluster.healLink("depot");
    cluster.waitUntilConverged();

    assertEverywhere(cluster, links, "3 2", "4");
    assertEverywhere(
        cluster,
        "SELECT concat_ws(' ', losing_row -> 'user_id', state, kept) FROM rowship.conflict WHERE table_name = 'user_group' ORDER BY 1",
        "1 resolved winner",
        "2 resolved winner",
        "4 resolved loser");
  }

  @Test
  void distinctRowWithIdColumnsReturnsAfterItsColliderIsDeleted() throws Exception {
    String insert =
        """
        INSERT INTO stored_parcel VALUES ('%1$s', 1, 2, '%1$s');
        INSERT INTO tenant_invoice (tenant_id, external_id, customer) VALUES (1, 'A-1', '%1$s')
        """;
    editConcurrently(cluster, insert.formatted("first"), insert.formatted("second"));

    for (String table : List.of("stored_parcel", "tenant_invoice")) {
      String states = "SELECT state FROM rowship.conflict WHERE table_name = '" + table + "'";
      String customers = "SELECT customer FROM " + table;
      waitUntilAsserted(() -> assertEverywhere(cluster, states, "open"));
      assertEverywhere(cluster, customers, "second");

      cluster.execute("head", "DELETE FROM " + table);

      waitUntilAsserted(() -> assertEverywhere(cluster, customers, "first"));
    }
    cluster.waitUntilConverged();
  }

  @Test
  void deletingALinkSupersedesItsEvictedDuplicateWithOtherValues() throws Exception {
    String insert =
        "INSERT INTO role_grant (grantor_id, grantee_id, note) VALUES (1, 2, '%1$s'), (2, 1, '%1$s')";
    editConcurrently(cluster, insert.formatted("first"), insert.formatted("second"));
    String states =
        "SELECT concat_ws(' ', losing_row -> 'grantor_id', state) FROM rowship.conflict WHERE table_name = 'role_grant' ORDER BY 1";
    waitUntilAsserted(() -> assertEverywhere(cluster, states, "1 open", "2 open"));

    cluster.execute("depot", "DELETE FROM role_grant WHERE grantor_id = 1");
    cluster.waitUntilConverged();

    waitUntilAsserted(() -> assertEverywhere(cluster, states, "1 superseded", "2 open"));
    assertEverywhere(cluster, "SELECT grantor_id FROM role_grant", "2");

    cluster.execute(
        "head",
        "SELECT rowship.resolve_conflict(conflict_id, 'loser') FROM rowship.conflict WHERE table_name = 'role_grant' AND state = 'superseded'");
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT note FROM role_grant ORDER BY grantor_id", "first", "second");
  }

  @Test
  void deletingALinkWhoseKeyTheApplicationDrawsDeletesItsEvictedDuplicate() throws Exception {
    String insert = "INSERT INTO role_link VALUES (rowship.get_office_id(), 1, 2)";
    editConcurrently(cluster, insert, insert);
    cluster.execute("head", "DELETE FROM role_link");
    cluster.waitUntilConverged();
    assertEverywhere(cluster, "SELECT count(*) FROM role_link", "0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"invoice_line", "parcel"})
  void staleDeleteOrPartialSaveIsLoggedUnderAnyCounterName(String table) throws Exception {
    editConcurrently(
        cluster,
        "UPDATE %s SET lock_no = 1, note = CASE WHEN id < 12 THEN 'loser' END".formatted(table),
        "UPDATE %1$s SET lock_no = 1, address = CASE id WHEN 12 THEN address ELSE 'winner' END; UPDATE %1$s SET lock_no = 2 WHERE id = 8"
            .formatted(table));

    for (String statement :
        List.of(
            "DELETE FROM %s WHERE id = 1 AND lock_no = 1",
            "DELETE FROM %s WHERE id IN (2, 3) AND lock_no = 1",
            "UPDATE %s SET lock_no = 2, address = 'stale' WHERE id = 4 AND lock_no = 1",
            // Only the entity's second save overwrites a value of the winner.
            "UPDATE %s SET lock_no = 2, note = 'stale' WHERE id = 5 AND lock_no = 1",
            "UPDATE %s SET lock_no = 3, address = 'stale' WHERE id = 5 AND lock_no = 2",
            "UPDATE %s SET lock_no = 2, address = 'stale', id = 106 WHERE id = 6 AND lock_no = 1",
            "MERGE INTO %s USING (VALUES (7)) v (key) ON id = key WHEN MATCHED THEN DELETE",
            // No session that has read a loser runs these.
            "DELETE FROM %s WHERE id = 8 AND lock_no = 2",
            "UPDATE %s SET address = 'no lock', role_id = 2 WHERE id = 9",
            "UPDATE %s SET lock_no = lock_no WHERE id IN (10, 11)",
            // The loser equals the winner.
            "UPDATE %s SET lock_no = 2 WHERE id = 12 AND lock_no = 1")) {
      cluster.execute("depot", statement.formatted(table));
    }
    cluster.execute("head", "DELETE FROM %s WHERE id = 10".formatted(table));
    cluster.waitUntilConverged();

    assertEverywhere(
        cluster,
        """
        SELECT concat_ws(' ', string_agg(row_key ->> 'id', ' ' ORDER BY row_key), losing_office, losing_row ->> 'address')
        FROM rowship.conflict WHERE table_name = '%s' AND state = 'superseded' GROUP BY losing_office, losing_row ->> 'address'
        """
            .formatted(table),
        "1 2 3 4 5 6 7 head winner");
    try (Connection admin = cluster.connectAsAdmin("depot")) {
      assertThat(
              Sql.queryStrings(
                  admin,
                  "SELECT DISTINCT conflict_id = rowship.compute_conflict_id(table_id, key, origin, counter) FROM rowship.conflict_entry"))
          .containsExactly("t");
    }
  }

  /** The old losers are planted in a transaction that rolls back, so no agent sees them. */
  @Test
  void updateReadsOnlyTheLatestLosersOfItsRow() throws Exception {
    editConcurrently(cluster, "UPDATE stock SET version = 1", "UPDATE stock SET version = 1");
    try (Connection connection = cluster.connectAsAdmin("depot")) {
      connection.setAutoCommit(false);
      Sql.execute(
          connection,
          """
          INSERT INTO rowship.conflict_entry
          SELECT (jsonb_populate_record(e, jsonb_build_object('conflict_id', i, 'version', 0, 'losing_row', '{"version": 0}'::json))).*
          FROM rowship.conflict_entry e JOIN rowship.replicated_table t USING (table_id), generate_series(1, 2000) i
          WHERE t.relation = 'stock'::regclass
          """);
      String readCount =
          "SELECT pg_stat_get_xact_tuples_returned(indexrelid) FROM pg_index WHERE indrelid = 'rowship.conflict_entry'::regclass";
      String totalQuery = "SELECT sum(n) FROM (" + readCount + ") c (n)";
      long initialCount = Sql.queryLong(connection, totalQuery);
      Sql.execute(connection, "UPDATE stock SET version = 2");
      assertThat(Sql.queryLong(connection, totalQuery) - initialCount).isBetween(1L, 100L);
      connection.rollback();
    }
  }

  /**
   * The statements are those of an entity with a counter, a timestamp or all columns as its lock.
   */
  @Test
  void staleSaveIsLoggedUnderACounterAndRefusedByTheRecipes() throws Exception {
    String save =
        "UPDATE shipment SET revision = revision + 1, saved_at = clock_timestamp(), status = '%s', address = '%s', ratio = %s WHERE ";
    cluster.waitUntilConverged();
    cluster.cutLink("depot");
    cluster.execute("depot", save.formatted("new", "dock 1", 1) + "true");
    cluster.execute("head", save.formatted("cancelled", "dock 0", "0.1::float8 + 0.2") + "true");
    String loadedAt = cluster.queryString("depot", "SELECT saved_at FROM shipment WHERE id = 4");
    cluster.healLink("depot");
    cluster.waitUntilConverged();

    String staleSave = save.formatted("new", "dock 2", 1);
    cluster.execute("depot", staleSave + "id = 1 AND revision = 1");
    cluster.execute("depot", staleSave + "id IN (1, 2)");
    cluster.execute(
        "depot", save.formatted("cancelled", "dock 1", "ratio") + "id = 3 AND revision = 1");
    cluster.execute("depot", staleSave + "id = 4 AND saved_at = '" + loadedAt + "'");
    cluster.execute("depot", staleSave + "id = 5 AND status = 'new' AND address = 'dock 1'");
    cluster.waitUntilConverged();

    assertEverywhere(
        cluster,
        "SELECT status FROM shipment ORDER BY id",
        "new",
        "new",
        "cancelled",
        "cancelled",
        "cancelled");
    String overwritten =
        " FROM rowship.conflict WHERE table_name = 'shipment' AND state = 'superseded' ORDER BY row_key";
    assertEverywhere(
        cluster,
        "SELECT concat_ws(' ', row_key -> 'id', losing_office, losing_row ->> 'status')"
            + overwritten,
        "1 head cancelled",
        "2 head cancelled",
        "3 head cancelled");
    cluster.execute("head", "SELECT rowship.resolve_conflict(conflict_id, 'loser')" + overwritten);
    assertThat(cluster.queryStrings("head", "SELECT DISTINCT status || ratio FROM shipment"))
        .containsExactly("cancelled0.30000000000000004");

    cluster.execute(
        "head", "CREATE TABLE invoice (id int PRIMARY KEY, lock_version int, api_version text)");
    CommandResult check =
        cluster.runCommand("table", "add", "invoice", "--dry-run").assertSuccess();
    assertThat(check.stdout() + check.stderr())
        .contains("invoice.lock_version may be the counter of an optimistic lock")
        .doesNotContain("api_version");
  }
}
