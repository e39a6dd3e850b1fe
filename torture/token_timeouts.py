"""Attributes each token timeout to the cause in its message, and to the last fault that can explain that cause."""

import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from .fault_events import FaultEvent
from .record import TOKEN_TIMEOUT_CODE, TokenRequest

CAUSE_PATTERNS = {
    "manager_unreachable": r"the token manager at (.+?) has not answered",
    "holder_unreachable": r"its holder (.+?) has not answered",
    "holder_suspended": r"it is at (.+?), whose tokens are suspended",
    "requester_suspended": r"the tokens of (.+?) are suspended",
    "release_unconfirmed": r"an office has released the token before a restore",
    "requester_retired": r"is retired, and its tokens have returned to the head office",
    "no_first_copy": r"this office does not have its first copy",
    "row_locked": r"at its holder (.+?) has locked the row",
    "transfer_failed": r"its transfer fails at (.+?),",
    "table_locked": r"has locked the table exclusively",
    "table_tokens_held": r"a session at (.+?) holds it with acquire_table_tokens",
    "queued": r"it is at (.+?), which has not finished its turn",
    "pending": r"its request is pending at (\S+)",
    "behind_backlog": r"in transit behind other changes of (\S+)",
    "agent_stopped": r"the agent of this office is not running",
    "agent_unresponsive": r"the agent of this office has not taken the request",
}
DATABASE_START_KINDS = ("kill", "kill_backend", "power_loss", "restore", "wipe")
RECOVERY_SECONDS = 5
EXAMPLE_COUNT = 5


class Attribution(NamedTuple):
    """delay_seconds is from the end of the last relevant fault to the request: 0 if they overlap, infinite without one."""

    request: TokenRequest
    cause: str
    delay_seconds: float

    def get_period(self) -> str:
        if self.delay_seconds == 0:
            return "during_fault"
        return "after_fault" if self.delay_seconds <= RECOVERY_SECONDS else "no_recent_fault"


class FaultIndex:
    """Finds the faults of the offices on which a request depends."""

    def __init__(self, parents: dict[str, str | None], faults: list[FaultEvent]) -> None:
        self._parents = parents
        self._faults: dict[str, list[FaultEvent]] = defaultdict(list)
        for fault in faults:
            if fault.kind == "clock_skew":  # Only the two steps can delay a call.
                self._faults[fault.office] += [fault._replace(ended_at=fault.started_at), fault._replace(started_at=fault.ended_at)]
            else:
                self._faults[fault.office].append(fault)

    def find_path(self, office: str, time: float) -> set[str]:
        """Returns office and its ancestors."""
        return {office}.union(*(self.find_path(parent, time) for parent in self._find_parents(office, time)))

    def find_suspension_scope(self, office: str, time: float) -> set[str]:
        """Returns the offices that office may wait for: the head office, and the neighbors of each restarted one."""
        scope = {office, *(name for name, parent in self._parents.items() if parent is None)}
        queue = list(scope)
        while queue:
            current = queue.pop()
            if self._has_fault(current, DATABASE_START_KINDS, time):
                children = {name for name in self._parents if current in self._find_parents(name, time)}
                added = (children | self._find_parents(current, time)) - scope
                scope |= added
                queue += added
        return scope

    def get_delay_seconds(self, request: TokenRequest, offices: set[str]) -> float:
        faults = (fault for office in offices for fault in self._faults[office] if fault.started_at <= request.finished_at)
        return min((max(0.0, request.sent_at - fault.ended_at) for fault in faults), default=math.inf)

    def _find_parents(self, office: str, time: float) -> set[str]:
        """The fault file does not name the target of a move, so any hub may be the parent of a moved depot."""
        parent = self._parents[office]
        if parent and self._has_fault(office, ("move",), time):
            return {name for name in self._parents if self._parents[name] == self._parents[parent]}
        return {parent} if parent else set()

    def _has_fault(self, office: str, kinds: tuple[str, ...], time: float) -> bool:
        return any(fault.kind in kinds and fault.started_at <= time for fault in self._faults[office])


def parse_cause(request: TokenRequest) -> tuple[str, str]:
    """Returns the cause and the office that the message names, or the requester if it names none."""
    for cause, pattern in CAUSE_PATTERNS.items():
        if match := re.search(pattern, request.message or ""):
            return cause, match[1] if match.groups() else request.office
    return "unknown", request.office


def attribute_timeouts(
    requests: Iterable[TokenRequest], parents: dict[str, str | None], faults: list[FaultEvent]
) -> list[Attribution]:
    index = FaultIndex(parents, faults)
    attributions = []
    for request in requests:
        if request.error == TOKEN_TIMEOUT_CODE:
            cause, office = parse_cause(request)
            office = office if office in parents else request.office
            offices = index.find_path(request.office, request.finished_at) | index.find_path(office, request.finished_at)
            if cause.endswith("suspended"):
                offices |= index.find_suspension_scope(office, request.finished_at)
            attributions.append(Attribution(request, cause, index.get_delay_seconds(request, offices)))
    return attributions


def summarize_timeouts(attributions: list[Attribution]) -> dict[str, object]:
    """The examples are the first timeouts without a recent fault, for the most frequent causes."""
    counts: dict[str, Counter[str]] = defaultdict(Counter)
    examples: dict[str, TokenRequest] = {}
    for attribution in sorted(attributions, key=lambda attribution: attribution.request.sent_at):
        counts[attribution.cause][attribution.get_period()] += 1
        if attribution.get_period() == "no_recent_fault":
            examples.setdefault(attribution.cause, attribution.request)
    causes = sorted(counts, key=lambda cause: -counts[cause].total())
    requests = [examples[cause] for cause in causes if cause in examples][:EXAMPLE_COUNT]
    return {
        "total": sum(counts.values(), Counter()),
        "causes": {cause: counts[cause] for cause in causes},
        "no_recent_fault_examples": [f"{request.office} at {request.sent_at:.3f}: {request.message}" for request in requests],
    }
