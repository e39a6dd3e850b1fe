"""The check of expired partitions catches each planted violation."""

import unittest

from ..expiry import Insert, ScanContents, find_expiry_violations
from ..fault_events import FaultEvent

ARCHIVED = Insert(1, 0, "depot", 10, True)
LATE = Insert(2, 0, "depot", 10, True)
REFUSED = Insert(3, 0, "depot", 10, False)
LIVE = Insert(4, 1, "depot", 10, True)
CORRECT = ScanContents(first_day=1, days={1}, keys={LIVE.key}, discarded_keys={LATE.key}, conflict_keys={-1}, is_partial=False)


def list_promises(contents: ScanContents, *events: FaultEvent) -> list[str]:
    violations = find_expiry_violations("head", contents, [ARCHIVED, LATE, REFUSED, LIVE], {0: {ARCHIVED.key}}, list(events))
    return [violation.promise for violation in violations]


class ExpiryTest(unittest.TestCase):
    def test_accepts_correct_contents(self) -> None:
        self.assertEqual(list_promises(CORRECT), [])

    def test_reports_a_row_of_an_expired_day(self) -> None:
        self.assertEqual(list_promises(CORRECT._replace(days={0, 1})), ["expiry"])

    def test_reports_a_conflict_of_an_uncontended_row(self) -> None:
        self.assertEqual(list_promises(CORRECT._replace(conflict_keys={LIVE.key})), ["no_false_conflict"])

    def test_reports_a_refused_row(self) -> None:
        self.assertEqual(list_promises(CORRECT._replace(discarded_keys={LATE.key, REFUSED.key})), ["expiry"])

    def test_reports_missing_rows_unless_their_disk_was_lost(self) -> None:
        empty = CORRECT._replace(keys=set(), discarded_keys=set())
        self.assertEqual(list_promises(empty, FaultEvent("depot", "restore", 20, 21, 15)), ["no_loss", "no_loss"])
        self.assertEqual(list_promises(empty, FaultEvent("depot", "restore", 20, 21, 5)), [])
