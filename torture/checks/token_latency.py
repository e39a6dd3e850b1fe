"""Each token timeout names its cause. On an idle machine, healthy offices also grant their requests in time."""

import bisect
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from ..fault_events import FaultEvent
from ..operations import TOKEN_TIMEOUT_SECONDS
from ..record import TOKEN_TIMEOUT_CODE, TokenRequest
from ..schema import build_parents
from ..token_timeouts import FaultIndex, attribute_timeouts, parse_cause
from .errors import list_rebuild_intervals
from .history import History, Violation

HEALTHY_SECONDS = 10
MIN_GRANTED_SHARE = 0.99
# The workload's own transactions, calls and table tokens keep a token for longer than the timeout.
APPLICATION_CAUSES = ("row_locked", "table_locked", "table_tokens_held", "queued")
FIRST_HEAD = "head"


class HolderIndex:
    """Clients cannot see a token's holder, so this derives the possible ones from the requests of its key."""

    def __init__(self, requests: list[TokenRequest]) -> None:
        self._requests_by_key: dict[int, list[TokenRequest]] = defaultdict(list)
        for request in sorted(requests, key=lambda request: request.finished_at):
            self._requests_by_key[request.key].append(request)

    def find_holders(self, request: TokenRequest) -> set[str]:
        """Returns the office of the last grant, and each later requester, whose token can arrive after its timeout."""
        requests = self._requests_by_key[request.key]
        holders = set()
        for index in reversed(range(bisect.bisect_left(requests, request.finished_at, key=lambda other: other.finished_at))):
            holders.add(requests[index].office)
            if requests[index].error is None:
                break
        return holders


class TokenLatency(NamedTuple):
    """healthy_requests excludes those with a fault of the requester, a possible holder or the head office in HEALTHY_SECONDS.

    unexplained_timeouts also excludes APPLICATION_CAUSES, and faults of the hubs between those offices.
    """

    healthy_requests: list[TokenRequest]
    unexplained_timeouts: list[TokenRequest]

    def get_granted_share(self) -> float | None:
        return sum(map(is_granted_in_time, self.healthy_requests)) / len(self.healthy_requests) if self.healthy_requests else None


def is_granted_in_time(request: TokenRequest) -> bool:
    return request.error is None and request.finished_at - request.sent_at <= TOKEN_TIMEOUT_SECONDS


def list_unhealthy_periods(history: History) -> list[FaultEvent]:
    """A retirement never ends, and a wipe ends with the office's next commit."""
    record = history.record
    return [
        *(fault._replace(ended_at=math.inf) if fault.kind == "retirement" else fault for fault in record.faults),
        *(FaultEvent(office, "wipe", *interval) for office in record.list_offices() for interval in list_rebuild_intervals(history, office)),
    ]


def measure_token_latency(history: History, parents: dict[str, str | None]) -> TokenLatency:
    record = history.record
    requests = [request for request in record.token_requests if request.sent_at < record.settlement.probe_started_at]
    periods = list_unhealthy_periods(history)
    promotion = next((fault for fault in record.faults if fault.kind == "promotion"), None)
    if promotion:  # From the end of the promotion, the new head office is the one that must be healthy.
        periods = [
            period._replace(ended_at=min(period.ended_at, promotion.ended_at)) if period.office == FIRST_HEAD else period for period in periods
        ]
    faults, holders = FaultIndex(parents, periods), HolderIndex(requests)
    healthy_requests = []
    timeouts = []
    for request in requests:
        is_promoted = promotion is not None and request.finished_at >= promotion.started_at
        offices = {request.office, FIRST_HEAD, *holders.find_holders(request), *([promotion.office] if promotion and is_promoted else [])}
        if faults.get_delay_seconds(request, offices) <= HEALTHY_SECONDS or (is_promoted and request.office == FIRST_HEAD):
            continue
        healthy_requests.append(request)
        paths = set().union(*(faults.find_path(office, request.finished_at) for office in offices))
        if faults.get_delay_seconds(request, paths) > HEALTHY_SECONDS:
            timeouts.append(request)
    return TokenLatency(
        healthy_requests,
        [
            attribution.request
            for attribution in attribute_timeouts(timeouts, parents, periods)
            if attribution.delay_seconds > HEALTHY_SECONDS and attribution.cause not in APPLICATION_CAUSES
        ],
    )


def summarize_token_latency(latency: TokenLatency) -> dict[str, object]:
    share = latency.get_granted_share()
    seconds = sorted(request.finished_at - request.sent_at for request in latency.healthy_requests)
    return {
        "count": len(seconds),
        "granted_within_1_s": None if share is None else round(share, 4),
        "median_ms": round(1000 * seconds[len(seconds) // 2]) if seconds else None,
        "failures": Counter(
            parse_cause(request)[0] if request.error == TOKEN_TIMEOUT_CODE else request.error or "granted_late"
            for request in latency.healthy_requests
            if not is_granted_in_time(request)
        ),
        "unexplained_timeouts": len(latency.unexplained_timeouts),
    }


def describe_timeout(request: TokenRequest) -> str:
    return f"a token request of {request.office} at {request.sent_at:.3f}: {request.message}"


def check_timeout_causes(history: History) -> Iterator[Violation]:
    """The result does not depend on the machine's speed."""
    for request in history.record.token_requests:
        if request.error == TOKEN_TIMEOUT_CODE and parse_cause(request)[0] == "unknown":
            yield Violation("token_timeout_cause", f"no documented cause for {describe_timeout(request)}")


def check_token_latency(history: History) -> Iterator[Violation]:
    """An overloaded machine fails this check."""
    latency = measure_token_latency(history, build_parents(len(history.record.list_offices())))
    for request in latency.unexplained_timeouts:
        yield Violation("token_timeout_cause", f"no fault in the {HEALTHY_SECONDS} s before {describe_timeout(request)}")
    share = latency.get_granted_share()
    if share is not None and share < MIN_GRANTED_SHARE:
        yield Violation(
            "token_latency",
            f"{share:.1%} of {len(latency.healthy_requests)} requests between healthy offices were granted"
            f" within {TOKEN_TIMEOUT_SECONDS} s, expected at least {MIN_GRANTED_SHARE:.0%}",
        )
