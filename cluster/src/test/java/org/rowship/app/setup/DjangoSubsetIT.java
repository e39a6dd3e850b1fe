package org.rowship.app.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.rowship.cluster.TableDigests;
import org.rowship.core.subset.Subscription;
import org.rowship.platform.config.ScopeConfig;
import org.rowship.platform.config.TableConfig;
import org.rowship.testing.CommandResult;
import org.rowship.testing.DjangoProject;
import org.rowship.testing.TestCluster;

/** A Django application gets scopes by the fix script, and its models and queries stay the same. */
final class DjangoSubsetIT {
  /** The last two lines are those of docs/subsets.md. */
  private static final String SETTINGS =
      """
      USE_TZ = True
      from django.db.backends.postgresql.features import DatabaseFeatures
      DatabaseFeatures.allows_group_by_selected_pks = False
      """;

  private static final String MODELS =
      """
      from django.db.models import *
      class Tag(Model):
          name = TextField()
      class Shipment(Model):
          code = CharField(max_length=20, unique=True)
          from_site = IntegerField()
          to_site = CharField(max_length=8, db_column='To Site')
          details = JSONField(default=dict)
          tags = ManyToManyField(Tag)
      class Parcel(Model):
          shipment = ForeignKey(Shipment, CASCADE)
          grams = IntegerField(default=0)
      class Scan(Model):
          parcel = ForeignKey(Parcel, CASCADE)
          previous = ForeignKey('self', SET_NULL, null=True)
          shipment = ForeignKey(Shipment, CASCADE, to_field='code', null=True)
      """;

  private static final List<String> SCOPE = List.of("from_site", "\"To Site\"");

  private static final String EDITS =
      """
      tag = Tag.objects.get()
      shipment, is_created = Shipment.objects.get_or_create(code=office, defaults={'from_site': 10, 'to_site': 'B'})
      assert is_created and Shipment.objects.get_or_create(code=office) == (shipment, False)
      shipment.tags.add(tag)
      first, second = Parcel.objects.bulk_create([Parcel(shipment=shipment, grams=1), Parcel(shipment=shipment, grams=2)])
      scan = Scan.objects.create(parcel=first, shipment=shipment)
      Scan.objects.create(parcel=first, previous=scan)
      first.grams = 5
      first.save()
      shipment.to_site = 'C'
      shipment.save()
      annotated = Shipment.objects.annotate(total=Sum('parcel__grams')).get(pk=shipment.pk)
      assert (annotated.total, annotated.to_site) == (7, 'C')
      assert [(p.grams, p.n) for p in shipment.parcel_set.annotate(n=Count('scan')).order_by('grams')] == [(2, 0), (5, 2)]
      scan.delete()

      other = Shipment.objects.create(code=office + ' 2', from_site=10, to_site='D')
      second.shipment = other
      second.save()
      Shipment.objects.bulk_create([Shipment(code=office + ' 2', from_site=10, to_site='E'), Shipment(code=office + ' 3', from_site=10, to_site='F')],
          update_conflicts=True, unique_fields=['code'], update_fields=['to_site'])
      Parcel.objects.bulk_create([Parcel(pk=second.pk, shipment=other, grams=9)], update_conflicts=True, unique_fields=['id'], update_fields=['grams'])
      deleted, _ = Shipment.objects.update_or_create(code=office + ' 3', defaults={'to_site': 'G'})
      Scan.objects.create(parcel=Parcel.objects.create(shipment=deleted))
      assert deleted.delete()[0] == 3
      try:
          Parcel.objects.create(shipment_id=404)
          assert False
      except IntegrityError as error:
          assert 'violates foreign key' in str(error), error
      """;

