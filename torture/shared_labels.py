"""Labels that all offices edit: their keys are inserted repeatedly, and their codes pass between rows."""

import random

from .operations import get_window, write_row
from .record import Edit
from .stream import Stream

KEYS_PER_WINDOW = 100
CODES_PER_WINDOW = 30
REINSERTED_KEY_COUNT = 8


class SharedLabelWriter:
    """Keys and codes are negative. Inserts of a key continue after its last update, so they meet evicted rows."""

    def __init__(self, generator: random.Random, started_at: float) -> None:
        self._generator = generator
        self._started_at = started_at

    def run_transaction(self, stream: Stream) -> int:
        window = get_window(self._started_at)
        code = -1 - window * CODES_PER_WINDOW - self._generator.randrange(CODES_PER_WINDOW)
        draw = self._generator.random()
        if draw < 0.3:
            is_delete = self._generator.random() < 0.3
            stream.run_transaction(0, lambda: release_code(stream, code, is_delete))
        elif draw < 0.75 or window == 0:
            key = self._choose_key(window)
            stream.run_transaction(0, lambda: insert_label(stream, key, code))
        else:
            keys = {self._choose_key(max(0, window - self._generator.randint(1, 2))) for _ in range(REINSERTED_KEY_COUNT)}
            stream.run_transaction(0, lambda: insert_missing_labels(stream, sorted(keys)))
        return 1

    def _choose_key(self, window: int) -> int:
        return -1 - window * KEYS_PER_WINDOW - self._generator.randrange(KEYS_PER_WINDOW)


def insert_label(stream: Stream, key: int, code: int) -> bool:
    edit = Edit("shared_label", "insert", key, stream.get_next_edit_id(), value=code)
    return write_row(stream, edit, "INSERT INTO label (id, edit_id, code) VALUES (%(key)s, %(edit_id)s, %(value)s) ON CONFLICT DO NOTHING")


def insert_missing_labels(stream: Stream, keys: list[int]) -> bool:
    """Each row gets a code that no other row can have."""
    for key in keys:
        insert_label(stream, key, -stream.get_next_edit_id())
    return bool(stream.edits)


def release_code(stream: Stream, code: int, is_delete: bool) -> bool:
    """Deletes the row that has code, or gives it a code that no other row can have."""
    row = stream.query_row("SELECT id, edit_id FROM label WHERE code = %s FOR UPDATE", code)
    if not row:
        return False
    (key, base_id), edit_id = row, stream.get_next_edit_id()
    if is_delete:
        return write_row(stream, Edit("shared_label", "delete", key, edit_id, base_id), "DELETE FROM label WHERE id = %(key)s")
    edit = Edit("shared_label", "update", key, edit_id, base_id, value=-edit_id)
    return write_row(stream, edit, "UPDATE label SET edit_id = %(edit_id)s, code = %(value)s WHERE id = %(key)s")
