"""The transactions that clients run. Each function returns the amount of work that it attempted."""

import random
import time

from .record import Edit, Outcome
from .schema import COUNTER_ROW_COUNT
from .stream import ISOLATION_LEVELS, Stream

KEY_WINDOW_SECONDS = 5
ITEMS_PER_WINDOW = 400
CODES_PER_WINDOW = 600
TOKEN_TIMEOUT_SECONDS = 1
TABLE_TOKEN_TIMEOUT_SECONDS = 4
HELD_COUNTER_COUNT = 8
BULK_ENTRY_COUNT = 2000
RECENT_WINDOW_COUNT = 6


def choose_skewed_index(generator: random.Random, count: int) -> int:
    return int(count * generator.random() ** 3)


def get_window(started_at: float) -> int:
    return int((time.time() - started_at) / KEY_WINDOW_SECONDS)


def choose_recent_item_keys(generator: random.Random, started_at: float, count: int) -> list[int]:
    windows = [max(0, get_window(started_at) - choose_skewed_index(generator, RECENT_WINDOW_COUNT)) for _ in range(count)]
    return sorted({window * ITEMS_PER_WINDOW + choose_skewed_index(generator, ITEMS_PER_WINDOW) for window in windows})


class MixedWriter:
    """Runs multi-row transactions. The contended keys move with time, so that new rows keep diverging."""

    def __init__(self, generator: random.Random, started_at: float, cold_item_count: int) -> None:
        self._generator = generator
        self._cold_item_count = cold_item_count
        self._started_at = started_at
        self._label_keys: list[int] = []
        self._label_stream: Stream | None = None

    def run_transaction(self, stream: Stream) -> int:
        is_bulk = self._generator.random() < 0.0002
        entry_count = BULK_ENTRY_COUNT if is_bulk else self._generator.randint(0, 4)
        isolation_level = self._generator.choices(ISOLATION_LEVELS, (8, 1, 1))[0]
        stream.run_transaction(entry_count, lambda: self._write_rows(stream), isolation_level)
        return 1 + entry_count + len(stream.edits)

    def _write_rows(self, stream: Stream) -> bool:
        draw = self._generator.random()
        if draw < 0.35:
            index = choose_skewed_index(self._generator, ITEMS_PER_WINDOW)
            self._write_item(stream, self._choose_window() * ITEMS_PER_WINDOW + index)
        elif draw < 0.45:
            self._write_label(stream)
        elif draw < 0.47:
            edit_id = stream.get_next_edit_id()
            stream.cursor.execute("INSERT INTO event (id) VALUES (%s)", (edit_id,))
            stream.edits.append(Edit("event", "insert", edit_id, edit_id))
        elif draw < 0.67 and self._cold_item_count:
            self._write_item(stream, -self._generator.randint(1, self._cold_item_count))
        # Late commits and rollbacks leave gaps in the change counter.
        if self._generator.random() < 0.005:
            time.sleep(self._generator.random())
        return self._generator.random() > 0.02

    def _choose_window(self) -> int:
        window = get_window(self._started_at)
        return self._generator.randint(0, window) if self._generator.random() < 0.1 else window

    def _write_item(self, stream: Stream, key: int) -> None:
        for _ in range(self._generator.choice((1, 1, 1, 2, 3))):
            write = delete_item if self._generator.random() < 0.15 else update_item
            if edit := write(stream, key) or insert_item(stream, key):
                stream.edits.append(edit)

    def _write_label(self, stream: Stream) -> None:
        # A stream edits only the labels that it inserted, so that a label has no concurrent edits.
        if stream is not self._label_stream:
            self._label_stream, self._label_keys = stream, []
        edit_id = stream.get_next_edit_id()
        code = self._choose_window() * CODES_PER_WINDOW + choose_skewed_index(self._generator, CODES_PER_WINDOW)
        draw = self._generator.random()
        if draw < 0.6 or not self._label_keys:
            self._label_keys.append(edit_id)
            edit = Edit("label", "insert", edit_id, edit_id, value=code)
            sql = "INSERT INTO label (id, edit_id, code) VALUES (%(key)s, %(edit_id)s, %(value)s) ON CONFLICT DO NOTHING"
        elif draw < 0.85:
            edit = Edit("label", "update", self._generator.choice(self._label_keys[-5:]), edit_id, value=code)
            sql = "UPDATE label SET edit_id = %(edit_id)s, code = %(value)s WHERE id = %(key)s"
        else:
            edit = Edit("label", "delete", self._generator.choice(self._label_keys[-5:]), edit_id)
            sql = "DELETE FROM label WHERE id = %(key)s"
        write_row(stream, edit, sql)


