"""Each error of a client is a documented result of its request, or follows from a fault. No agent exits by itself."""

import math
from collections.abc import Collection, Iterator

from ..record import TOKEN_TIMEOUT_CODE, QueryError, TokenRequest, Transaction
from .history import History, Violation

Operation = Transaction | TokenRequest | QueryError

# A lost connection, a terminated backend and a crash of another backend.
CONNECTION_ERRORS = {"connection", "57P01", "57P02"}
DISCONNECTING_KINDS = {"kill", "pause", "power_loss", "restore", "wipe", "terminate_backend", "kill_backend"}
BLOCKING_KINDS = {"pause", "held_commit", "row_lock", "slow_disk", "clock_skew"}
# A server accepts connections until it notices a killed backend, and an agent cancels calls 5 s after a clock step.
FAULT_EFFECT_SECONDS = 10
# A missing first copy, schema, function, table or stamp column, and a table that is not yet replicated.
REBUILD_ERRORS = {"55000", "3F000", "42883", "42P01", "42703", "22023"}
COPY_GUARD_SECONDS = 60


def get_start_time(operation: Operation) -> float:
    return operation.commit_sent_at if isinstance(operation, Transaction) else operation.sent_at


def is_documented_result(operation: Operation) -> bool:
    """Returns whether the request can fail in this way while no office has a fault."""
    message = operation.message or ""
    if not isinstance(operation, Transaction):
        is_serializable_scan = operation.error == "40001" and isinstance(operation, QueryError) and "read/write dependencies" in message
        return operation.error == TOKEN_TIMEOUT_CODE or is_serializable_scan
    if operation.error == "40001":
        return operation.isolation_level != "READ COMMITTED"
    if operation.error == "23505":
        return '"label_code_key"' in message or "is provisionally evicted" in message
    return operation.error == "RS001" and "counter" in message


def overlaps_fault(history: History, operation: Operation, kinds: Collection[str], started_at: float) -> bool:
    return any(
        fault.office == operation.office and fault.kind in kinds
        and fault.started_at < operation.finished_at and started_at < fault.ended_at + FAULT_EFFECT_SECONDS
        for fault in history.record.faults
    )


def is_caused_by_fault(history: History, operation: Operation) -> bool:
    """An idle client notices a lost connection only at its next request. Apply's deadlock victim also gets 57014."""
    if operation.error in CONNECTION_ERRORS:
        return overlaps_fault(history, operation, DISCONNECTING_KINDS, operation.connected_at)
    kinds = BLOCKING_KINDS if "statement timeout" in (operation.message or "") else {"clock_skew"}
    return operation.error == "57014" and overlaps_fault(history, operation, kinds, get_start_time(operation))


def list_rebuild_intervals(history: History, office: str) -> list[tuple[float, float]]:
    """Each lasts from a wipe, or a restore of a backup from such an interval, until the office's next commit."""
    first_commits = [first for first, *_ in history.streams.values() if first.office == office and first.outcome == "committed"]
    intervals: list[tuple[float, float]] = []
    for fault in sorted(history.disk_losses[office], key=lambda fault: fault.started_at):
        if fault.kind == "wipe" or any(start < fault.backup_time < end for start, end in intervals):
            commit_times = [commit.finished_at for commit in first_commits if commit.commit_sent_at > fault.ended_at]
            intervals.append((fault.started_at, min(commit_times, default=math.inf)))
    return intervals


def is_copy_under_guard(history: History, operation: Operation) -> bool:
    """After a first copy in place, a later transaction removes the row security policy, which prevents COPY FROM."""
    contents = history.record.contents.get(operation.office)
    merges_in_place = contents is not None and contents.audit is not None
    return merges_in_place and operation.error == "0A000" and "COPY FROM" in (operation.message or "")


def is_caused_by_rebuild(history: History, operation: Operation, rebuild_intervals: list[tuple[float, float]]) -> bool:
    is_copy = is_copy_under_guard(history, operation)
    return (is_copy or operation.error in REBUILD_ERRORS) and any(
        start < operation.finished_at and get_start_time(operation) < end + (COPY_GUARD_SECONDS if is_copy else 0)
        for start, end in rebuild_intervals
    )


def check_errors(history: History) -> Iterator[Violation]:
    record = history.record
    rebuilds = {office: list_rebuild_intervals(history, office) for office in record.list_offices()}
    for operation in [*record.transactions, *record.token_requests, *record.query_errors]:
        if operation.error and not (
            is_documented_result(operation)
            or is_caused_by_fault(history, operation)
            or is_caused_by_rebuild(history, operation, rebuilds[operation.office])
        ):
            yield Violation(
                "no_client_error",
                f"a client of {operation.office} got {operation.error} at {operation.finished_at:.3f}: {operation.message}",
            )


def check_agent_failures(history: History) -> Iterator[Violation]:
    for line in history.record.agent_logs.failures:
        yield Violation("no_agent_failure", line)
