"""A correct record, in which the tests plant faults."""

import unittest
from collections.abc import Iterable

from ..checker import find_violations
from ..checks.history import History
from ..fault_events import FaultEvent
from ..record import Conflict, Contents, Edit, Outcome, Record, Settlement, Snapshot, Transaction

STREAM_OFFICES = {1: "a", 2: "a", 3: "b", 4: "b", 5: "a"}
PROBE_STARTED_AT = 50.0


def create_transaction(
    stream_id: int, sequence: int, time: float, *edits: Edit, outcome: Outcome = "committed"
) -> Transaction:
    """Returns a transaction with one entry. Stream 4 is the probe, and stream 5 connects at time 12."""
    connected_at = {4: PROBE_STARTED_AT, 5: 12.0}.get(stream_id, 0.0)
    return Transaction(
        STREAM_OFFICES[stream_id], stream_id, stream_id * 100 + sequence, sequence, connected_at,
        time, time + 0.1, outcome, None, 1, list(edits),
    )


def create_record() -> Record:
    """Offices a and b edit item 0 concurrently, collide on a label's code, and pass counter 0 on."""
    transactions = [
        create_transaction(1, 1, 1, Edit("item", "update", 0, 11, 0, 2), Edit("event", "insert", 12, 12)),
        create_transaction(1, 2, 2, Edit("item", "update", 0, 13, 11, 3), Edit("event", "insert", 14, 14)),
        create_transaction(2, 1, 3, Edit("counter", "update", 0, 21, 0, value=1), Edit("label", "insert", 22, 22, value=7)),
        create_transaction(3, 1, 1, Edit("item", "update", 0, 31, 0, 2), Edit("label", "insert", 32, 32, value=7)),
        create_transaction(3, 2, 4, Edit("counter", "update", 0, 33, 21, value=2)),
        create_transaction(4, 1, 51, Edit("counter", "update", 0, 41, 33, value=3)),
    ]
    contents = {
        office: Contents(
            streams=[(1, 2), (2, 1), (3, 2), (4, 1)],
            entries=[(1, 2, 203), (2, 1, 201), (3, 2, 603), (4, 1, 401)],
            received_streams=[stream_id for stream_id in (1, 2, 3, 4) if STREAM_OFFICES[stream_id] != office],
            items=[(0, 13)],
            cold_items=(0, 0),
            labels=[(22, 22, 7)],
            counters=[(0, 41, 3)],
            events=[12, 14],
            audit=[(12, 1), (14, 2)],
            cells=[],
            parcels=[],
            edited_tags=[],
            shipments=[],
            unproven_edits=[],
            conflicts=[
                Conflict("item", 0, "concurrent_edit", "open", "b", 31),
                Conflict("label", 32, "unique_violation", "open", "b", 32),
            ],
        )
        for office in "ab"
    }
    snapshots = [Snapshot("b", 0, 2.5, [(1, 1, 1), (3, 1, 1)]), Snapshot("b", 0, 5, [(1, 2, 2), (2, 1, 1), (3, 2, 2)])]
    settlement = Settlement(20, {"a": "x", "b": "x"}, [], PROBE_STARTED_AT)
    return Record(transactions, snapshots=snapshots, contents=contents, settlement=settlement)


class RecordTestCase(unittest.TestCase):
    def setUp(self) -> None:
        self.record = create_record()

    def assert_violated(self, *promises: str) -> None:
        violations = find_violations(History(self.record), {0}, 1)
        self.assertEqual({violation.promise for violation in violations}, set(promises), violations)

    def replace_contents(self, offices: Iterable[str] = "ab", **fields: list) -> None:
        for office in offices:
            self.record.contents[office] = self.record.contents[office]._replace(**fields)

    def add_surviving_transaction(self, stream_id: int, time: float, *edits: Edit) -> None:
        sequence = dict(self.record.contents["a"].streams).get(stream_id, 0) + 1
        self.record.transactions.append(create_transaction(stream_id, sequence, time, *edits))
        id_sum = sum(stream_id * 100 + number for number in range(1, sequence + 1))
        for contents in self.record.contents.values():
            contents.streams[:] = [row for row in contents.streams if row[0] != stream_id] + [(stream_id, sequence)]
            contents.entries[:] = [row for row in contents.entries if row[0] != stream_id] + [(stream_id, sequence, id_sum)]

    def add_conflict(self, conflict: Conflict) -> None:
        for contents in self.record.contents.values():
            contents.conflicts.append(conflict)