  private static final String PARCELS =
      "SELECT concat_ws(' ', grams, from_site, \"To Site\") FROM %s ORDER BY 1";

  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}\ndepot: {id: 2, parent: head, subscription: [10, A]}",
          "item: {}",
          "CREATE TABLE item (id int PRIMARY KEY)");

  @TempDir Path directory;

  @Test
  void editsAndMigratesScopedModels() throws Exception {
    DjangoProject project = new DjangoProject(cluster, directory, SETTINGS);
    assumeFalse(
        project.runCommand("head", "--version").stdout().matches("(?s)(3|4\\.0)\\..*"),
        "bulk upserts need Django 4.1; set DJANGO_PATH");
    migrateModels(project, MODELS);
    runCode(
        project,
        "head",
        """
        tag = Tag.objects.create(name='fragile')
        for grams, from_site, to_site in (100, 10, 'B'), (200, 20, 'A'), (300, 20, 'B'):
            shipment = Shipment.objects.create(code=grams, from_site=from_site, to_site=to_site)
            shipment.tags.add(tag)
            Scan.objects.create(parcel=Parcel.objects.create(shipment=shipment, grams=grams), shipment=shipment)
        """);
    cluster.runCommand("table", "add", "yard_tag").assertSuccess();
    addScopedTables("yard_scan", "yard_shipment_tags", "yard_parcel", "yard_shipment");
    assertThat(cluster.queryStrings("depot", PARCELS.formatted("yard_parcel")))
        .containsExactly("100 10 B", "200 20 A");

    for (String office : cluster.getOfficeNames()) {
      runCode(project, office, EDITS);
    }
    runCode(
        project,
        "head",
        "Shipment.objects.filter(code=200).update(to_site='B'); Shipment.objects.filter(code=300).update(to_site='A')");
    cluster.waitUntilConverged();
    assertThat(cluster.queryStrings("depot", PARCELS.formatted("yard_parcel")))
        .containsExactly("100 10 B", "300 20 A", "5 10 C", "5 10 C", "9 10 E", "9 10 E");

    project.writeFile(
        "yard/migrations/0002_rename.py",
        """
        from django.db.migrations import *
        class Migration(Migration):
            dependencies = [('yard', '0001_initial')]
            operations = [RenameField('Scan', 'parcel', 'box'), RenameModel('Parcel', 'Box')]
        """);
    migrateModels(
        project,
        MODELS
                .replace("Parcel", "Box")
                .replace("parcel", "box")
                .replace("max_length=8", "max_length=30")
            + """
                note = TextField(null=True)
                tags = ManyToManyField(Tag)
            class Label(Model):
                scan = ForeignKey(Scan, CASCADE)
            """);
    addScopedTables("yard_label");
    runCode(
        project,
        "depot",
        """
        scan = Scan.objects.create(box=Box.objects.get(grams=300), note='renamed')
        scan.tags.add(Tag.objects.get())
        Label.objects.create(scan=scan)
        Shipment.objects.filter(code=300).update(from_site=10, to_site='a site of 23 characters')
        """);
    cluster.waitUntilConverged();

    assertThat(
            cluster.queryStrings(
                "head",
                "SELECT length(\"To Site\") FROM yard_label UNION ALL SELECT length(\"To Site\") FROM yard_scan_tags"))
        .containsExactly("23", "23");
    assertDepotHasItsRows(
        List.of(
            "yard_shipment",
            "yard_shipment_tags",
            "yard_box",
            "yard_scan",
            "yard_scan_tags",
            "yard_label"));
    for (String office : cluster.getOfficeNames()) {
      assertThat(cluster.queryStrings(office, "SELECT kind FROM rowship.conflict")).isEmpty();
    }
    cluster.runCommand("doctor", "--office", "depot").assertSuccess();
  }

  private static void assertDepotHasItsRows(List<String> names) throws Exception {
    List<TableConfig> tables =
        names.stream()
            .map(name -> new TableConfig(name, false, null, ScopeConfig.of(SCOPE)))
            .toList();
    assertThat(TableDigests.computeDigests(cluster.getOffice("depot"), names))
        .isEqualTo(
            TableDigests.computeHeldDigests(
                cluster.getOffice("head"), tables, Subscription.of(List.of("10", "A"))));
  }

  private static void addScopedTables(String... names) throws IOException {
    String[] command =
        ObjectArrays.concat(
            new String[] {"table", "add", "--scope", String.join(",", SCOPE)}, names, String.class);
    CommandResult dryRun = cluster.runCommand(ObjectArrays.concat(command, "--dry-run"));
    assertThat(dryRun.assertSuccess().stderr())
        .contains("obstacles: %s, with a fix: %1$s".formatted(2 * names.length));
    cluster.applyMigration(dryRun.stdout()).assertSuccess();
    cluster.runCommand(command).assertSuccess();
    cluster.waitUntilConverged();
  }

  private static void migrateModels(DjangoProject project, String models) throws IOException {
    project.writeFile("yard/models.py", models);
    project.runCommand("head", "makemigrations", "yard", "--noinput").assertSuccess();
    project.runCommand("head", "rowship_migrate").assertSuccess();
    cluster.waitUntilConverged();
  }

  private static void runCode(DjangoProject project, String office, String code)
      throws IOException {
    String imports =
        "from django.db import IntegrityError\nfrom yard.models import *\noffice = '%s'\n";
    project
        .runCommand(office, "shell", "--command", imports.formatted(office) + code)
        .assertSuccess();
  }
}
