"""Ends the prepared transactions that lost their connection, as a transaction manager does."""

import contextlib
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import psycopg2

from .connection import connect_cursor

PREPARED_SETTING = "max_prepared_transactions=100"
POLL_SECONDS = 1.5


def format_transaction_name(transaction_id: int, may_commit: bool) -> str:
    """The name starts with the command that ends the transaction if its client does not."""
    return f"{'COMMIT' if may_commit and transaction_id % 2 else 'ROLLBACK'} {transaction_id}"


def poll_office(url: str, stop: threading.Event) -> None:
    previous_names: set[str] = set()
    while not stop.wait(POLL_SECONDS):
        with contextlib.suppress(psycopg2.Error), connect_cursor(url) as cursor:
            cursor.execute("SELECT gid FROM pg_prepared_xacts")
            names = {row[0] for row in cursor.fetchall()}
            abandoned_names, previous_names = names & previous_names, names
            for name in abandoned_names:
                cursor.execute(f"{name.split()[0]} PREPARED %s", (name,))


@contextlib.contextmanager
def end_abandoned_transactions(urls: dict[str, str]) -> Iterator[None]:
    """A restored backup can bring back a prepared transaction that has already ended."""
    stop = threading.Event()
    with ThreadPoolExecutor(len(urls)) as threads:
        results = threads.map(lambda url: poll_office(url, stop), urls.values())
        try:
            yield
        finally:
            stop.set()
        list(results)
