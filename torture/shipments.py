"""Transactions on the scoped table, of which a partial depot holds some rows and lacks others."""

import random

from .operations import choose_skewed_index, delete_item, get_window, update_item
from .record import Edit
from .schema import SITE_COUNT, get_sites, holds_shipment
from .stream import Stream

ROUTE_COUNT = SITE_COUNT**2
SHIPMENTS_PER_WINDOW = 4
BULK_PROBABILITY = 0.002
# With its payloads, such a transaction is shipped in chunks.
BULK_ROW_COUNT = 1000
INSERT_SQL = """INSERT INTO shipment (id, from_site, to_site, edit_id, payload)
  SELECT *, %(edit_id)s, (SELECT string_agg(md5(random()::text || id || n), '') FROM generate_series(1, %(hash_count)s) n)
  FROM unnest(%(keys)s::bigint[], %(from_sites)s::int[], %(to_sites)s::int[]) AS added (id) ON CONFLICT DO NOTHING"""
VERSION_SQL = "SELECT id, _version FROM shipment WHERE id = ANY (%s) AND edit_id = %s"


class ShipmentWriter:
    """Edits, deletes and reroutes one contended row in each transaction, and inserts new ones. All keys are held."""

    def __init__(self, generator: random.Random, started_at: float, subscription: set[int] | None) -> None:
        self._generator = generator
        self._started_at = started_at
        self._routes = [route for route in range(ROUTE_COUNT) if holds_shipment(subscription, route)]

    def run_transaction(self, stream: Stream) -> int:
        stream.run_transaction(0, lambda: self._write_rows(stream))
        return 1

    def _write_rows(self, stream: Stream) -> bool:
        window = max(0, get_window(self._started_at) - choose_skewed_index(self._generator, 4))
        key = self._choose_key(window * SHIPMENTS_PER_WINDOW + self._generator.randrange(SHIPMENTS_PER_WINDOW))
        draw = self._generator.random()
        if draw < 0.1:
            reroute_shipment(stream, key, self._choose_new_key())
        elif edit := (delete_item if draw < 0.2 else update_item)(stream, key, "shipment"):
            stream.edits.append(edit)
        else:
            insert_shipments(stream, [key])
        is_bulk = self._generator.random() < BULK_PROBABILITY
        row_count = BULK_ROW_COUNT if is_bulk else self._generator.randint(0, 2)
        insert_shipments(stream, [self._choose_new_key() for _ in range(row_count)], 64 if is_bulk else 1)
        return self._generator.random() > 0.02

    def _choose_new_key(self) -> int:
        return self._choose_key(self._generator.getrandbits(56))

    def _choose_key(self, number: int) -> int:
        return number * ROUTE_COUNT + self._generator.choice(self._routes)


def insert_shipments(stream: Stream, keys: list[int], hash_count: int = 1) -> None:
    edit_id = stream.get_next_edit_id()
    from_sites, to_sites = ([get_sites(key)[index] for key in keys] for index in (0, 1))
    stream.cursor.execute(
        INSERT_SQL, {"keys": keys, "from_sites": from_sites, "to_sites": to_sites, "edit_id": edit_id, "hash_count": hash_count}
    )
    record_inserts(stream, keys, edit_id)


def reroute_shipment(stream: Stream, key: int, new_key: int) -> None:
    """A key update replicates as a delete and an insert, which can have different holders."""
    if row := stream.query_row("SELECT edit_id, _version + 1 FROM shipment WHERE id = %s FOR UPDATE", key):
        stream.edits.append(Edit("shipment", "delete", key, stream.get_next_edit_id(), *row))
        edit_id = stream.get_next_edit_id()
        stream.cursor.execute(
            "UPDATE shipment SET (id, from_site, to_site, edit_id) = (%s, %s, %s, %s) WHERE id = %s",
            (new_key, *get_sites(new_key), edit_id, key),
        )
        record_inserts(stream, [new_key], edit_id)


def record_inserts(stream: Stream, keys: list[int], edit_id: int) -> None:
    stream.cursor.execute(VERSION_SQL, (keys, edit_id))
    stream.edits += [Edit("shipment", "insert", key, edit_id, version=version) for key, version in stream.cursor.fetchall()]
