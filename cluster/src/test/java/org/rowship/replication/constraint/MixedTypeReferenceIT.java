package org.rowship.replication.constraint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rowship.operations.conflict.ConcurrentEdits.assertEverywhere;
import static org.rowship.operations.conflict.ConcurrentEdits.editConcurrently;
import static org.rowship.testing.ServerStatistics.readHeadCounter;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.operations.conflict.ConcurrentEdits;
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
              "carrier: {}\ntruck: {}\nslot: {}\nvisit: {}\ncustomer: {}\nshipment: {}\nyard: {}\ntrailer: {}\ntour: {}\nshift: {}",
              """
              CREATE TABLE carrier (id int PRIMARY KEY, code char(8) UNIQUE);
              CREATE TABLE truck (id int PRIMARY KEY, code text REFERENCES carrier (code));
              CREATE TABLE yard (code char(8) PRIMARY KEY); CREATE TABLE trailer (id int PRIMARY KEY, code text);
              CREATE TABLE slot (starts_at timestamptz PRIMARY KEY);
              CREATE TABLE visit (id int PRIMARY KEY, starts_at timestamp REFERENCES slot);
              CREATE TABLE tour (id int PRIMARY KEY, starts_at timestamp);
              CREATE TABLE shift (id int PRIMARY KEY, starts_at timestamp);
              CREATE TABLE customer (code varchar(8) PRIMARY KEY);
              CREATE TABLE shipment (id int PRIMARY KEY, code char(8) REFERENCES customer)
              """)
          .withPostgresSetting("timezone", "Europe/Berlin");

  @Test
  void reportsOnlyThePaddedReferenceWhoseParentIsDeleted() throws Exception {
    cluster.execute("head", "INSERT INTO carrier VALUES (1, 'kept'), (2, 'gone')");
    editConcurrently(
        cluster,
        "INSERT INTO truck VALUES (1, 'kept    '), (2, 'gone    ')",
        "DELETE FROM carrier WHERE id = 2");
    assertEverywhere(cluster, ORPHAN_IDS.formatted("truck"), "2");
  }

  @Test
  void comparesTimestampsInUtcDespiteTheServersTimeZone() throws Exception {
    cluster.execute(
        "depot",
        "SET timezone = 'UTC'; INSERT INTO slot VALUES ('2027-01-01 09:00'); INSERT INTO visit VALUES (1, '2027-01-01 09:00')");
    cluster.waitUntilConverged();
    assertEverywhere(cluster, ORPHAN_IDS.formatted("visit"));
  }

  @Test
  void setsAsideOnlyThePaddedReferenceWithoutAParent() throws Exception {
    cluster.execute(
        "head", "INSERT INTO yard VALUES ('kept'); INSERT INTO trailer VALUES (1, 'kept    ')");
    cluster.waitUntilConverged();
    cluster.cutLink("depot");
    cluster.execute("depot", "INSERT INTO trailer VALUES (2, 'gone    ')");
    setAsideViolations("ALTER TABLE trailer ADD FOREIGN KEY (code) REFERENCES yard");
    assertEverywhere(cluster, "SELECT id FROM trailer", "1");
  }

  @Test
  void setsAsideOnlyTheTimestampWithoutAParentInTheMigrationsTimeZone() throws Exception {
    cluster.execute(
        "head",
        "INSERT INTO slot VALUES ('2027-02-01 09:00+01'); INSERT INTO tour VALUES (1, '2027-02-01 09:00')");
    cluster.waitUntilConverged();
    cluster.cutLink("depot");
    cluster.execute("depot", "INSERT INTO tour VALUES (2, '2027-02-01 08:00')");
    setAsideViolations("ALTER TABLE tour ADD FOREIGN KEY (starts_at) REFERENCES slot");
    assertEverywhere(cluster, "SELECT id FROM tour", "1");
  }

  @Test
  void setsAsideOnlyTheTimestampWithoutAParentInTheZoneThatTheScriptSets() throws Exception {
    cluster.execute(
        "head",
        "INSERT INTO slot VALUES ('2027-03-01 09:00+09'); INSERT INTO shift VALUES (1, '2027-03-01 09:00')");
    cluster.waitUntilConverged();
    cluster.cutLink("depot");
    cluster.execute("depot", "INSERT INTO shift VALUES (2, '2027-03-01 01:00')");
    setAsideViolations(
        "SET LOCAL TIME ZONE 'Asia/Tokyo'; ALTER TABLE shift ADD FOREIGN KEY (starts_at) REFERENCES slot");
    assertEverywhere(cluster, "SELECT id FROM shift", "1");
  }

  private static void setAsideViolations(String migration) throws Exception {
    cluster.applyMigration(migration, "--allow-constraints", "--assume-current").assertSuccess();
    cluster.healLink("depot");
    Waits.waitUntilAsserted(
        () -> assertThat(cluster.runCommand("status").stdout()).contains("violates"));
    cluster.runCommand("conflict", "set-aside", "--office", "depot").assertSuccess();
    cluster.waitUntilConverged();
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
