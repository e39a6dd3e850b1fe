"""One client connection, and the recording of its transactions."""

import contextlib
import random
import time
from collections.abc import Callable, Iterator

import psycopg2

from .connection import get_error_code, get_error_message, open_cursor
from .prepared import format_transaction_name
from .record import Edit, Outcome, QueryError, Receipt, RecordWriter, TokenHold, TokenRequest, Transaction

# The stream's row goes first. _version does not exist until the office has joined, so nothing is
# written to a rebuilt office whose tables are not yet replicated.
BEGIN_SQL = """BEGIN ISOLATION LEVEL {};
INSERT INTO stream (id, sequence) VALUES (%(stream_id)s, %(sequence)s)
  ON CONFLICT (id) DO UPDATE SET sequence = excluded.sequence RETURNING _version;
INSERT INTO entry (stream_id, entry_index, transaction_id, payload)
  SELECT %(stream_id)s, n, %(transaction_id)s, md5(random()::text)
  FROM generate_series(%(first_index)s, %(last_index)s) n"""

ISOLATION_LEVELS = ("READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE")
SERIALIZATION_FAILURE_CODE = "40001"
ATTEMPTS_PER_STREAM = 10**7
EDITS_PER_TRANSACTION = 10


class Stream:
    """A connection that ends at its first failure, so that all its commits are on one disk, without a gap."""

    def __init__(self, office: str, url: str, stream_id: int, writer: RecordWriter, prepared_share: float = 0.0) -> None:
        self.connected_at = time.time()
        self.cursor = open_cursor(url)
        self.edits: list[Edit] = []
        self.cell_checksum = 0
        self.stream_id = stream_id
        self._office = office
        self._writer = writer
        self._prepared_share = prepared_share
        self._generator = random.Random(stream_id)
        self._transaction_id = stream_id * ATTEMPTS_PER_STREAM
        self._sequence = 0
        self._entry_count = 0
        self._last_commit_sent_at = 0.0

    def is_open(self) -> bool:
        return not self.cursor.connection.closed

    def close(self) -> None:
        self.cursor.connection.close()

    def get_next_edit_id(self) -> int:
        return self._transaction_id * EDITS_PER_TRANSACTION + len(self.edits)

    def query_row(self, sql: str, *parameters: object) -> tuple | None:
        self.cursor.execute(sql, parameters)
        return self.cursor.fetchone()

    def run_transaction(self, entry_count: int, write: Callable[[], bool], isolation_level: str = "READ COMMITTED") -> Outcome:
        """Inserts entry_count entries and calls write, which adds to self.edits and returns whether to commit."""
        self._transaction_id += 1
        self.edits = []
        outcome: Outcome = "refused"
        error_code = message = None
        commit_sent_at = time.time()
        is_prepared = self._generator.random() < self._prepared_share
        try:
            self._begin_transaction(entry_count, isolation_level)
            if write():
                outcome, commit_sent_at = "unknown", time.time()
                if self._end_transaction("COMMIT", is_prepared):
                    outcome = "committed"
            else:
                self._end_transaction("ROLLBACK", is_prepared)
        except psycopg2.Error as error:
            error_code, message = get_error_code(error), get_error_message(error)
            if error_code == SERIALIZATION_FAILURE_CODE:
                outcome = "refused"
        self._writer.append(
            Transaction(
                self._office, self.stream_id, self._transaction_id, self._sequence + 1, self.connected_at,
                commit_sent_at, time.time(), outcome, error_code, entry_count, self.edits, self.cell_checksum, message, is_prepared,
                isolation_level,
            )
        )
        if outcome == "committed":
            self._sequence += 1
            self._entry_count += entry_count
            self._last_commit_sent_at = commit_sent_at
        elif outcome == "unknown":
            self.close()
        elif error_code:
            self._roll_back()
        return outcome

    def acquire_token(self, key: int, timeout_seconds: float) -> bool:
        sent_at = time.time()
        error_code = message = None
        try:
            self.cursor.execute(
                "CALL rowship.acquire_token('counter', %s, %s)", (f'{{"id": {key}}}', f"{timeout_seconds} s")
            )
        except psycopg2.Error as error:
            error_code, message = get_error_code(error), get_error_message(error)
        self._writer.append(TokenRequest(self._office, key, sent_at, time.time(), error_code, message, self.connected_at))
        return error_code is None

    def hold_table_tokens(self, condition: str | None, timeout_seconds: float, write: Callable[[], None]) -> None:
        """Calls write while this stream holds the counters that match condition, unless their acquisition fails."""
        with self._record_error():
            self.cursor.execute("CALL rowship.acquire_table_tokens('counter', %s, %s)", (condition, f"{timeout_seconds} s"))
            acquired_at = time.time()
            write()
            self._writer.append(TokenHold(self.stream_id, acquired_at, time.time()))
            self.cursor.execute("SELECT rowship.release_table_tokens('counter')")

    def wait_for_head_office(self) -> None:
        with self._record_error():
            if self.query_row("SELECT rowship.wait_until_reached('head', '1 s')") == (True,):
                self._writer.append(Receipt("head", self.stream_id, self._sequence, self._last_commit_sent_at, time.time()))

    @contextlib.contextmanager
    def _record_error(self) -> Iterator[None]:
        sent_at = time.time()
        try:
            yield
        except psycopg2.Error as error:
            self._writer.append(
                QueryError(self._office, sent_at, time.time(), get_error_code(error), get_error_message(error), self.connected_at)
            )

    def _begin_transaction(self, entry_count: int, isolation_level: str) -> None:
        self.cursor.execute(
            BEGIN_SQL.format(isolation_level),
            {
                "stream_id": self.stream_id,
                "sequence": self._sequence + 1,
                "transaction_id": self._transaction_id,
                "first_index": self._entry_count + 1,
                "last_index": self._entry_count + entry_count,
            },
        )

    def _end_transaction(self, command: str, is_prepared: bool) -> bool:
        """Returns false if end_abandoned_transactions has taken over the prepared transaction."""
        if not is_prepared:
            self.cursor.execute(command)
            return True
        name = format_transaction_name(self._transaction_id, command == "COMMIT")
        self.cursor.execute("PREPARE TRANSACTION %s", (name,))
        time.sleep(self._generator.random() ** 4)
        try:
            self.cursor.execute(f"{command} PREPARED %s", (name,))
        except (psycopg2.errors.UndefinedObject, psycopg2.errors.ObjectNotInPrerequisiteState):
            return False
        return True

    def _roll_back(self) -> None:
        try:
            self.cursor.execute("ROLLBACK")
        except psycopg2.Error:
            self.close()
