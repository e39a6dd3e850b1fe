"""Checks that the edits which follow a migration that never left a retired office reach rowship.discarded_value."""

from collections.abc import Iterable

from psycopg2.extensions import cursor as Cursor

from .checks.history import Violation
from .collect import query_offices, query_rows
from .connection import connect_cursor

Row = tuple[str, frozenset[tuple[str, int]]]
MIGRATION_IDS = "SELECT (convert_from(encoded, 'UTF8')::jsonb ->> 'id')::int FROM rowship.migration"
# A retired office cannot write a protected table.
MIGRATED_TABLES = """
    SELECT 'public.' || relname, migration_id FROM rowship.replicated_table JOIN pg_class ON oid = relation
    WHERE relnamespace = 'public'::regnamespace AND migration_id <> 0 AND NOT token"""
KEPT_ENTRIES = "SELECT table_name, row_values FROM rowship.discarded_value WHERE migration = 0 AND row_values <> 'null'"


def identify_row(table: str, values: dict[str, object]) -> Row:
    """The integer columns include each table's key and the ID or value of its edit. A stamp column starts with an underscore."""
    return table, frozenset((name, value) for name, value in values.items() if isinstance(value, int) and not name.startswith("_"))


def collect_expected_rows(retired_cursor: Cursor, head_url: str) -> set[Row]:
    """Edits one row of each such table, and returns the rows that the retired office has written since its restart."""
    with connect_cursor(head_url) as cursor:
        accepted_ids = {row[0] for row in query_rows(cursor, MIGRATION_IDS)}
    rows: set[Row] = set()
    for table, migration_id in query_rows(retired_cursor, MIGRATED_TABLES):
        if migration_id not in accepted_ids:
            retired_cursor.execute(f"UPDATE {table} SET extra = extra + 1 WHERE ctid = (SELECT ctid FROM {table} LIMIT 1)")
            edited = query_rows(retired_cursor, f"SELECT to_jsonb(t) FROM {table} t WHERE _origin = rowship.get_origin()")
            rows.update(identify_row(table, values) for (values,) in edited)
    return rows


def find_missing_rows(expected_rows: set[Row], entries: Iterable[tuple[str, dict[str, object]]]) -> set[Row]:
    return expected_rows - {identify_row(table, values) for table, values in entries}


def check_kept_rows(expected_rows: set[Row], urls: dict[str, str]) -> list[Violation]:
    return [
        Violation("late_edits", f"{office} has not kept {len(missing_rows)} rows that follow an unshipped migration")
        for office, entries in query_offices(urls, lambda cursor: query_rows(cursor, KEPT_ENTRIES)).items()
        if (missing_rows := find_missing_rows(expected_rows, entries or []))
    ]
