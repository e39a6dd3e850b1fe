from ..fault_events import FaultEvent
from ..record import Conflict, Edit
from .record_case import RecordTestCase


class MergesTest(RecordTestCase):
    def test_catches_merge_that_drops_an_edit_or_a_movement(self) -> None:
        self.add_surviving_transaction(1, 6, Edit("parcel", "update", 0, 15))
        self.add_surviving_transaction(3, 6, Edit("parcel", "update", 0, 34))
        self.replace_contents(parcels=[(0, [15, 34], 2, 2)])
        self.assert_violated()
        for row in ((0, [15], 2, 2), (0, [15, 34], 1, 2), (0, [15, 34], 3, 2), (0, [15, 34], 2, 1)):
            with self.subTest(row):
                self.replace_contents(parcels=[row])
                self.assert_violated("merged")

    def test_requires_open_loser_of_equal_inserts(self) -> None:
        self.add_surviving_transaction(1, 6, Edit("tag", "insert", 0, 15))
        self.add_surviving_transaction(3, 6, Edit("tag", "insert", 0, 34))
        self.assert_violated("winner", "conflict_logged")
        self.replace_contents(edited_tags=[0])
        loser = Conflict("tag", 0, "concurrent_edit", "open", "b", None)
        self.add_conflict(loser)
        self.assert_violated()
        self.record.contents["a"].conflicts[-1] = loser._replace(state="resolved", resolved_at=12)
        self.assert_violated("merged")
        for office, upgraded_at, promises in (("head", 13, []), ("head", 11, ["merged"]), ("a", 13, ["merged"])):
            with self.subTest(office=office, upgraded_at=upgraded_at):
                self.record.faults = [FaultEvent(office, "upgrade", 10, upgraded_at)]
                self.assert_violated(*promises)

    def test_accepts_resolved_delete_only_beside_another_delete(self) -> None:
        self.record.transactions[3].edits[0] = Edit("item", "delete", 0, 31, 0, 2)
        for contents in self.record.contents.values():
            contents.conflicts[0] = Conflict("item", 0, "concurrent_edit", "resolved", "b", None)
        self.assert_violated("no_false_conflict")
        self.add_surviving_transaction(1, 6, Edit("item", "delete", 0, 15, 13, 4))
        self.replace_contents(items=[])
        self.assert_violated()

    def test_catches_resolved_delete_that_was_replaced_in_sequence(self) -> None:
        self.add_surviving_transaction(1, 6, Edit("item", "delete", 0, 15, 13, 4), Edit("item", "insert", 0, 16, version=5))
        self.add_surviving_transaction(1, 7, Edit("item", "delete", 0, 17, 16, 6))
        self.replace_contents(items=[])
        self.assert_violated()
        self.add_conflict(Conflict("item", 0, "concurrent_edit", "resolved", "a", None))
        self.assert_violated("no_false_conflict")

    def test_catches_resolved_update(self) -> None:
        conflicts = self.record.contents["a"].conflicts
        conflicts[0] = conflicts[0]._replace(state="resolved")
        self.assert_violated("conflict_logged", "no_false_conflict")
