import unittest

from ..fault_events import FaultEvent
from ..record import TokenRequest
from ..schema import build_parents
from ..token_timeouts import attribute_timeouts, parse_cause, summarize_timeouts

# depot-1 and depot-3 are below hub-1, and depot-2 and depot-4 below hub-2.
PARENTS = build_parents(7)
MANAGER_UNREACHABLE = "the token manager at head has not answered"
HOLDER_UNREACHABLE = "its holder depot-2 has not answered the recall"
HOLDER_SUSPENDED = "it is at depot-2, whose tokens are suspended since a database start"


def create_timeout(cause: str) -> TokenRequest:
    """Returns a request of depot-1 from time 100 to 101."""
    message = f'timed out after 00:00:01 waiting for the token of row {{"id": 7}} of counter: {cause}'
    return TokenRequest("depot-1", 7, 100, 101, "RS002", message)


def get_period(cause: str, *faults: FaultEvent) -> str:
    return attribute_timeouts([create_timeout(cause)], PARENTS, list(faults))[0].get_period()


class TokenTimeoutsTest(unittest.TestCase):
    def test_parses_cause_and_office(self) -> None:
        for text, expected in {
            MANAGER_UNREACHABLE: ("manager_unreachable", "head"),
            HOLDER_UNREACHABLE: ("holder_unreachable", "depot-2"),
            HOLDER_SUSPENDED: ("holder_suspended", "depot-2"),
            "the tokens of depot-1 are suspended since its database started": ("requester_suspended", "depot-1"),
            "an open transaction at its holder hub-1 has locked the row": ("row_locked", "hub-1"),
            "its transfer fails at hub-1, whose agent has logged the error": ("transfer_failed", "hub-1"),
            "it is at hub-2, which has not finished its turn": ("queued", "hub-2"),
            "its request is pending at hub-2": ("pending", "hub-2"),
            "it is in transit behind other changes of hub-2": ("behind_backlog", "hub-2"),
            "head holds it, and the agent of this office is not running": ("agent_stopped", "depot-1"),
            "head holds it, and the agent of this office has not taken the request": ("agent_unresponsive", "depot-1"),
            "its holder office 12 has not answered the recall": ("holder_unreachable", "office 12"),
            "this office does not have its first copy of the rows": ("no_first_copy", "depot-1"),
            "depot-1 is retired, and its tokens have returned to the head office": ("requester_retired", "depot-1"),
            "an office has released the token before a restore, and has yet to confirm that it knows that": ("release_unconfirmed", "depot-1"),
            "a new text": ("unknown", "depot-1"),
        }.items():
            with self.subTest(text):
                self.assertEqual(parse_cause(create_timeout(text)), expected)

    def test_counts_only_faults_on_paths_to_head_office(self) -> None:
        self.assertEqual(get_period(HOLDER_UNREACHABLE, FaultEvent("hub-2", "cut", 90, 110)), "during_fault")
        self.assertEqual(get_period(HOLDER_UNREACHABLE, FaultEvent("depot-4", "cut", 90, 110)), "no_recent_fault")
        self.assertEqual(get_period(MANAGER_UNREACHABLE, FaultEvent("hub-2", "cut", 90, 110)), "no_recent_fault")

    def test_measures_time_since_fault(self) -> None:
        for started_at, ended_at, expected in ((90, 96, "after_fault"), (90, 94, "no_recent_fault"), (102, 110, "no_recent_fault")):
            with self.subTest(ended_at):
                self.assertEqual(get_period(MANAGER_UNREACHABLE, FaultEvent("head", "kill", started_at, ended_at)), expected)

    def test_extends_suspension_to_neighbors_of_restarted_offices(self) -> None:
        faults = [FaultEvent("depot-2", "kill", 50, 60), FaultEvent("depot-4", "cut", 40, 110)]
        self.assertEqual(get_period(HOLDER_SUSPENDED, *faults), "no_recent_fault")
        self.assertEqual(get_period(HOLDER_SUSPENDED, *faults, FaultEvent("hub-2", "power_loss", 50, 60)), "during_fault")

    def test_accepts_any_hub_after_move(self) -> None:
        faults = [FaultEvent("depot-1", "move", 50, 51), FaultEvent("hub-2", "cut", 90, 110)]
        self.assertEqual(get_period(MANAGER_UNREACHABLE, *faults), "during_fault")

    def test_counts_only_steps_of_skewed_clock(self) -> None:
        self.assertEqual(get_period(MANAGER_UNREACHABLE, FaultEvent("depot-1", "clock_skew", 50, 150)), "no_recent_fault")
        self.assertEqual(get_period(MANAGER_UNREACHABLE, FaultEvent("depot-1", "clock_skew", 50, 100.5)), "during_fault")

    def test_summarizes_only_timeouts(self) -> None:
        requests = [create_timeout(MANAGER_UNREACHABLE), create_timeout(HOLDER_UNREACHABLE), TokenRequest("head", 7, 1, 2, None)]
        summary = summarize_timeouts(attribute_timeouts(requests, PARENTS, [FaultEvent("depot-2", "pause", 90, 110)]))
        self.assertEqual(summary["total"], {"during_fault": 1, "no_recent_fault": 1})
        self.assertEqual(summary["causes"], {"manager_unreachable": {"no_recent_fault": 1}, "holder_unreachable": {"during_fault": 1}})
        self.assertEqual(summary["no_recent_fault_examples"], [f"depot-1 at 100.000: {requests[0].message}"])