def write_row(stream: Stream, edit: Edit, sql: str) -> bool:
    """Runs sql with the fields of edit as parameters, and returns whether it wrote a row."""
    stream.cursor.execute(sql, edit._asdict())
    if stream.cursor.rowcount:
        stream.edits.append(edit)
    return stream.cursor.rowcount > 0


def update_item(stream: Stream, key: int, table: str = "item") -> Edit | None:
    edit_id = stream.get_next_edit_id()
    row = stream.query_row(
        f"UPDATE {table} SET base_id = edit_id, edit_id = %s WHERE id = %s RETURNING base_id, _version", edit_id, key
    )
    return Edit(table, "update", key, edit_id, *row) if row else None


def delete_item(stream: Stream, key: int, table: str = "item") -> Edit | None:
    row = stream.query_row(f"DELETE FROM {table} WHERE id = %s RETURNING edit_id, _version + 1", key)
    return Edit(table, "delete", key, stream.get_next_edit_id(), *row) if row else None


def insert_item(stream: Stream, key: int) -> Edit | None:
    edit_id = stream.get_next_edit_id()
    row = stream.query_row(
        """INSERT INTO item (id, edit_id) VALUES (%s, %s) ON CONFLICT DO NOTHING;
        SELECT _version FROM item WHERE id = %s AND edit_id = %s""",
        key, edit_id, key, edit_id,
    )
    return Edit("item", "insert", key, edit_id, version=row[0]) if row else None


def increment_counter(stream: Stream, key: int, row_count: int = 1) -> Outcome:
    """Increments row_count consecutive counters from key on, in one statement."""

    def write_counter() -> bool:
        stream.cursor.execute(
            """UPDATE counter SET base_id = edit_id, edit_id = id + %s, value = value + 1 WHERE id >= %s AND id < %s
            RETURNING id, edit_id, base_id, value""",
            (stream.get_next_edit_id() - key, key, key + row_count),
        )
        stream.edits += [Edit("counter", "update", *ids, value=value) for *ids, value in stream.cursor.fetchall()]
        return bool(stream.edits)

    return stream.run_transaction(0, write_counter)


class TokenWriter:
    """Increments counters. It also writes without a request: to a random row, and to rows that it held."""

    def __init__(self, generator: random.Random) -> None:
        self._generator = generator
        self._held_keys = [0]

    def run_request(self, stream: Stream) -> int:
        key = int(COUNTER_ROW_COUNT * self._generator.random() ** 2)
        if stream.acquire_token(key, TOKEN_TIMEOUT_SECONDS):
            increment_counter(stream, key)
            self._held_keys = self._held_keys[-19:] + [key]
        elif stream.is_open():
            increment_counter(stream, key)
        if stream.is_open() and self._generator.random() < 0.5:
            increment_counter(stream, self._generator.choice(self._held_keys))
        return 1


def increment_held_counters(generator: random.Random, stream: Stream) -> int:
    """Holds a range of counters or the whole table, and writes for longer than the second that a single token stays."""
    key = choose_skewed_index(generator, COUNTER_ROW_COUNT - HELD_COUNTER_COUNT)

    def write_twice() -> None:
        increment_counter(stream, key, HELD_COUNTER_COUNT)
        time.sleep(2 * generator.random())
        if stream.is_open():
            increment_counter(stream, key, HELD_COUNTER_COUNT)

    condition = None if generator.random() < 0.1 else f"id >= {key} AND id < {key + HELD_COUNTER_COUNT}"
    stream.hold_table_tokens(condition, TABLE_TOKEN_TIMEOUT_SECONDS, write_twice)
    return 1


def insert_backlog(stream: Stream) -> int:
    stream.run_transaction(BULK_ENTRY_COUNT, lambda: True)
    return BULK_ENTRY_COUNT
