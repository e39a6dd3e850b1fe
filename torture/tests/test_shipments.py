from ..fault_events import FaultEvent
from ..record import Conflict, Edit
from .record_case import RecordTestCase

# depot-1 subscribes to the sites 0 and 1.
HELD_KEY = 3
UNHELD_KEY = 21


class ShipmentsTest(RecordTestCase):
    def setUp(self) -> None:
        super().setUp()
        edits = [Edit("shipment", "insert", key, 15, version=1) for key in (HELD_KEY, UNHELD_KEY)]
        self.add_surviving_transaction(1, 6, *edits)
        self.replace_contents(shipments=[(HELD_KEY, 15), (UNHELD_KEY, 15)])
        self.record.partial_depot_count = 1
        full = self.record.contents["a"]
        self.record.contents["depot-1"] = full._replace(shipments=[(HELD_KEY, 15)], conflicts=list(full.conflicts))

    def test_requires_exactly_the_held_rows(self) -> None:
        self.assert_violated()
        for rows in ([], [(HELD_KEY, 14)], [(HELD_KEY, 15), (UNHELD_KEY, 15)]):
            with self.subTest(rows):
                self.replace_contents(["depot-1"], shipments=rows)
                self.assert_violated("held_rows")

    def test_requires_conflict_only_at_holders(self) -> None:
        self.add_surviving_transaction(3, 6, Edit("shipment", "insert", UNHELD_KEY, 34, version=1))
        self.assert_violated("conflict_logged")
        loser = Conflict("shipment", UNHELD_KEY, "concurrent_edit", "open", "b", 34)
        for office in "ab":
            self.record.contents[office].conflicts.append(loser)
        self.assert_violated()
        self.record.contents["depot-1"].conflicts.append(loser)
        self.assert_violated("held_rows")

    def test_accepts_loss_only_with_row_recovery_after_disk_loss(self) -> None:
        self.replace_contents(shipments=[(HELD_KEY, 15)])
        self.record.agent_logs.row_recovery_times.append(10)
        self.assert_violated("winner", "conflict_logged")
        self.record.faults = [FaultEvent("a", "restore", 7, 8, 5.5)]
        self.assert_violated()
        self.record.agent_logs.row_recovery_times.clear()
        self.assert_violated("winner", "conflict_logged")
