"""Plants one fault at a time in a correct record, and expects exactly the matching promises to fail."""

import unittest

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
            labels=[(22, 22, 7)],
            counters=[(0, 41, 3)],
            events=[12, 14],
            audit=[(12, 1), (14, 2)],
            conflicts=[
                Conflict("item", 0, "concurrent_edit", "open", "b", 31),
                Conflict("label", 32, "unique_violation", "open", "b", 32),
            ],
        )
        for office in "ab"
    }
    snapshots = [Snapshot("b", 0, 2.5, [(1, 1, 1), (3, 1, 1)]), Snapshot("b", 0, 5, [(1, 2, 2), (2, 1, 1), (3, 2, 2)])]
    settlement = Settlement(20, {"a": "x", "b": "x"}, [], PROBE_STARTED_AT)
    return Record(transactions, [], snapshots, [], contents, settlement)


class CheckerTest(unittest.TestCase):
    def setUp(self) -> None:
        self.record = create_record()

    def assert_violated(self, *promises: str) -> None:
        violations = find_violations(History(self.record), {0}, 1)
        self.assertEqual({violation.promise for violation in violations}, set(promises), violations)

    def replace_contents(self, offices: str = "ab", **fields: list) -> None:
        for office in offices:
            self.record.contents[office] = self.record.contents[office]._replace(**fields)

    def add_surviving_transaction(self, stream_id: int, time: float, *edits: Edit) -> None:
        sequence = dict(self.record.contents["a"].streams).get(stream_id, 0) + 1
        self.record.transactions.append(create_transaction(stream_id, sequence, time, *edits))
        id_sum = sum(stream_id * 100 + number for number in range(1, sequence + 1))
        for contents in self.record.contents.values():
            contents.streams[:] = [row for row in contents.streams if row[0] != stream_id] + [(stream_id, sequence)]
            contents.entries[:] = [row for row in contents.entries if row[0] != stream_id] + [(stream_id, sequence, id_sum)]

    def test_accepts_correct_record(self) -> None:
        self.assert_violated()

    def test_catches_loss(self) -> None:
        self.record.transactions.append(create_transaction(2, 2, 6))
        self.assert_violated("no_loss")

    def test_accepts_missing_transaction_with_unknown_outcome(self) -> None:
        self.record.transactions.append(create_transaction(2, 2, 6, outcome="unknown"))
        self.assert_violated()

    def test_accepts_loss_with_its_only_disk(self) -> None:
        self.record.transactions.append(create_transaction(2, 2, 6))
        self.record.snapshots.append(Snapshot("a", 0, 7, [(1, 2, 2), (2, 2, 2)]))
        self.record.faults.append(FaultEvent("a", "restore", 10, 11, backup_time=5))
        self.assert_violated()

    def test_catches_loss_that_no_disk_loss_explains(self) -> None:
        self.record.transactions.append(create_transaction(5, 1, 13))
        for fault in (
            FaultEvent("a", "restore", 15, 16, backup_time=14),
            FaultEvent("a", "wipe", 10, 11),
            FaultEvent("b", "wipe", 15, 16),
            FaultEvent("a", "power_loss", 15, 16),
        ):
            with self.subTest(fault):
                self.record.faults = [fault]
                self.assert_violated("no_loss")

    def test_catches_loss_of_transaction_that_surviving_office_had(self) -> None:
        self.record.transactions.append(create_transaction(2, 2, 6))
        self.record.snapshots.append(Snapshot("b", 0, 7, [(2, 2, 2)]))
        self.record.faults.append(FaultEvent("a", "wipe", 10, 11))
        self.assert_violated("no_loss")

    def test_catches_missing_row_at_one_office(self) -> None:
        self.record.contents["b"].entries[0] = (1, 1, 102)
        self.assert_violated("no_loss")

    def test_catches_duplicate(self) -> None:
        self.record.contents["b"].audit.append((14, 3))
        self.assert_violated("exactly_once")

    def test_catches_echo_through_trigger(self) -> None:
        self.record.contents["a"].audit.append((14, 3))
        self.assert_violated("no_echo")

    def test_catches_echo_in_stamp(self) -> None:
        self.record.contents["a"].received_streams.append(1)
        self.assert_violated("no_echo")

    def test_catches_writes_in_idle_network(self) -> None:
        self.record.settlement.rewriting_offices.append("b")
        self.assert_violated("no_echo")

    def test_catches_reordering_between_connections(self) -> None:
        self.record.snapshots[0].streams.append((2, 1, 1))
        self.assert_violated("commit_order")

    def test_accepts_either_order_of_overlapping_commits(self) -> None:
        self.record.transactions[2] = self.record.transactions[2]._replace(commit_sent_at=2.05)
        self.record.snapshots[0].streams.append((2, 1, 1))
        self.assert_violated()

    def test_accepts_new_commit_before_lost_ones_only_after_disk_loss(self) -> None:
        self.add_surviving_transaction(5, 13)
        self.record.snapshots.append(Snapshot("a", 12, 14, [(5, 1, 1)]))
        self.record.faults = [FaultEvent("a", "kill", 10, 11)]
        self.assert_violated("commit_order")
        self.record.faults = [FaultEvent("a", "restore", 10, 11, backup_time=0.5)]
        self.assert_violated()

    def test_catches_regression(self) -> None:
        self.record.snapshots.append(Snapshot("b", 0, 6, [(3, 1, 2)]))
        self.assert_violated("commit_order")

    def test_catches_reordering_in_trigger(self) -> None:
        self.replace_contents("b", audit=[(14, 1), (12, 1)])
        self.assert_violated("commit_order")

    def test_catches_partial_transaction(self) -> None:
        self.record.snapshots[0].streams[0] = (1, 1, 0)
        self.assert_violated("atomicity")

    def test_catches_visible_refused_transaction(self) -> None:
        self.add_surviving_transaction(2, 6)
        self.record.transactions[-1] = self.record.transactions[-1]._replace(outcome="refused")
        self.assert_violated("atomicity")

    def test_catches_late_missing_and_partial_convergence(self) -> None:
        settlement = self.record.settlement
        for fields in ({"converged_at": 125}, {"converged_at": None}, {"digests": {"a": "x", "b": "y"}}):
            with self.subTest(fields):
                self.record.settlement = settlement._replace(**fields)
                self.assert_violated("convergence")

    def test_catches_second_writer(self) -> None:
        self.add_surviving_transaction(2, 5, Edit("counter", "update", 0, 23, 21, value=2))
        self.assert_violated("single_writer", "no_missing_increment")

    def test_catches_second_writer_whose_disk_is_lost_later(self) -> None:
        self.record.transactions.append(create_transaction(2, 2, 3.5, Edit("counter", "update", 0, 23, 21, value=2)))
        self.record.faults = [FaultEvent("a", "wipe", 3.7, 3.8)]
        self.assert_violated()
        self.record.faults = [FaultEvent("a", "wipe", 10, 11)]
        self.assert_violated("single_writer")

    def test_catches_missing_increment(self) -> None:
        self.replace_contents(counters=[(0, 33, 2)])
        self.assert_violated("no_missing_increment")

    def test_catches_row_that_nobody_can_edit(self) -> None:
        self.record.transactions[-1].edits.clear()
        self.replace_contents(counters=[(0, 33, 2)])
        self.assert_violated("editable")

    def test_catches_unlogged_conflict(self) -> None:
        del self.record.contents["a"].conflicts[0]
        self.assert_violated("conflict_logged")

    def test_catches_conflict_with_wrong_office(self) -> None:
        conflicts = self.record.contents["a"].conflicts
        conflicts[0] = conflicts[0]._replace(office="a")
        self.assert_violated("conflict_logged")

    def test_catches_unlogged_unique_collision(self) -> None:
        del self.record.contents["b"].conflicts[1]
        self.assert_violated("conflict_logged")

    def test_catches_unlogged_delete(self) -> None:
        self.record.transactions[3].edits[0] = Edit("item", "delete", 0, 31, 0, 2)
        for contents in self.record.contents.values():
            contents.conflicts[0] = Conflict("item", 0, "concurrent_edit", "open", "b", None)
        self.assert_violated()
        del self.record.contents["a"].conflicts[0]
        self.assert_violated("conflict_logged")

    def test_links_insert_to_delete(self) -> None:
        self.add_surviving_transaction(1, 6, Edit("item", "delete", 0, 15, 13, 4))
        self.assert_violated("winner", "conflict_logged")
        self.replace_contents(items=[])
        self.assert_violated()
        self.add_surviving_transaction(3, 7, Edit("item", "insert", 0, 34, version=5))
        self.replace_contents(items=[(0, 34)])
        self.assert_violated()
        self.record.contents["a"].conflicts.append(Conflict("item", 0, "concurrent_edit", "open", "a", None))
        self.assert_violated("no_false_conflict")

    def test_catches_false_conflicts(self) -> None:
        for conflict in (
            Conflict("item", 0, "concurrent_edit", "open", "a", 11),
            Conflict("item", 0, "concurrent_edit", "superseded", "a", 13),
            Conflict("label", 22, "unique_violation", "open", "a", 22),
            Conflict("counter", 0, "concurrent_edit", "open", "a", 21),
        ):
            with self.subTest(conflict):
                self.record = create_record()
                self.record.contents["b"].conflicts.append(conflict)
                self.assert_violated("no_false_conflict")

    def test_catches_winner_with_lower_version(self) -> None:
        self.replace_contents(items=[(0, 31)])
        for contents in self.record.contents.values():
            contents.conflicts[0] = Conflict("item", 0, "concurrent_edit", "open", "a", 13)
        self.assert_violated("winner")
