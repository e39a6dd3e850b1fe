#!/usr/bin/python3
"""Cases for migrations, conflicts and client tools."""

import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

from harness import ROWSHIP, CheckFailed, Cluster, assert_equal, assert_exercised, build_random_text_sql, format_line, register_case, run_cases

HEAD, HUB = "head", "hub-1"
CONVERGENCE_SECONDS = 120


class SmallCluster(Cluster):
    """A cluster of only the given offices."""

    def __init__(self, *arguments, offices=(HEAD, HUB), **options):
        super().__init__(*arguments, **options)
        self.offices = list(offices)

    def try_migration(self, sql, *options):
        """Returns whether the head office has accepted the migration."""
        script_file = self.write_file(f"migration-{time.time_ns()}.sql", sql)
        return self.run_command("schema", "apply", script_file, *options, check=False).returncode == 0

    def require_migration(self, sql, *options):
        assert_exercised(self.try_migration(sql, *options), f"the head office refused the migration {sql}")


def run_rejecting_index(script, offline_note_sql):
    with SmallCluster("CREATE TABLE shipment (id bigint PRIMARY KEY, note text);", ["shipment"]) as cluster:
        cluster.cut_link(HUB)
        cluster.run_sql(HUB, f"INSERT INTO shipment VALUES (1, {offline_note_sql})")
        cluster.require_migration(script, "--allow-constraints")
        cluster.run_sql(HEAD, "INSERT INTO shipment (id) VALUES (2)")
        cluster.heal_link(HUB)
        try:
            cluster.assert_converged(CONVERGENCE_SECONDS)
        except CheckFailed as error:
            result = cluster.run_command("conflict", "set-aside", check=False)
            raise CheckFailed(f"{error}; conflict set-aside then exited with {result.returncode}: {format_line(result.stderr, 200)}") from None


@register_case
def check_index_on_long_value():
    """A migration that creates an index blocks no office whose offline row is too long for that index."""
    return run_rejecting_index("CREATE INDEX ON shipment (note);", build_random_text_sql(4000, 1))


@register_case
def check_index_on_long_value_control():
    """A check that rejects the same row blocks no office."""
    return run_rejecting_index("ALTER TABLE shipment ADD CHECK (length(note) < 2000);", build_random_text_sql(4000, 1))


def save_concurrently(cluster, statements_by_office):
    """Runs the statements in their order while the links are cut. Of equal versions, the last one wins."""
    offices = [office for office in cluster.offices if office != HEAD]
    for office in offices:
        cluster.cut_link(office)
    for office, statement in statements_by_office.items():
        cluster.run_sql(office, statement)
    for office in offices:
        cluster.heal_link(office)
    cluster.assert_converged()


DJANGO_SETTINGS = """
import os, urllib.parse
url = urllib.parse.urlsplit(os.environ["DATABASE_URL"])
DATABASES = {"default": {"ENGINE": "django.db.backends.postgresql", "NAME": url.path[1:], "USER": url.username,
                         "PASSWORD": url.password, "HOST": url.hostname, "PORT": url.port}}
INSTALLED_APPS = ["django.contrib.contenttypes", "django.contrib.auth", "freight"]
SECRET_KEY, USE_TZ, DEFAULT_AUTO_FIELD = "test", True, "django.db.models.BigAutoField"
"""
DJANGO_MODELS = """
from django.contrib.contenttypes.fields import GenericForeignKey
from django.db import models

class Shipment(models.Model):
    code = models.TextField(unique=True)

class Note(models.Model):
    content_type = models.ForeignKey("contenttypes.ContentType", on_delete=models.CASCADE)
    object_id = models.BigIntegerField()
    target = GenericForeignKey()
"""
DJANGO_MIGRATION = """
from django.db import migrations, models

class Migration(migrations.Migration):
    dependencies = [("freight", "0001_initial")]
    operations = [{}]
"""


class DjangoProject:
    """A project at the head office. Without is_replicated, its tables stay local and it uses Django's own migrate."""

    def __init__(self, cluster, is_replicated):
        assert_exercised("DJANGO_PATH" in os.environ, "DJANGO_PATH is not set")
        self.cluster, self.directory = cluster, cluster.root / "project"
        self.migration_command = "rowship_migrate" if is_replicated else "migrate"
        for name in ("management/commands", "migrations"):
            (self.directory / "freight" / name).mkdir(parents=True)
        shutil.copy(Path(ROWSHIP).parent.parent / "examples/django/rowship_migrate.py", self.directory / "freight/management/commands")
        for name, text in {"settings.py": DJANGO_SETTINGS, "freight/__init__.py": "", "freight/migrations/__init__.py": "",
                           "freight/models.py": DJANGO_MODELS}.items():
            (self.directory / name).write_text(text)
        self.run_django("makemigrations", "freight")
        self.run_django("migrate")
        if is_replicated:
            self.run_django("migrate", office=HUB)
            cluster.run_sql(HUB, "DELETE FROM django_migrations; DELETE FROM auth_permission; DELETE FROM django_content_type")
            tables = cluster.run_sql(HEAD, "SELECT tablename FROM pg_tables WHERE schemaname = 'public' AND tablename <> 'item'")
            cluster.run_command("table", "add", *[table for table, in tables])
            cluster.run_command("wait")

    def run_django(self, *arguments, office=HEAD, check=True):
        environment = os.environ | {
            "PYTHONPATH": f"{os.environ['DJANGO_PATH']}:{self.directory}", "DJANGO_SETTINGS_MODULE": "settings",
            "DATABASE_URL": self.cluster.urls[office]["url"], "ROWSHIP_DIRECTORY": str(self.cluster.directory),
            "PATH": f"{Path(ROWSHIP).parent}:{os.environ['PATH']}"}
        result = subprocess.run([sys.executable, "-B", "-m", "django", *arguments], cwd=self.directory, env=environment,
                                stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=200)
        if check and result.returncode != 0:
            raise CheckFailed(f"django {arguments[0]} exited with {result.returncode}: {format_line(result.stderr[-250:])}")
        return result

    def run_code(self, code):
        return self.run_django("shell", "-v", "0", "-c", f"from freight.models import *\n{code}").stdout.strip()

    def try_migration(self, models, operations):
        (self.directory / "freight/models.py").write_text(models)
        (self.directory / "freight/migrations/0002_change.py").write_text(DJANGO_MIGRATION.format(operations))
        return self.run_django(self.migration_command, check=False).returncode == 0


def run_model_rename(is_replicated):
    with SmallCluster("CREATE TABLE item (id bigint PRIMARY KEY);", ["item"]) as cluster:
        project = DjangoProject(cluster, is_replicated)
        project.run_code("Note.objects.create(target=Shipment.objects.create(code='S1'))")
        if not project.try_migration(DJANGO_MODELS.replace("Shipment", "Consignment"), 'migrations.RenameModel("Shipment", "Consignment")'):
            return "the migration is refused"
        assert_equal(project.run_code("print(Note.objects.get().target.code)"), "S1", "the note's target")


@register_case
def check_django_model_rename():
    """A generic foreign key finds its row after rowship_migrate has renamed the model."""
    return run_model_rename(is_replicated=True)


@register_case
def check_django_model_rename_control():
    """It does after Django's own migrate."""
    return run_model_rename(is_replicated=False)


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
