"""The checks of --one-way-table and --online-indexes catch planted faults."""

import unittest

from ..fault_events import FaultEvent
from ..one_way import Insert, find_insert_violations
from ..online_indexes import find_index_violations


class OptionalFeatureTest(unittest.TestCase):
    def test_one_way_table(self) -> None:
        committed = Insert(1, "head", 10, True, ["head"])
        refused = Insert(2, "hub-1", 10, False, ["head"])
        self.assertFalse(find_insert_violations([committed, refused], {1}, []))
        self.assertFalse(find_insert_violations([committed], set(), [FaultEvent("head", "restore", 11, 12, 9)]))
        self.assertTrue(find_insert_violations([committed], set(), [FaultEvent("head", "restore", 12, 13, 11)]))
        self.assertTrue(find_insert_violations([refused], {2}, []))
        self.assertTrue(find_insert_violations([refused._replace(is_committed=True)], {2}, []))
        self.assertTrue(find_insert_violations([committed._replace(is_committed=False)], set(), []))

    def test_online_indexes(self) -> None:
        self.assertFalse(find_index_violations({"head": "online_2 true", "hub-1": "online_2 true"}))
        self.assertTrue(find_index_violations({"head": "online_2 true", "hub-1": ""}))
        for indexes in ("", None, "online_2 false", "rowship_build_7 true"):
            self.assertTrue(find_index_violations({"head": indexes}))
