"""Migrates the head office through Rowship. Copy this file to APP/management/commands/."""

import json
import re
import subprocess
import tempfile
from pathlib import Path

import django
from django.core.management import BaseCommand, CommandError, call_command
from django.db import connection, transaction
from django.db.migrations import RunPython
from django.db.migrations.executor import MigrationExecutor

# Django runs this statement before it makes a nullable field required.
BACKFILL_PATTERN = re.compile(r'UPDATE (".+?") SET ".+" IS NULL(; SET CONSTRAINTS ALL IMMEDIATE)?;', re.DOTALL)


class ParameterInliningEditor(connection.SchemaEditorClass):
    """Before version 4.2, Django doubles each percent sign of a parameter in the SQL that it collects."""

    def execute(self, sql, params=()):
        if params:
            with connection.cursor() as cursor:
                sql, params = cursor.mogrify(str(sql), params).decode(), None
        super().execute(sql, params)


def run_rowship(*arguments):
    result = subprocess.run(["rowship", *arguments], stdout=subprocess.PIPE, text=True)
    if result.returncode != 0:
        raise CommandError(f"rowship {' '.join(arguments)} exited with {result.returncode}")
    return result.stdout


def list_issued_files():
    return {issued["description"] for issued in json.loads(run_rowship("schema", "list", "--json"))["migrations"]}


def is_replicated(table_name):
    with connection.cursor() as cursor:
        cursor.execute("SELECT FROM rowship.replicated_table WHERE relation = to_regclass(%s)", [connection.ops.quote_name(table_name)])
        return cursor.rowcount > 0


def find_scope(table_names):
    """Returns the scope columns of the first of these tables that has any, or an empty list."""
    with connection.cursor() as cursor:
        for table in json.loads(run_rowship("table", "list", "--json"))["tables"]:
            cursor.execute("SELECT relname FROM pg_class WHERE oid = to_regclass(%s)", [table["name"]])
            if table.get("scope") and cursor.fetchone()[0] in table_names:
                return table["scope"]
    return []


def list_link_models(migration, at_end):
    """Returns the models that Django creates for many-to-many fields, by their table names."""
    state = MigrationExecutor(connection).loader.project_state((migration.app_label, migration.name), at_end)
    return {model._meta.db_table: model for model in state.apps.get_models(include_auto_created=True) if model._meta.auto_created}


class Command(BaseCommand):
    help = "Like migrate, but passes schema changes to 'rowship schema apply'. Set ROWSHIP_DIRECTORY."

    def add_arguments(self, parser):
        parser.add_argument("--allow-constraints", action="store_true", help="As in 'rowship schema apply'.")

    def handle(self, *args, allow_constraints, **options):
        self.allows_constraints = allow_constraints
        if django.VERSION < (4, 2):
            connection.SchemaEditorClass = ParameterInliningEditor
        executor = MigrationExecutor(connection)
        for migration, _ in executor.migration_plan(executor.loader.graph.leaf_nodes()):
            runs_python = [isinstance(operation, RunPython) for operation in migration.operations]
            is_data_migration = all(runs_python)
            if not is_data_migration:
                if any(runs_python):
                    raise CommandError(f"{migration} changes the schema and the data; split it in two")
                self.apply_schema_change(migration)
                self.replicate_link_tables(migration)
            # A data migration runs only here, and its edits replicate.
            MigrationExecutor(connection).migrate([(migration.app_label, migration.name)], fake=not is_data_migration)
        call_command("migrate", verbosity=0)  # Sends the post_migrate signal.

    def apply_schema_change(self, migration):
        """Issues one Rowship migration, and one more for each backfill of a replicated table."""
        issued_files = list_issued_files()
        if f"{migration}.sql" in issued_files:
            return  # An interrupted run has issued it, but has not recorded that in Django's history.
        statements = []
        backfill_count = 0
        for statement in MigrationExecutor(connection).loader.collect_sql([(migration, False)]):
            statements.append(statement)
            if not (backfill := BACKFILL_PATTERN.fullmatch(statement)):
                continue
            if not self.allows_constraints and is_replicated(backfill[1]):
                raise CommandError(f"{migration} makes a field of {backfill[1]} required; pass --allow-constraints if no application saves NULL there")
            backfill_count += 1
            # The statements before the backfill can rename its table.
            if (file_name := f"{migration}.part{backfill_count}.sql") not in issued_files:
                self.apply_script(file_name, statements[:-1])
            statements = [statement]
            if is_replicated(backfill[1]):
                with transaction.atomic(), connection.cursor() as cursor:
                    cursor.execute("SET LOCAL rowship.backfill = on")
                    cursor.execute(statements.pop())
        self.apply_script(f"{migration}.sql", statements)

    def apply_script(self, file_name, statements):
        options = ["--allow-constraints"] if self.allows_constraints else []
        with tempfile.TemporaryDirectory() as directory:
            script_file = Path(directory, file_name)
            script_file.write_text("\n".join(statements), encoding="utf-8")
            self.stdout.write(run_rowship("schema", "apply", str(script_file), "--keep-placeholders", *options))

    def replicate_link_tables(self, migration):
        """Replicates the table of each new many-to-many field between replicated models."""
        earlier_models = list_link_models(migration, at_end=False)
        for table_name, model in list_link_models(migration, at_end=True).items():
            linked_tables = [field.related_model._meta.db_table for field in model._meta.fields if field.is_relation]
            if table_name not in earlier_models and all(map(is_replicated, linked_tables)) and not is_replicated(table_name):
                self.add_table(table_name, find_scope(linked_tables))

    def add_table(self, table_name, scope):
        """A table with a scope first gets those columns from the fix script, which a dry run prints."""
        arguments = ["table", "add", connection.ops.quote_name(table_name)]
        if scope:
            arguments += ["--scope", ",".join(scope)]
            dry_run = subprocess.run(["rowship", *arguments, "--dry-run"], capture_output=True, text=True)
            if dry_run.stdout.startswith("BEGIN;"):
                self.apply_script(f"{table_name}.scope.sql", [dry_run.stdout])
        self.stdout.write(run_rowship(*arguments))
