"""Each snapshot has exactly the effects of the transactions that its stream rows count, and is not stale."""

import math
import re
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Collection, Iterator

from ..record import QueryError, Receipt, TokenRequest, Transaction
from ..schema import SEED_EDIT_ID
from .history import History, Violation, Write, describe_snapshot, describe_transaction

# A lost connection, a shutdown, a statement timeout, a serialization failure, a label's code, a missing token and its timeout.
EXPECTED_ERRORS = {"connection", "57P01", "57P02", "57014", "40001", "23505", "RS001", "RS002"}
# A missing first copy, schema, function, table or stamp column, and a table that is not yet replicated.
REBUILD_ERRORS = {"55000", "3F000", "42883", "42P01", "42703", "22023"}


def is_visible(write: Write, sequences: dict[int, int]) -> bool:
    return write.transaction.sequence <= sequences.get(write.transaction.stream_id, 0)


def find_wrong_cells(history: History, sequences: dict[int, int], checksums: dict[int, int]) -> Iterator[str]:
    for stream_id in history.cell_stream_ids | checksums.keys():
        sequence, transactions = sequences.get(stream_id, 0), history.streams.get(stream_id, [])
        expected = transactions[sequence - 1].cell_checksum if 0 < sequence <= len(transactions) else 0
        if (actual := checksums.get(stream_id, 0)) != expected:
            yield f"has stream {stream_id} at {sequence} with the cell checksum {actual}, expected {expected}"


def check_final_cells(history: History) -> Iterator[Violation]:
    for office, contents in history.record.contents.items():
        for message in find_wrong_cells(history, dict(contents.streams), dict(contents.cells)):
            yield Violation("no_loss", f"{office} {message}")


def list_possible_winners(writes: list[Write], sequences: dict[int, int]) -> list[int | None]:
    """writes has one item's edits by descending version. None stands for a delete."""
    winners: list[Write] = []
    for write in writes:
        if winners and write.edit.version != winners[0].edit.version:
            break
        if is_visible(write, sequences):
            winners.append(write)
    return [None if write.edit.operation == "delete" else write.edit.edit_id for write in winners]


def check_scans(history: History, seeded_item_keys: Collection[int]) -> Iterator[Violation]:
    item_writes = history.group_writes_by_key("item")
    for writes in item_writes.values():
        writes.sort(key=lambda write: -write.edit.version)
    counter_writes = {write.edit.edit_id: write for write in history.iterate_writes("counter") if write.has_survived}
    # Release 0.1.0 applies a grant before the last holder's transaction.
    upgraded_at = max(history.upgraded_at.values(), default=0.0)
    for snapshot, sequences in history.iterate_snapshots():
        if not (scan := snapshot.scan):
            continue
        prefix = describe_snapshot(snapshot)
        if not scan.is_repeatable:
            yield Violation("consistent_read", f"{prefix} returned two results for one query")
        for message in find_wrong_cells(history, sequences, dict(scan.cells)):
            yield Violation("consistent_read", f"{prefix} {message}")
        for key, edit_id in scan.items:
            seed_id = SEED_EDIT_ID if key in seeded_item_keys else None
            expected_ids = list_possible_winners(item_writes[key], sequences) or [seed_id]
            # Before its first copy, a rebuilt office shows empty tables to a superuser.
            may_lack_seed = expected_ids == [SEED_EDIT_ID] and edit_id is None and history.is_rebuilding(snapshot, sequences)
            if edit_id not in expected_ids and not may_lack_seed:
                yield Violation("consistent_read", f"{prefix} has edit {edit_id} of item {key}, expected one of {expected_ids}")
        for key, edit_id in scan.counters:
            write = counter_writes.get(edit_id)
            if write and write.transaction.commit_sent_at > upgraded_at and not is_visible(write, sequences):
                yield Violation("token_order", f"{prefix} has counter {key} without {describe_transaction(write.transaction)}")


def check_freshness(history: History) -> Iterator[Violation]:
    """A snapshot has its office's earlier commits. At the head office, it also has those with an earlier receipt."""
    confirmations: dict[str, dict[int, list[Transaction | Receipt]]] = defaultdict(lambda: defaultdict(list))
    commits = [transaction for transaction in history.record.transactions if transaction.outcome == "committed"]
    for confirmation in sorted([*commits, *history.record.receipts], key=lambda confirmation: confirmation.finished_at):
        confirmations[confirmation.office][confirmation.stream_id].append(confirmation)
    for snapshot, sequences in history.iterate_snapshots():
        for stream_id, candidates in confirmations[snapshot.office].items():
            index = bisect_left(candidates, snapshot.started_at, key=lambda confirmation: confirmation.finished_at)
            if index and (last := candidates[index - 1]).sequence > sequences.get(stream_id, 0):
                if all(fault.started_at > snapshot.finished_at for fault in history.find_disk_losses(last)):
                    yield Violation("fresh_read", f"{describe_snapshot(snapshot)} lacks transaction {last.sequence} of stream {stream_id}")


def list_rebuild_intervals(history: History, office: str) -> list[tuple[float, float]]:
    """Each lasts from a wipe, or a restore of a backup from such an interval, until the office's next commit."""
    first_commits = [first for first, *_ in history.streams.values() if first.office == office and first.outcome == "committed"]
    intervals: list[tuple[float, float]] = []
    for fault in sorted(history.disk_losses[office], key=lambda fault: fault.started_at):
        if fault.kind == "wipe" or any(start < fault.backup_time < end for start, end in intervals):
            commit_times = [commit.finished_at for commit in first_commits if commit.commit_sent_at > fault.ended_at]
            intervals.append((fault.started_at, min(commit_times, default=math.inf)))
    return intervals


def needs_upgrade(history: History, operation: QueryError | TokenRequest) -> bool:
    """Release 0.1.0 lacks two routines. An office can hear of another's upgrade at any later time."""
    if operation.office not in history.upgraded_at or not operation.message:
        return False
    if operation.error == "42883" and re.search(r"rowship\.(wait_until_reached|acquire_table_tokens)\(", operation.message):
        return operation.sent_at < history.upgraded_at[operation.office]
    return "need this release of Rowship at all offices" in operation.message


def is_copy_under_guard(history: History, operation: QueryError | TokenRequest) -> bool:
    """After a first copy in place, a later transaction removes the row security policy, which prevents COPY FROM."""
    contents = history.record.contents.get(operation.office)
    merges_in_place = operation.office in history.upgraded_at or (contents is not None and contents.audit is not None)
    is_copy = operation.error == "0A000" and "COPY FROM" in (operation.message or "")
    return is_copy and merges_in_place and history.was_wiped(operation.office, operation.finished_at)


def check_errors(history: History) -> Iterator[Violation]:
    """No client is a deadlock victim or gets an internal error."""
    record = history.record
    rebuilds = {office: list_rebuild_intervals(history, office) for office in record.settlement.digests}
    errors = [QueryError(t.office, t.commit_sent_at, t.finished_at, t.error, t.message) for t in record.transactions if t.error]
    for operation in [*errors, *record.token_requests, *record.query_errors]:
        if not operation.error or operation.error in EXPECTED_ERRORS:
            continue
        if needs_upgrade(history, operation) or is_copy_under_guard(history, operation):
            continue
        if operation.error not in REBUILD_ERRORS or not any(
            start < operation.finished_at and operation.sent_at < end for start, end in rebuilds[operation.office]
        ):
            yield Violation(
                "no_client_error",
                f"a client of {operation.office} got {operation.error} at {operation.finished_at:.3f}: {operation.message}",
            )
