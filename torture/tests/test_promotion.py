"""The checks and the plan of a run in which a hub replaces the head office."""

from collections import Counter

from ..fault_events import FaultEvent
from ..fault_plan import DEFAULT_KINDS, plan_faults
from ..kept_edits import find_missing_rows, identify_row
from ..promotion import LINK_KINDS, add_promotion, find_wrong_events
from ..record import Edit, Receipt
from ..schema import build_parents
from .record_case import RecordTestCase, create_transaction


class PromotionTest(RecordTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.record.faults = [FaultEvent("a", "retirement", 6, 7), FaultEvent("b", "promotion", 7, 9)]

    def test_accepts_undelivered_transactions_of_the_old_head_office(self) -> None:
        self.record.transactions += [create_transaction(2, 2, 5), create_transaction(5, 1, 13)]
        self.assert_violated()

    def test_catches_protected_write_after_the_restart(self) -> None:
        self.record.transactions.append(create_transaction(5, 1, 13, Edit("counter", "update", 0, 51, 33, value=3)))
        self.assert_violated("single_writer")

    def test_catches_loss_of_a_transaction_that_reached_the_new_head_office(self) -> None:
        self.record.transactions.append(create_transaction(3, 3, 10))
        self.record.faults.append(FaultEvent("b", "restore", 11, 12, backup_time=9.5))
        self.assert_violated()
        self.record.receipts.append(Receipt("a", 3, 3, 12.5, 13))
        self.assert_violated("no_loss")

    def test_missing_or_repeated_late_event(self) -> None:
        self.assertCountEqual(find_wrong_events({1, 2, 3}, Counter({2: 1, 3: 2})), [1, 3])

    def test_missing_or_outdated_row_behind_an_unshipped_migration(self) -> None:
        rows = [identify_row("public.item", {"id": key, "edit_id": 9, "_version": 3}) for key in (1, 2, 3, 4)]
        entries = [("public.item", {"id": 1, "edit_id": 9}), ("public.item", {"id": 2, "edit_id": 8}), ("public.label", {"id": 3, "edit_id": 9})]
        self.assertEqual(find_missing_rows(set(rows), entries), set(rows[1:]))

    def test_plan_has_no_fault_that_the_new_tree_excludes(self) -> None:
        faults = add_promotion(plan_faults(build_parents(7), DEFAULT_KINDS, 1, 600, 2), "hub-2", 600)
        late_kinds = {fault.kind for fault in faults if fault.office == "head" and fault.offset_seconds >= 180}
        self.assertEqual(late_kinds, {"promotion", "migration"})
        new_head_faults = [fault for fault in faults if fault.office == "hub-2"]
        self.assertIn("restore", {fault.kind for fault in new_head_faults})
        self.assertEqual([fault for fault in new_head_faults if fault.kind in LINK_KINDS or fault.option == "cut"], [])
