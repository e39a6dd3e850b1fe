"""Database connections that detect a dead host."""

import contextlib
import json
from collections.abc import Iterator
from pathlib import Path

import psycopg2
from psycopg2.extensions import cursor as Cursor

RECONNECT_DELAY_SECONDS = 0.3


def read_office_urls(path: Path, url_field: str = "url") -> dict[str, str]:
    """Reads a file in the format of a local cluster's cluster.json."""
    offices = json.loads(path.read_text(encoding="utf-8-sig"))["offices"]
    return {office: fields[url_field] for office, fields in offices.items()}


def open_cursor(url: str) -> Cursor:
    """Returns a cursor of a new connection in autocommit mode."""
    connection = psycopg2.connect(
        url,
        application_name="torture",
        options="-c statement_timeout=60s -c jit=off",
        connect_timeout=3,
        keepalives_idle=2,
        keepalives_interval=2,
        keepalives_count=4,
        tcp_user_timeout=10000,
    )
    connection.autocommit = True
    return connection.cursor()


@contextlib.contextmanager
def connect_cursor(url: str) -> Iterator[Cursor]:
    cursor = open_cursor(url)
    with contextlib.closing(cursor.connection):
        yield cursor


def get_error_code(error: psycopg2.Error) -> str:
    return error.pgcode or "connection"


def get_error_message(error: psycopg2.Error) -> str | None:
    """Only the detail of a unique violation tells a provisionally evicted row from a stored one."""
    if isinstance(error, psycopg2.errors.UniqueViolation):
        return f"{error.diag.message_primary}: {error.diag.message_detail}"
    return error.diag.message_primary
