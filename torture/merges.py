"""Concurrent edits that the head office must merge or resolve without an operator."""

import random

from .operations import choose_skewed_index, get_window, write_row
from .record import Edit
from .schema import SEEDED_TAG_COUNT
from .stream import Stream

KEYS_PER_WINDOW = 40
RECEIPT_PROBABILITY = 0.1


class MergeWriter:
    def __init__(self, generator: random.Random, started_at: float) -> None:
        self._generator = generator
        self._started_at = started_at

    def run_transaction(self, stream: Stream) -> int:
        key = get_window(self._started_at) * KEYS_PER_WINDOW + choose_skewed_index(self._generator, KEYS_PER_WINDOW)
        write = self._generator.choice((add_movement, add_movement, insert_tag, delete_tag))
        outcome = stream.run_transaction(0, lambda: write(stream, key))
        if outcome == "committed" and self._generator.random() < RECEIPT_PROBABILITY:
            stream.wait_for_head_office()
        return 1


def add_movement(stream: Stream, key: int) -> bool:
    return write_row(
        stream,
        Edit("parcel", "update", key, stream.get_next_edit_id()),
        """INSERT INTO movement (id, parcel_id) VALUES (%(edit_id)s, %(key)s);
        INSERT INTO parcel (id, edit_ids, total) VALUES (%(key)s, ARRAY[%(edit_id)s], 1)
          ON CONFLICT (id) DO UPDATE SET edit_ids = parcel.edit_ids || excluded.edit_ids, total = parcel.total + 1""",
    )


def insert_tag(stream: Stream, key: int) -> bool:
    edit = Edit("tag", "insert", key, stream.get_next_edit_id())
    return write_row(stream, edit, "INSERT INTO tag (id) VALUES (%(key)s) ON CONFLICT DO NOTHING")


def delete_tag(stream: Stream, key: int) -> bool:
    edit = Edit("tag", "delete", -1 - key % SEEDED_TAG_COUNT, stream.get_next_edit_id())
    return write_row(stream, edit, "DELETE FROM tag WHERE id = %(key)s")
