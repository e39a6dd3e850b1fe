package org.rowship.coordination.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import org.flywaydb.core.Flyway;
import org.flywaydb.core.api.configuration.FluentConfiguration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rowship.cluster.ProcessKind;
import org.rowship.platform.database.Sql;
import org.rowship.testing.DjangoProject;
import org.rowship.testing.TestCluster;

/** The recipes in docs/schema-changes.md. */
final class MigrationRecipesIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
              "head: {id: 1}\ndepot: {id: 2, parent: head}",
              "shipment: {}",
              "CREATE TABLE shipment (id int PRIMARY KEY, kilograms int)")
          .withSeed("INSERT INTO shipment SELECT generate_series(1, 300), 1");

  @TempDir Path project;

  /** Each tool first creates its schema directly, which the other's history table would prevent. */
  @AfterEach
  void removeHistoryTables() throws Exception {
    for (String table :
        cluster.queryStrings(
            "head",
            "SELECT tgrelid::regclass::text FROM pg_trigger WHERE tgname = 'rowship_migration_history'")) {
      cluster.runCommand("table", "remove", table).assertSuccess();
    }
  }

  @ParameterizedTest
  @CsvSource({"on, true", "true, true", "1, true", "YES, true", "false, false", "'', false"})
  void settingsAcceptEachFormOfABoolean(String value, boolean isEnabled) throws Exception {
    try (Connection connection = cluster.connect("head")) {
      Sql.execute(
          connection,
          """
          BEGIN; SET rowship.backfill = '%1$s'; SET rowship.force_edit = '%1$s';
          INSERT INTO shipment (id) VALUES (-1); CREATE TEMP TABLE inserted AS SELECT _edited_at FROM shipment WHERE id = -1;
          UPDATE shipment SET kilograms = 1 WHERE id = -1; UPDATE shipment SET kilograms = 1 WHERE id = -1"""
              .formatted(value));
      String query = "SELECT %s FROM shipment WHERE id = -1";
      assertThat(Sql.queryBoolean(connection, query.formatted("_edited_at = (TABLE inserted)")))
          .isEqualTo(isEnabled);
      assertThat(Sql.queryLong(connection, query.formatted("_version")))
          .isEqualTo(isEnabled ? 3 : 2);
    }
  }

  @Test
  void backfillHidesNoOfflineEdit() throws Exception {
    String backfill =
        "BEGIN; SET LOCAL rowship.backfill = on; UPDATE shipment SET grams = kilograms * 1000 WHERE grams IS NULL; COMMIT";
    cluster.waitUntilValue("head", "SELECT count(*) FROM rowship.migration_sync", 1);
    String convergedAt = cluster.queryString("head", "SELECT now()");
    cluster.kill("depot", ProcessKind.AGENT);
    cluster.execute(
        "depot",
        "UPDATE shipment SET kilograms = 2 WHERE id <= 100; DELETE FROM shipment WHERE id > 290");
    cluster.applyMigration("ALTER TABLE shipment ADD grams int").assertSuccess();
    cluster.execute("head", backfill);
    cluster.start("depot", ProcessKind.AGENT);
    cluster.waitUntilConverged();
    cluster.execute(
        "head",
        "SELECT rowship.resolve_conflict(conflict_id, 'winner') FROM rowship.conflict WHERE table_name::regclass = 'shipment'::regclass AND state = 'open' AND losing_edited_at < '%1$s' AND detected_at > '%1$s'"
            .formatted(convergedAt));
    cluster.execute("head", backfill);
    cluster.waitUntilConverged();
    assertThat(
            cluster.queryStrings(
                "depot",
                "SELECT concat_ws(' ', kilograms, grams, count(*)) FROM shipment GROUP BY kilograms, grams"))
        .containsExactlyInAnyOrder("2 2000 100", "1 1000 190");
    assertThat(
            cluster.queryLong(
                "depot", "SELECT count(*) FROM rowship.conflict WHERE state = 'open'"))
        .isZero();
  }

  @Test
  void flywayKeepsItsHistory() throws Exception {
    String function = "CREATE OR REPLACE FUNCTION get_surcharge() RETURNS int RETURN ";
    writeFile("R__surcharge.sql", function + 5);
    writeFile("V1__create.sql", "CREATE TABLE truck (id int PRIMARY KEY)");
    for (String office : cluster.getOfficeNames()) {
      configureFlyway(office).baselineOnMigrate(true).baselineVersion("0").load().migrate();
    }
    replicateHistory("flyway_schema_history", "truck");
    cluster.waitUntilConverged();
    writeFile("V2__add_axles.sql", "CREATE TABLE trailer ()");
    assertThatThrownBy(() -> configureFlyway("depot").load().migrate())
        .hasStackTraceContaining("would mark a migration as done");
    assertThat(cluster.queryString("depot", "SELECT to_regclass('trailer')")).isNull();
    assertThatThrownBy(() -> configureFlyway("head").load().migrate())
        .hasStackTraceContaining("CREATE TABLE is refused: it would change only the head office");
    assertThat(cluster.queryString("head", "SELECT to_regclass('trailer')")).isNull();
    assertThat(configureFlyway("head").load().info().current().getVersion()).hasToString("1");
    assertOnlyLocalDdlIsAccepted();
    Path schemaChange =
        writeFile(
            "V2__add_axles.sql",
            "ALTER TABLE truck ADD axles int NOT NULL DEFAULT 2, ADD currency text DEFAULT '${currency}'; CREATE TABLE trailer ();");
    writeFile("V3__insert.sql", "INSERT INTO truck (id, axles) VALUES (1, 5);");
    Path repeatableChange = writeFile("R__surcharge.sql", function + 7);

    cluster
        .runCommand("schema", "apply", schemaChange.toString())
        .assertFailure("--placeholder currency=VALUE");
    assertThat(
            cluster
                .runCommand("schema", "apply", schemaChange.toString(), "--placeholder=currency=$")
                .assertSuccess()
                .stderr())
        .contains("rowship table add public.trailer");
    cluster.runCommand("schema", "apply", repeatableChange.toString()).assertSuccess();
    configureFlyway("head").target("2").skipExecutingMigrations(true).load().migrate();
    configureFlyway("head").target("3").load().migrate();

    cluster.waitUntilConverged();
    for (String office : cluster.getOfficeNames()) {
      Flyway flyway = configureFlyway(office).load();
      flyway.validate();
      assertThat(flyway.info().current().getVersion()).hasToString("3");
      assertThat(flyway.migrate().migrationsExecuted).isZero();
      assertThat(cluster.queryString(office, "SELECT axles || currency FROM truck"))
          .isEqualTo("5$");
      assertThat(cluster.queryLong(office, "SELECT get_surcharge()")).isEqualTo(7);
    }
  }

  private static void assertOnlyLocalDdlIsAccepted() throws Exception {
    try (Connection connection = cluster.connect("head")) {
      Sql.execute(connection, "SET application_name = 'reports'");
      for (String statement :
          List.of(
              "CREATE INDEX CONCURRENTLY truck_index ON truck (id)",
              "DROP FUNCTION get_surcharge",
              "GRANT SELECT ON truck TO PUBLIC")) {
        assertThatThrownBy(() -> Sql.execute(connection, statement))
            .hasMessageContaining("SET rowship.local_ddl = on");
      }
      assertThat(Sql.hasRelation(connection, "truck_index")).isFalse();
      Sql.execute(
          connection,
          """
          CREATE TEMP TABLE scratch (id serial PRIMARY KEY); DROP TABLE scratch; REINDEX TABLE truck;
          SET rowship.local_ddl = on; CREATE INDEX truck_index ON truck (id); RESET rowship.local_ddl;
          SET application_name = psql; DROP INDEX truck_index""");
      Sql.execute(
          connection,
          "CREATE MATERIALIZED VIEW truck_report AS SELECT id FROM truck; CREATE UNIQUE INDEX ON truck_report (id)");
      Sql.execute(connection, "SET application_name = 'reports'");
      Sql.execute(connection, "REFRESH MATERIALIZED VIEW CONCURRENTLY truck_report");
      Sql.execute(connection, "SET application_name = psql; DROP MATERIALIZED VIEW truck_report");
    }
    cluster.execute("depot", "SET application_name = 'reports'; CREATE INDEX ON truck (id)");
  }

  @Test
  void djangoKeepsItsHistory() throws Exception {
    DjangoProject django = new DjangoProject(cluster, project, "");
    writeDjangoMigration(
        1,
        "CreateModel('Dock', [('id', BigAutoField(primary_key=True)), ('name', CharField(max_length=5))])");
    for (String office : cluster.getOfficeNames()) {
      django.runCommand(office, "migrate").assertSuccess();
    }
    replicateHistory("django_migrations", "yard_dock");
    writeDjangoMigration(
        2,
        "AddField('Dock', 'width', PositiveIntegerField(default=3, db_index=True)), AlterField('Dock', 'name', CharField(max_length=50))");
    writeDjangoMigration(
        3,
        "RunPython(lambda apps, _: apps.get_model('yard.Dock').objects.create(name='north dock'))");
    writeDjangoMigration(
        4,
        "AlterModelOptions('Dock', {'ordering': ['id']}), AlterField('Dock', 'width', PositiveBigIntegerField(default=3, db_index=True))");
    writeDjangoMigration(
        5,
        "RenameField('Dock', 'name', 'label'), AddField('Dock', 'next', ForeignKey('yard.Dock', CASCADE, null=True)), AddField('Dock', 'zone', TextField(null=True))");
    writeDjangoMigration(
        6,
        "AlterField('Dock', 'zone', TextField(default='${a} 5%')), AddField('Dock', 'neighbors', ManyToManyField('yard.Dock'))");
    assertThat(django.runCommand("depot", "migrate", "--check").exitCode()).isNotZero();

    django.runCommand("head", "rowship_migrate").assertFailure("pass --allow-constraints");
    django.runCommand("head", "rowship_migrate", "--allow-constraints").assertSuccess();
    // The state after an interruption between the schema change and its history row.
    cluster.execute("head", "DELETE FROM django_migrations WHERE name = '0006'");
    django.runCommand("head", "rowship_migrate").assertSuccess();

    cluster.waitUntilConverged();
    cluster.execute(
        "depot",
        "INSERT INTO yard_dock_neighbors (from_dock_id, to_dock_id) SELECT id, id FROM yard_dock");
    cluster.waitUntilConverged();
    assertThat(cluster.queryLong("head", "SELECT count(*) FROM yard_dock_neighbors")).isOne();
    for (String office : cluster.getOfficeNames()) {
      django.runCommand(office, "migrate", "--check").assertSuccess();
      assertThat(cluster.queryLong(office, "SELECT count(*) FROM django_migrations")).isEqualTo(6);
      assertThat(cluster.queryString(office, "SELECT label || width || zone FROM yard_dock"))
          .isEqualTo("north dock3${a} 5%");
    }

    // Django commits a model with a foreign key before it inserts the history row.
    writeDjangoMigration(
        7,
        "CreateModel('Crane', [('id', BigAutoField(primary_key=True)), ('dock', ForeignKey('yard.Dock', CASCADE))])");
    writeFile(
        "yard/migrations/0008.py",
        """
    from django.contrib.postgres.operations import *
    from django.db.migrations import *
    from django.db.models import *
    class Migration(Migration):
        atomic = False
        dependencies = [('yard', '0007')]
        operations = [AddIndexConcurrently('Dock', Index(fields=[name], name=name)) for name in ('zone', 'label')]
        operations += [RemoveIndexConcurrently('Dock', 'zone')]
    """);
    django.runCommand("head", "migrate").assertFailure("run Django's rowship_migrate");
    django.runCommand("head", "rowship_migrate").assertSuccess();
    cluster.waitUntilConverged();
    assertThat(cluster.queryLong("depot", "SELECT count(*) FROM yard_crane")).isZero();
    assertThat(
            cluster.queryStrings(
                "depot", "SELECT indexname FROM pg_indexes WHERE indexname IN ('zone', 'label')"))
        .containsExactly("label");
  }

  private static void replicateHistory(String historyTable, String table) throws Exception {
    cluster.execute("depot", "DELETE FROM " + historyTable);
    cluster.runCommand("table", "add", historyTable, table).assertSuccess();
  }

  private FluentConfiguration configureFlyway(String office) {
    URI url = URI.create(cluster.getOffice(office).getServer().getApplicationUrl());
    List<String> login = Splitter.on(':').splitToList(url.getUserInfo());
    return Flyway.configure()
        .dataSource(
            "jdbc:postgresql://" + url.getHost() + ":" + url.getPort() + url.getPath(),
            login.get(0),
            login.get(1))
        .placeholders(Map.of("currency", "$"))
        .locations("filesystem:" + project);
  }

  private void writeDjangoMigration(int number, String operations) throws IOException {
    writeFile(
        "yard/migrations/000" + number + ".py",
        """
        from django.db.migrations import *
        from django.db.models import *
        class Migration(Migration):
            dependencies = [%s]
            operations = [%s]
        """
            .formatted(number == 1 ? "" : "('yard', '000" + (number - 1) + "')", operations));
  }

  private Path writeFile(String name, String text) throws IOException {
    Path file = project.resolve(name);
    Files.createDirectories(file.getParent());
    return Files.writeString(file, text);
  }
}
