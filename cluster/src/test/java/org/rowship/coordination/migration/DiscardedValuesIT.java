package org.rowship.coordination.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.TestCluster;

/** Each test drops other columns of one table, or removes another table. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class DiscardedValuesIT {
  private static final String OPEN_CONFLICTS =
      "SELECT count(*) FROM rowship.conflict WHERE state = 'open' AND row_key ->> 'id' = '%s'";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              TestCluster.CHAIN,
              "parcel: {}\nform: {}\nnote: {}",
              """
              CREATE TABLE parcel (id int PRIMARY KEY, status text, a text, b text, c text, d text, e text, f text, photo bytea);
              CREATE TYPE priority AS ENUM ('high');
              CREATE TABLE note (id int PRIMARY KEY, priorities priority[], amount numeric);
              CREATE TABLE form (id int PRIMARY KEY, %s);
              """
                  .formatted(
                      IntStream.rangeClosed(1, 300)
                          .mapToObj(index -> "field_" + index + " int")
                          .collect(Collectors.joining(", "))))
          .withSeed("INSERT INTO parcel SELECT generate_series(1, 9)");

  @Test
  void keepsALoserWhoseOriginLosesItsDiskBeforeTheMigration() throws Exception {
    cluster.cutLink("depot-1");
    cluster.execute("depot-1", "UPDATE parcel SET a = 'loser' WHERE id = 1");
    cluster.execute("head", "UPDATE parcel SET status = 'winner' WHERE id = 1");
    cluster.healLink("depot-1");
    cluster.waitUntilConverged();
    cluster.deleteDisk("depot-1");
    cluster.applyMigration("ALTER TABLE parcel DROP a").assertSuccess();
    waitUntilMigrated("hub-1");
    cluster.start("depot-1", ProcessKind.BOTH);
    assertDiscarded(1, "depot-1 {\"a\": \"loser\"}");
  }

  @Test
  void keepsALoserThatIsTheCurrentRowAtItsOrigin() throws Exception {
    cluster.cutLink("depot-1");
    cluster.execute("head", "UPDATE parcel SET b = 'loser' WHERE id = 2");
    cluster.waitUntilValue("hub-1", "SELECT b FROM parcel WHERE id = 2", "loser");
    cluster.cutLink("hub-1");
    cluster.execute("depot-1", "UPDATE parcel SET status = 'winner' WHERE id = 2");
    cluster.healLink("depot-1");
    cluster.waitUntilValue("hub-1", OPEN_CONFLICTS.formatted(2), 1);
    cluster.applyMigration("ALTER TABLE parcel DROP b").assertSuccess();
    cluster.healLink("hub-1");
    assertDiscarded(2, "head {\"b\": \"loser\"}");
  }

  @Test
  void keepsAValueThatOnlyTheHubHas() throws Exception {
    cluster.waitUntilConverged();
    cluster.cutLink("hub-1");
    cluster.execute("depot-1", "UPDATE parcel SET c = 'relayed' WHERE id = 3");
    cluster.waitUntilValue("hub-1", "SELECT c FROM parcel WHERE id = 3", "relayed");
    cluster.deleteDisk("depot-1");
    cluster.applyMigration("ALTER TABLE parcel DROP c").assertSuccess();
    cluster.healLink("hub-1");
    waitUntilMigrated("hub-1");
    cluster.start("depot-1", ProcessKind.BOTH);
    assertDiscarded(3, "depot-1 {\"c\": \"relayed\"}");
  }

  /** Other offices apply the head office's entry only after the migration. */
  @Test
  void runsAConstraintWithoutWaitingForTheMigrationsOwnEntries() throws Exception {
    cluster.cutLink("depot-1");
    cluster.execute("head", "UPDATE parcel SET d = 'loser' WHERE id = 4");
    cluster.execute("depot-1", "UPDATE parcel SET status = 'winner' WHERE id = 4");
    cluster.healLink("depot-1");
    cluster.waitUntilConverged();
    cluster
        .applyMigration("ALTER TABLE parcel DROP d, ADD CHECK (id > 0)", "--allow-constraints")
        .assertSuccess();
    assertDiscarded(4, "head {\"d\": \"loser\"}");
  }

  @Test
  void keepsAValueWhoseJsonExceedsTheRowLimit() throws Exception {
    cluster.kill("depot-1", ProcessKind.AGENT);
    String photo = "convert_to(repeat('0123456789abcdefg', 1 << 20), 'UTF8')";
    cluster.execute("depot-1", "UPDATE parcel SET photo = " + photo + " WHERE id = 5");
    cluster.applyMigration("ALTER TABLE parcel DROP photo").assertSuccess();
    cluster.start("depot-1", ProcessKind.AGENT);
    cluster.runCommand("wait").assertSuccess();
    assertThat(
            cluster.queryStrings(
                "head",
                "SELECT (row_values ->> 'photo')::bytea = %s FROM rowship.discarded_value WHERE row_key = '{\"id\": 5}'"
                    .formatted(photo)))
        .containsExactly("t");
  }

  @Test
  void keepsALateValueThatNamesADroppedObject() throws Exception {
    cluster
        .applyMigration(
            "CREATE TEXT SEARCH CONFIGURATION plain (COPY = simple); ALTER TABLE parcel ADD language regconfig")
        .assertSuccess();
    cluster.waitUntilConverged();
    cluster.cutLink("depot-1");
    cluster.execute("depot-1", "INSERT INTO parcel (id, language) VALUES (99, 'plain')");
    cluster
        .applyMigration("ALTER TABLE parcel DROP language; DROP TEXT SEARCH CONFIGURATION plain")
        .assertSuccess();
    waitUntilMigrated("hub-1");
    cluster.healLink("depot-1");
    assertDiscarded(99, "depot-1 {\"language\": \"public.plain\"}");
  }

  /** The lock keeps depot-1 from running the migration, so all of its edits are late. */
  @Test
  void storesALateValueOnlyWhenItChanges() throws Exception {
    cluster.applyMigration("ALTER TABLE parcel ADD label text").assertSuccess();
    cluster.waitUntilConverged();
    cluster.cutLink("depot-1");
    cluster.execute("depot-1", "INSERT INTO parcel (id, label) VALUES (98, 'first')");
    for (int index = 0; index < 10; index++) {
      cluster.execute("depot-1", "UPDATE parcel SET status = '" + index + "' WHERE id = 98");
    }
    cluster.applyMigration("ALTER TABLE parcel DROP label").assertSuccess();
    waitUntilMigrated("hub-1");
    try (Connection blocker = cluster.connect("depot-1")) {
      Sql.execute(blocker, "BEGIN; LOCK TABLE parcel IN ACCESS SHARE MODE");
      cluster.healLink("depot-1");
      for (String label : List.of("first", "first", "second", "second", "first", "first")) {
        String status = UUID.randomUUID().toString();
        cluster.execute(
            "depot-1",
            "UPDATE parcel SET label = '%s', status = '%s' WHERE id = 98".formatted(label, status));
        cluster.waitUntilValue("head", "SELECT max(status) FROM parcel WHERE id = 98", status);
      }
      cluster.executeAsAdmin(
          "head",
          """
          DO $$ BEGIN
            ASSERT (SELECT count(*) <= 6 FROM rowship.discarded_entry WHERE row_key -> 'id' = '98'), 'more than 3 entries for each of 2 offices';
          END $$""");
      assertThat(
              cluster.queryStrings(
                  "head",
                  "SELECT row_values ->> 'label' FROM rowship.discarded_value WHERE row_key -> 'id' = '98' ORDER BY edited_at"))
          .containsExactly("second", "first");
    }
    cluster.waitUntilConverged();
  }

  @Test
  void keepsALateValueWhoseOriginHasNotRunTheMigration() throws Exception {
    cluster.cutLink("depot-1");
    cluster.execute("depot-1", "UPDATE parcel SET e = 'late', status = 'late' WHERE id = 8");
    cluster.applyMigration("ALTER TABLE parcel RENAME e TO renamed").assertSuccess();
    cluster.applyMigration("ALTER TABLE parcel DROP renamed").assertSuccess();
    waitUntilMigrated("hub-1");
    try (Connection blocker = cluster.connect("depot-1")) {
      Sql.execute(blocker, "BEGIN; LOCK TABLE parcel IN ACCESS SHARE MODE");
      cluster.healLink("depot-1");
      cluster.waitUntilValue("hub-1", "SELECT status FROM parcel WHERE id = 8", "late");
      assertThat(
              cluster.queryStrings(
                  "hub-1",
                  "SELECT row_values ->> 'renamed' FROM rowship.discarded_value WHERE row_key ->> 'id' = '8'"))
          .containsExactly("late");
    }
    assertDiscarded(8, "depot-1 {\"renamed\": \"late\"}");
  }

  @Test
  @Order(Integer.MAX_VALUE - 1)
  void removesATableWithHundredsOfColumns() throws Exception {
    cluster.kill("depot-1", ProcessKind.AGENT);
    cluster.execute("depot-1", "INSERT INTO form (id, field_300) VALUES (6, 7)");
    cluster.runCommand("table", "remove", "form", "--discard-late-changes").assertSuccess();
    cluster.start("depot-1", ProcessKind.AGENT);
    cluster.runCommand("wait").assertSuccess();
    assertThat(
            cluster.queryStrings(
                "head",
                "SELECT row_values ->> 'field_300' FROM rowship.discarded_value WHERE table_name = 'public.form'"))
        .containsExactly("7");
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void keepsTheLateValuesOfARetiredOffice() throws Exception {
    cluster.execute("head", "INSERT INTO note (id) VALUES (101)");
    cluster.runCommand("wait").assertSuccess();
    cluster.cutLink("depot-1");
    cluster.execute(
        "depot-1",
        """
        DELETE FROM note; INSERT INTO note VALUES (102, '{high}', 1.50);
        INSERT INTO parcel (id, f) VALUES (103, 'late')""");
    cluster.runCommand("table", "remove", "note", "--discard-late-changes").assertSuccess();
    waitUntilMigrated("hub-1");
    // Format 2 records only a removed table's schema version, not its ID.
    cluster.executeAsAdmin(
        "hub-1",
        "DELETE FROM rowship.earlier_shape WHERE step IS NULL AND discarded_columns IS NULL");
    cluster
        .applyMigration("DROP TABLE note; DROP TYPE priority; ALTER TABLE parcel DROP f")
        .assertSuccess();
    cluster.runCommand("office", "retire", "depot-1").assertSuccess();
    waitUntilMigrated("hub-1");
    cluster.waitUntilValue("hub-1", "SELECT count(*) FROM rowship.office WHERE retired", 1);
    // The lock keeps depot-1 from running the migrations and saving the values itself.
    try (Connection blocker = cluster.connect("depot-1")) {
      Sql.execute(blocker, "BEGIN; LOCK TABLE note IN ACCESS SHARE MODE");
      cluster.healLink("depot-1");
      cluster.waitUntilValue("head", "SELECT count(*) FROM parcel WHERE id = 103", 1);
    }
    assertThat(
            cluster.queryStrings(
                "head",
                "SELECT office || ' ' || row_values::text FROM rowship.discarded_value WHERE (row_key -> 'id')::int > 100 ORDER BY row_key"))
        .containsExactly(
            "depot-1 null",
            "depot-1 {\"id\": 102, \"amount\": 1.50, \"priorities\": \"{high}\"}",
            "depot-1 {\"f\": \"late\"}");
  }

  private static void waitUntilMigrated(String office) throws Exception {
    String query = "SELECT max(version) FROM rowship.migration WHERE applied_at IS NOT NULL";
    cluster.waitUntilValue(office, query, cluster.queryLong("head", query));
  }

  private static void assertDiscarded(int id, String expected) throws Exception {
    cluster.runCommand("wait").assertSuccess();
    cluster.assertCopiesEqual(cluster.getOfficeNames(), List.of("parcel"));
    for (String office : cluster.getOfficeNames()) {
      assertThat(
              cluster.queryStrings(
                  office,
                  "SELECT concat(office, ' ', row_values) FROM rowship.discarded_value WHERE row_key = jsonb_build_object('id', ?)",
                  id))
          .containsExactly(expected);
    }
  }
}
