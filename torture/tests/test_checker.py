"""Plants one fault at a time in a correct record, and expects exactly the matching promises to fail."""

from ..fault_events import FaultEvent
from ..record import Conflict, Edit, Snapshot, TokenHold
from .record_case import RecordTestCase, create_record, create_transaction

UNPROVEN_EDIT = Conflict("stream", 2, "concurrent_edit", "open", "a", None, 2.9)


class CheckerTest(RecordTestCase):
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

    def test_catches_missing_cold_row(self) -> None:
        self.record.cold_item_count = 3
        self.replace_contents(cold_items=(3, -6))
        self.assert_violated()
        self.replace_contents("b", cold_items=(2, -4))
        self.assert_violated("no_loss")

    def test_catches_repair(self) -> None:
        self.record.agent_logs.findings.append("anti-entropy repaired 1 rows")
        self.assert_violated("no_repair")

    def test_catches_refused_write_during_hold(self) -> None:
        self.record.transactions.append(create_transaction(2, 2, 6, outcome="refused")._replace(error="RS001", message="cannot write row 0 of counter"))
        self.record.token_holds.append(TokenHold(2, 2, 5))
        self.assert_violated()
        self.record.token_holds.append(TokenHold(2, 5.5, 7))
        self.assert_violated("token_hold")

    def test_accepts_only_last_edits_of_backup_as_unproven(self) -> None:
        self.replace_contents(unproven_edits=[UNPROVEN_EDIT])
        self.assert_violated("no_false_conflict")
        self.record.faults = [FaultEvent("a", "restore", 10, 11, backup_time=2.5)]
        self.assert_violated()
        self.replace_contents(unproven_edits=[UNPROVEN_EDIT._replace(key=12, edited_at=0.9), UNPROVEN_EDIT])
        self.assert_violated("no_false_conflict")

    def test_catches_unproven_edit_after_move_with_expired_log(self) -> None:
        self.record.faults = [FaultEvent("a", "log_expiry", 2, 10), FaultEvent("b", "move", 9, 10)]
        self.replace_contents("b", unproven_edits=[UNPROVEN_EDIT])
        self.assert_violated("no_false_conflict")

    def test_catches_repeated_conflict(self) -> None:
        for index in range(len(self.record.contents["b"].conflicts)):
            with self.subTest(index):
                self.record = create_record()
                conflicts = self.record.contents["b"].conflicts
                conflicts.append(conflicts[index])
                self.assert_violated("no_repeated_conflict")

    def test_catches_loser_that_restored_office_publishes_again(self) -> None:
        self.record.faults = [FaultEvent("b", "restore", 10, 11, backup_time=2)]
        self.replace_contents("a", unproven_edits=[self.record.contents["a"].conflicts[0]._replace(edited_at=1.05)])
        self.assert_violated("no_repeated_conflict")

    def test_identifies_edit_without_id_by_its_time(self) -> None:
        self.record.faults = [FaultEvent("a", "restore", 10, 11, backup_time=2.5)]
        self.replace_contents(unproven_edits=[UNPROVEN_EDIT, UNPROVEN_EDIT._replace(edited_at=2.95)])
        self.assert_violated()
        self.replace_contents(unproven_edits=[UNPROVEN_EDIT, UNPROVEN_EDIT])
        self.assert_violated("no_repeated_conflict")
