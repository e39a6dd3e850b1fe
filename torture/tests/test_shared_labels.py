from ..fault_events import FaultEvent
from ..record import Conflict, Edit
from .record_case import RecordTestCase, create_transaction


class SharedLabelsTest(RecordTestCase):
    def setUp(self) -> None:
        """Office a inserts the label -1, and b inserts the same key later."""
        super().setUp()
        self.add_surviving_transaction(2, 6, Edit("shared_label", "insert", -1, 23, value=-5))
        self.add_surviving_transaction(3, 8, Edit("shared_label", "insert", -1, 34, value=-6))
        self.replace_contents(labels=[(22, 22, 7), (-1, 34, -6)])

    def test_catches_row_that_insert_destroyed(self) -> None:
        self.assert_violated("no_loss")

    def test_accepts_logged_concurrent_insert(self) -> None:
        self.add_conflict(Conflict("label", -1, "concurrent_edit", "open", "a", 23))
        self.assert_violated()

    def test_accepts_only_one_superseded_eviction_beside_loser(self) -> None:
        self.add_conflict(Conflict("label", -1, "concurrent_edit", "open", "a", 23))
        eviction = Conflict("label", -1, "unique_violation", "superseded", "a", 23)
        self.add_conflict(eviction)
        self.assert_violated()
        for state, promises in (("superseded", []), ("open", ["no_false_conflict"])):
            with self.subTest(state):
                self.record.contents["a"].conflicts[4:] = [eviction._replace(state=state)]
                self.assert_violated("no_repeated_conflict", *promises)

    def test_requires_superseded_row_at_each_office(self) -> None:
        for office, promises in (("a", ["conflict_logged"]), ("b", [])):
            self.record.contents[office].conflicts.append(Conflict("label", -1, "unique_violation", "superseded", "a", 23))
            self.assert_violated(*promises)

    def test_catches_superseded_row_without_later_insert(self) -> None:
        self.replace_contents(labels=[(22, 22, 7), (-1, 23, -5)])
        self.add_conflict(Conflict("label", -1, "concurrent_edit", "superseded", "b", 34))
        self.assert_violated("no_loss")

    def test_catches_eviction_that_stays_provisional(self) -> None:
        self.add_conflict(Conflict("label", -1, "unique_violation", "provisional", "a", 23))
        self.assert_violated("no_loss")

    def test_catches_eviction_without_collision(self) -> None:
        self.add_conflict(Conflict("label", -1, "unique_violation", "open", "a", 23))
        self.assert_violated("no_false_conflict")

    def test_catches_wrong_losing_office(self) -> None:
        self.add_conflict(Conflict("label", -1, "concurrent_edit", "open", "b", 23))
        self.assert_violated("conflict_logged")

    def test_accepts_deleted_row_only_outside_table_and_log(self) -> None:
        self.add_surviving_transaction(2, 7, Edit("shared_label", "delete", -1, 24, 23))
        self.assert_violated()
        self.replace_contents(labels=[(22, 22, 7), (-1, 34, -6), (-1, 23, -5)])
        self.assert_violated("winner")
        self.replace_contents(labels=[(22, 22, 7), (-1, 34, -6)])
        self.add_conflict(Conflict("label", -1, "concurrent_edit", "open", "a", 23))
        self.assert_violated("no_false_conflict")

    def test_accepts_lost_delete_only_before_surviving_edit(self) -> None:
        self.record.faults.append(FaultEvent("a", "restore", 10, 11, backup_time=6.5))
        self.record.transactions.append(create_transaction(2, 3, 7, Edit("shared_label", "delete", -1, 24, 23)))
        self.assert_violated()
        self.record.transactions[-1] = create_transaction(2, 3, 9, Edit("shared_label", "delete", -1, 24, 23))
        self.assert_violated("no_loss")
