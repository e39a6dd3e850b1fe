"""Migrates the head office through Rowship. Copy this file to APP/management/commands/."""

import json
import subprocess
import tempfile
from pathlib import Path

from django.core.management import BaseCommand, CommandError, call_command
from django.db import connection
from django.db.migrations import RunPython
from django.db.migrations.executor import MigrationExecutor


def run_rowship(*arguments):
    result = subprocess.run(["rowship", *arguments], stdout=subprocess.PIPE, text=True)
    if result.returncode != 0:
        raise CommandError(f"rowship {' '.join(arguments)} exited with {result.returncode}")
    return result.stdout


class Command(BaseCommand):
    help = "Like migrate, but passes schema changes to 'rowship schema apply'. Set ROWSHIP_DIRECTORY."

    def add_arguments(self, parser):
        parser.add_argument("--allow-constraints", action="store_true", help="As in 'rowship schema apply'.")

    def handle(self, *args, allow_constraints, **options):
        executor = MigrationExecutor(connection)
        for migration, _ in executor.migration_plan(executor.loader.graph.leaf_nodes()):
            runs_python = [isinstance(operation, RunPython) for operation in migration.operations]
            is_data_migration = all(runs_python)
            if not is_data_migration:
                if any(runs_python):
                    raise CommandError(f"{migration} changes the schema and the data; split it in two")
                self.apply_schema_change(migration, ["--allow-constraints"] if allow_constraints else [])
            # A data migration runs only here, and its edits replicate.
            MigrationExecutor(connection).migrate([(migration.app_label, migration.name)], fake=not is_data_migration)
        call_command("migrate", verbosity=0)  # Sends the post_migrate signal.

    def apply_schema_change(self, migration, rowship_options):
        file_name = f"{migration}.sql"
        issued_migrations = json.loads(run_rowship("schema", "list", "--json"))["migrations"]
        if any(issued["description"] == file_name for issued in issued_migrations):
            return  # An interrupted run has issued it, but has not recorded that in Django's history.
        statements = MigrationExecutor(connection).loader.collect_sql([(migration, False)])
        with tempfile.TemporaryDirectory() as directory:
            script_file = Path(directory, file_name)
            script_file.write_text("\n".join(statements), encoding="utf-8")
            self.stdout.write(run_rowship("schema", "apply", str(script_file), *rowship_options))
