import unittest
from unittest import mock

from .. import collect
from ..collect import get_convergence_time

FIRST_DIGESTS: dict[str, str | None] = {"a": "stream=1/5 counter=1/5 conflict=0/"}


class ConvergenceTimeTest(unittest.TestCase):
    def test_ignores_changes_of_probes(self) -> None:
        self.assertEqual(get_convergence_time(10, FIRST_DIGESTS, 30, {"a": "stream=2/6 counter=1/7 conflict=0/"}), 10)

    def test_counts_until_late_conflict_report(self) -> None:
        self.assertEqual(get_convergence_time(10, FIRST_DIGESTS, 30, {"a": "stream=2/6 counter=1/7 conflict=1/3"}), 30)

    def test_returns_none_if_copies_differ_after_probes(self) -> None:
        self.assertIsNone(get_convergence_time(10, FIRST_DIGESTS, None, FIRST_DIGESTS))


class ChangeTimesTest(unittest.TestCase):
    def test_keeps_time_of_last_change_or_failure(self) -> None:
        changes = collect.ChangeTimes()
        for now, digests in enumerate(({"a": "1", "b": "1", "c": None}, {"a": "1", "b": "2", "c": None}, {"a": "1", "b": "2", "c": None})):
            with mock.patch.object(collect.time, "time", return_value=now):
                changes.record_digests(digests)
        self.assertEqual(changes.times, {"a": 0, "b": 1, "c": 2})


class WaitUntilEqualTest(unittest.TestCase):
    def test_refuses_attempt_that_starts_after_deadline(self) -> None:
        with (
            mock.patch.object(collect, "CONVERGENCE_TIMEOUT_SECONDS", -1),
            mock.patch.object(collect, "query_digests", return_value=FIRST_DIGESTS),
        ):
            self.assertEqual(collect.wait_until_equal({}, quiet_seconds=-1), (None, FIRST_DIGESTS))
