package org.rowship.replication.constraint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.rowship.operations.conflict.ConcurrentEdits.assertEverywhere;
import static org.rowship.operations.conflict.ConcurrentEdits.editConcurrently;
import static org.rowship.testing.ServerStatistics.readHeadCounter;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.operations.conflict.ConcurrentEdits;
import org.rowship.testing.CommandResult;
import org.rowship.testing.TestCluster;
import org.rowship.testing.Waits;

/** The orphan check compares like PostgreSQL if a foreign key's columns have different types. */
class MixedTypeReferenceIT {
  private static final String ORPHAN_IDS =
      "SELECT row_key ->> 'id' FROM rowship.conflict WHERE table_name = '%s' ORDER BY 1";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          ConcurrentEdits.OFFICES,
          "carrier: {}\ntruck: {}\nslot: {}\ncustomer: {}\nshipment: {}\nyard: {}\ntrailer: {}\ntour: {}",
          """
              CREATE TABLE carrier (id int PRIMARY KEY, code char(8) UNIQUE);
              CREATE TABLE truck (id int PRIMARY KEY, code text REFERENCES carrier (code));
              CREATE TABLE yard (code char(8) PRIMARY KEY); CREATE TABLE trailer (id int PRIMARY KEY, code text);
              CREATE TABLE slot (starts_at timestamptz PRIMARY KEY);
              CREATE TABLE visit (id int PRIMARY KEY, starts_at timestamp REFERENCES slot);
              CREATE TABLE tour (id int PRIMARY KEY, starts_at timestamp, day date);
              CREATE TABLE customer (code varchar(8) PRIMARY KEY);
              CREATE TABLE shipment (id int PRIMARY KEY, code char(8) REFERENCES customer)
              """);

  @Test
  void reportsOnlyThePaddedReferenceWhoseParentIsDeleted() throws Exception {
    cluster.execute("head", "INSERT INTO carrier VALUES (1, 'kept'), (2, 'gone')");
    editConcurrently(
        cluster,
        "INSERT INTO truck VALUES (1, 'kept    '), (2, 'gone    ')",
        "DELETE FROM carrier WHERE id = 2");
    assertEverywhere(cluster, ORPHAN_IDS.formatted("truck"), "2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"starts_at", "day"})
  void refusesAReferenceThatDependsOnTheTimeZone(String column) throws Exception {
    String statement = "ALTER TABLE tour ADD FOREIGN KEY (" + column + ") REFERENCES slot";
    assertThatThrownBy(() -> cluster.execute("head", statement))
        .hasMessageContaining("depend on the time zone");
    CommandResult result = cluster.applyMigration(statement, "--allow-constraints");
    assertThat(result.exitCode()).isNotZero();
    assertThat(result.stderr()).contains("give both columns one type");
  }

  @Test
  void refusesToAddATableWithSuchAReference() throws Exception {
    CommandResult result = cluster.runCommand("table", "add", "visit");
    assertThat(result.exitCode()).isNotZero();
    assertThat(result.stdout() + result.stderr())
        .contains("visit_starts_at_fkey", "give both columns one type");
  }

  @Test
  void migrationReportsOnlyThePaddedReferenceWithoutAParent() throws Exception {
    cluster.execute(
        "head", "INSERT INTO yard VALUES ('kept'); INSERT INTO trailer VALUES (1, 'kept    ')");
    cluster.waitUntilConverged();
    cluster.cutLink("depot");
    cluster.execute("depot", "INSERT INTO trailer VALUES (2, 'gone    ')");
    cluster
        .applyMigration(
            "ALTER TABLE trailer ADD FOREIGN KEY (code) REFERENCES yard",
            "--allow-constraints",
            "--assume-current")
        .assertSuccess();
    cluster.healLink("depot");
    cluster.waitUntilConverged();
    Waits.waitUntilAsserted(() -> assertEverywhere(cluster, ORPHAN_IDS.formatted("trailer"), "2"));
    assertEverywhere(cluster, "SELECT id FROM trailer ORDER BY id", "1", "2");
  }

  @Test
  void probesTheParentsIndex() throws Exception {
    cluster.execute(
        "depot",
        "INSERT INTO customer SELECT generate_series(1, 3000); INSERT INTO shipment SELECT code::int, code FROM customer");
    assertThat(
            readHeadCounter(
                cluster,
                "SELECT seq_tup_read + idx_tup_read FROM pg_stat_user_tables JOIN pg_stat_user_indexes USING (relid) WHERE indexrelname = 'customer_pkey'"))
        .isLessThan(500_000);
  }
}
