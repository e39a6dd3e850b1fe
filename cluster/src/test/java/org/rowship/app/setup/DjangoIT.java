package org.rowship.app.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.rowship.testing.DjangoProject;
import org.rowship.testing.TestCluster;

/** Django with its own tables replicated, as docs/existing-database.md describes. */
final class DjangoIT {
  private static final String SETTINGS =
      """
      INSTALLED_APPS += ['django.contrib.contenttypes', 'django.contrib.auth', 'django.contrib.sessions']
      PASSWORD_HASHERS = ['django.contrib.auth.hashers.MD5PasswordHasher']
      USE_TZ = True
      """;

  /** Its key has 32 bits at first, like those of Django's own models. */
  private static final String DOCK =
      """
      from django.conf import settings
      from django.db.models import *
      class Dock(Model):
          id = AutoField(primary_key=True)
          grams = IntegerField(default=0)
      """;

  private static final String OWNER =
      "    owner = ForeignKey(settings.AUTH_USER_MODEL, CASCADE, null=True)\n";

  private static final String VISIT =
      """
      class Visit(Model):
          dock = ForeignKey(Dock, CASCADE)
          driver = ForeignKey(settings.AUTH_USER_MODEL, CASCADE)
      """;

  /** The second office has the smaller kind of 32-bit range, which ends at the largest integer. */
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          "head: {id: 1}\ndepot: {id: 4095, parent: head}",
          "item: {}",
          "CREATE TABLE item (id int PRIMARY KEY)");

  @TempDir Path directory;

  @Test
  void logsInMigratesAndLoadsFixturesAtEachOffice() throws Exception {
    DjangoProject project = new DjangoProject(cluster, directory, SETTINGS);
    replicateProject(project);

    cluster.cutLink("depot");
    runAtEachOffice(
        project,
        """
        group, = Group.objects.bulk_create([Group(name=office)])
        group.permissions.add(Permission.objects.get(codename='add_dock'))
        User.objects.create_user(office, password='secret').groups.add(group)
        Dock.objects.bulk_create([Dock(), Dock()])
        """);
    cluster.healLink("depot");
    cluster.waitUntilConverged();
    runAtEachOffice(
        project,
        """
        for name in ('head', 'depot'):
            client = Client()
            assert client.login(username=name, password='secret')
            user = get_user(client)
            assert user.username == name and user.has_perm('yard.add_dock'), user
        """);
    cluster.waitUntilConverged();

    migrateModels(project, DOCK + OWNER + VISIT);
    cluster.runCommand("table", "add", "yard_visit").assertSuccess();
    cluster.waitUntilConverged();
    String visit =
        """
        user = User.objects.get(username=office)
        Visit.objects.create(dock=Dock.objects.create(owner=user, grams=%d), driver=user)
        assert Permission.objects.filter(codename='add_visit').count() == 1
        """;
    runAtEachOffice(project, visit.formatted(1));
    assumeFalse(
        project.runCommand("head", "--version").stdout().matches("(?s)(3|4\\.0)\\..*"),
        "before 4.1, Django widens a key with a statement that reads rows; set DJANGO_PATH");
    migrateModels(
        project,
        DOCK.replace("IntegerField", "BigIntegerField").replace("AutoField", "BigAutoField")
            + OWNER
            + VISIT);
    runAtEachOffice(project, visit.formatted(1L << 40));

    Path fixture =
        project.writeFile(
            "fixture.json",
            """
            [{"model": "yard.dock", "pk": 7, "fields": {}}, {"model": "auth.group", "pk": 7, "fields": {"name": "fixture"}}]
            """);
    project.runCommand("depot", "loaddata", fixture.toString()).assertSuccess();
    runAtEachOffice(project, "Dock.objects.create(); Group.objects.create(name=office + ' 2')");
    cluster.waitUntilConverged();
    assertThat(
            cluster.queryString(
                "head",
                "SELECT (count(*), count(*) FILTER (WHERE id > 1::int8 << 51), (SELECT count(*) FROM yard_visit), (SELECT count(*) FROM auth_group)) FROM yard_dock"))
        .isEqualTo("(11,4,4,5)");
    assertThat(
            cluster.queryStrings(
                "head", "SELECT table_name FROM rowship.conflict WHERE table_name !~ 'auth_user$'"))
        .as("conflicts other than those of last_login")
        .isEmpty();
    cluster.runCommand("doctor", "--office", "depot").assertSuccess();
  }

  private static void replicateProject(DjangoProject project) throws Exception {
    project.writeFile("yard/models.py", DOCK);
    project.runCommand("head", "makemigrations", "yard").assertSuccess();
    for (String office : cluster.getOfficeNames()) {
      project.runCommand(office, "migrate").assertSuccess();
    }
    cluster.execute(
        "depot",
        "DELETE FROM django_migrations; DELETE FROM auth_permission; DELETE FROM django_content_type");
    List<String> arguments = new ArrayList<>(List.of("table", "add"));
    arguments.addAll(
        cluster.queryStrings(
            "head",
            "SELECT tablename FROM pg_tables WHERE tablename ~ '^(auth|django|yard)_' AND tablename <> 'django_session'"));
    cluster.runCommand(arguments.toArray(String[]::new)).assertSuccess();
    cluster.waitUntilConverged();
  }

  private static void migrateModels(DjangoProject project, String models) throws IOException {
    project.writeFile("yard/models.py", models);
    project.runCommand("head", "makemigrations", "yard", "--noinput").assertSuccess();
    project.runCommand("head", "rowship_migrate").assertSuccess();
    cluster.waitUntilConverged();
  }

  private static void runAtEachOffice(DjangoProject project, String code) throws IOException {
    for (String office : cluster.getOfficeNames()) {
      String imports =
          """
          from django.contrib.auth import get_user
          from django.contrib.auth.models import Group, Permission, User
          from django.test import Client
          from yard.models import *
          office = '%s'
          """
              .formatted(office);
      project.runCommand(office, "shell", "--command", imports + code).assertSuccess();
    }
  }
}
