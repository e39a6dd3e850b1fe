from ..fault_events import FaultEvent
from ..record import QueryError, Receipt, Scan, Snapshot
from .record_case import RecordTestCase, create_transaction


class ReadsTest(RecordTestCase):
    def setUp(self) -> None:
        """Stream 1 also writes cells, and office b scans them after its first transaction."""
        super().setUp()
        for index, checksum in enumerate((70, 80)):
            self.record.transactions[index] = self.record.transactions[index]._replace(cell_checksum=checksum)
        self.replace_contents(cells=[(1, 80)])
        scan = Scan("REPEATABLE READ", [(1, 70)], [(0, 11), (1, None)], [(0, 0)], True, True)
        self.snapshot = Snapshot("b", 0.5, 2.5, [(1, 1, None), (3, 1, None)], 2.4, scan)
        self.record.snapshots.append(self.snapshot)

    def replace_scan(self, **fields: object) -> None:
        self.record.snapshots[-1] = self.snapshot._replace(scan=self.snapshot.scan._replace(**fields))

    def test_accepts_correct_scan(self) -> None:
        self.assert_violated()

    def test_catches_table_from_another_moment(self) -> None:
        for fields in (
            {"cells": [(1, 80)]}, {"cells": []}, {"items": [(0, 13)]}, {"items": [(0, 0)]}, {"items": [(0, None)]},
            {"is_repeatable": False},
        ):
            with self.subTest(fields):
                self.replace_scan(**fields)
                self.assert_violated("consistent_read")

    def test_catches_protected_row_without_its_transaction(self) -> None:
        self.replace_scan(counters=[(0, 21)])
        self.assert_violated("token_order")
        self.record.faults = [FaultEvent("a", "upgrade", 10, 11)]
        self.assert_violated("token_order")

    def test_catches_wrong_final_cells(self) -> None:
        self.replace_contents("b", cells=[(1, 70)])
        self.assert_violated("no_loss")

    def test_catches_snapshot_without_earlier_local_commit(self) -> None:
        self.snapshot.streams.remove((3, 1, None))
        self.assert_violated("fresh_read")
        self.record.faults = [FaultEvent("b", "wipe", 10, 11)]
        self.assert_violated("fresh_read")
        self.record.faults = [FaultEvent("b", "wipe", 2, 2.1)]
        self.assert_violated()

    def test_catches_early_receipt(self) -> None:
        self.record.receipts.append(Receipt("b", 1, 2, 2, 2.3))
        self.assert_violated("fresh_read")

    def test_catches_loss_after_receipt(self) -> None:
        self.record.transactions.append(create_transaction(2, 2, 6))
        self.record.faults.append(FaultEvent("a", "restore", 10, 11, backup_time=5))
        self.record.receipts.append(Receipt("b", 2, 2, 6, 7))
        self.assert_violated("no_loss")

    def test_catches_unexpected_errors(self) -> None:
        for code in ("40P01", "XX000", "55000"):
            with self.subTest(code):
                self.record.query_errors = [QueryError("b", 11.9, 12, code, "")]
                self.assert_violated("no_client_error")
        self.record.faults = [FaultEvent("b", "wipe", 10, 11)]
        self.assert_violated()

    def test_catches_rebuild_error_after_first_commit(self) -> None:
        self.record.faults = [FaultEvent("a", "wipe", 10, 11)]
        self.add_surviving_transaction(5, 13)
        self.record.query_errors = [QueryError("a", 13, 15, "55000", "")]
        self.assert_violated()
        self.record.query_errors = [QueryError("a", 14, 15, "55000", "")]
        self.assert_violated("no_client_error")
        self.record.faults.append(FaultEvent("a", "restore", 13.5, 13.6, backup_time=12))
        self.assert_violated()

    def test_catches_errors_during_rolling_upgrade(self) -> None:
        self.record.faults = [FaultEvent("a", "upgrade", 10, 11)]
        for code, message in (
            ("42883", "function rowship.wait_until_reached() does not exist"),
            ("55000", "table tokens need this release of Rowship at all offices"),
        ):
            with self.subTest(message):
                self.record.query_errors = [QueryError("a", 9, 13, code, message)]
                self.assert_violated("no_client_error")

    def test_accepts_refused_copy_only_after_rebuild_in_place(self) -> None:
        self.record.faults = [FaultEvent("a", "wipe", 10, 11)]
        self.record.query_errors = [QueryError("a", 12, 13, "0A000", "COPY FROM not supported with row-level security")]
        self.assert_violated()
        self.replace_contents(audit=None)
        self.assert_violated("no_client_error")
        self.record.faults.append(FaultEvent("a", "upgrade", 20, 21))
        self.assert_violated("no_client_error")
