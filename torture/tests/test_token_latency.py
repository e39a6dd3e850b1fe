import unittest

from ..checks.delivery import summarize_catch_up
from ..checks.history import History
from ..checks.token_latency import check_token_latency, measure_token_latency, summarize_token_latency
from ..fault_events import FaultEvent
from ..record import Record, Settlement, TokenRequest
from ..schema import build_parents
from .record_case import RecordTestCase

BEHIND_BACKLOG = "it is in transit behind other changes of head"
# depot-1 and depot-3 are below hub-1, and depot-2 and depot-4 below hub-2.
GRANT = TokenRequest("depot-2", 7, 10, 10.1, None)


def create_timeout(cause: str = BEHIND_BACKLOG) -> TokenRequest:
    return TokenRequest("depot-1", 7, 100, 101, "RS002", f"timed out after 00:00:01 waiting for the token of row 7 of counter: {cause}")


def create_history(requests: list[TokenRequest], *faults: FaultEvent) -> History:
    retired_offices = {fault.office for fault in faults if fault.kind == "retirement"}
    digests: dict[str, str | None] = {office: "x" for office in build_parents(7) if office not in retired_offices}
    return History(Record(token_requests=requests, faults=list(faults), settlement=Settlement(200, digests, [], 300)))


def find_promises(requests: list[TokenRequest], *faults: FaultEvent) -> set[str]:
    return {violation.promise for violation in check_token_latency(create_history(requests, *faults))}


class TokenLatencyTest(unittest.TestCase):
    def test_reports_timeout_without_fault(self) -> None:
        self.assertEqual(find_promises([GRANT, create_timeout()]), {"token_timeout_cause", "token_latency"})

    def test_accepts_recent_fault_of_requester_holder_or_head_office(self) -> None:
        for office in ("depot-1", "depot-2", "head"):
            with self.subTest(office):
                self.assertEqual(find_promises([GRANT, create_timeout()], FaultEvent(office, "kill", 80, 91)), set())
                self.assertIn("token_timeout_cause", find_promises([GRANT, create_timeout()], FaultEvent(office, "kill", 80, 89)))

    def test_ignores_fault_of_unrelated_office_and_former_holder(self) -> None:
        requests = [GRANT._replace(office="depot-4", sent_at=5, finished_at=6), GRANT, create_timeout()]
        self.assertIn("token_timeout_cause", find_promises(requests, FaultEvent("depot-4", "cut", 90, 110)))

    def test_counts_later_requester_as_possible_holder(self) -> None:
        requests = [GRANT, create_timeout()._replace(office="depot-4", sent_at=89.5, finished_at=90.5), create_timeout()]
        self.assertEqual(find_promises(requests, FaultEvent("depot-4", "cut", 90, 110)), set())

    def test_fault_of_hub_or_table_token_explains_timeout_but_lowers_share(self) -> None:
        self.assertEqual(find_promises([GRANT, create_timeout()], FaultEvent("hub-2", "pause", 90, 110)), {"token_latency"})
        self.assertEqual(find_promises([GRANT, create_timeout("a session at hub-1 holds it with acquire_table_tokens")]), {"token_latency"})

    def test_needs_99_percent_within_one_second(self) -> None:
        late_grant = GRANT._replace(finished_at=11.1)
        self.assertEqual(find_promises([GRANT] * 99 + [late_grant]), set())
        self.assertEqual(find_promises([GRANT] * 98 + [late_grant] * 2), {"token_latency"})

    def test_follows_promotion(self) -> None:
        faults = [FaultEvent("head", "retirement", 40, 41), FaultEvent("hub-2", "promotion", 41, 50)]
        self.assertIn("token_timeout_cause", find_promises([create_timeout()], *faults))
        self.assertEqual(find_promises([create_timeout()], *faults, FaultEvent("hub-2", "kill", 90, 110)), set())
        self.assertEqual(find_promises([create_timeout()._replace(office="head")], *faults), set())

    def test_summarizes_workload_without_probes(self) -> None:
        requests = [GRANT, GRANT._replace(finished_at=12), create_timeout(), GRANT, GRANT._replace(sent_at=301, finished_at=302)]
        self.assertEqual(
            summarize_token_latency(measure_token_latency(create_history(requests), build_parents(7))),
            {
                "count": 4, "granted_within_1_s": 0.5, "median_ms": 1000, "failures": {"granted_late": 1, "behind_backlog": 1},
                "unexplained_timeouts": 1,
            },
        )


class DefaultChecksTest(RecordTestCase):
    def test_accepts_timeout_with_documented_cause(self) -> None:
        self.record.token_requests = [create_timeout()._replace(office="a")]
        self.assert_violated()

    def test_reports_timeout_without_documented_cause(self) -> None:
        self.record.token_requests = [create_timeout("")._replace(office="a")]
        self.assert_violated("token_timeout_cause")

    def test_summarizes_catch_up_without_convergence(self) -> None:
        self.record.settlement = self.record.settlement._replace(converged_at=None, last_change_times={"a": 34.1, "b": 6.1})
        self.assertEqual(summarize_catch_up(History(self.record)), {"half": 2.0, "90%": 30.0, "last": 30.0, "last_office": "a"})
