"""A protected row has one writer at a time, loses no increment and stays editable."""

import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import combinations

from ..schema import SEED_EDIT_ID
from .history import History, Violation, Write, describe_transaction


def check_single_writer(history: History) -> Iterator[Violation]:
    """Two increments share a base only if the first was lost with its disk before the second was made."""
    siblings: dict[tuple[int, int | None], list[Write]] = defaultdict(list)
    for write in history.iterate_writes("counter"):
        if write.has_survived or write.transaction.outcome == "committed":
            siblings[write.edit.key, write.edit.base_id].append(write)
    for (key, _), writes in siblings.items():
        for first, second in combinations(sorted(writes, key=lambda write: write.transaction.commit_sent_at), 2):
            disk_losses = history.find_disk_losses(first.transaction)
            if first.has_survived or all(fault.started_at > second.transaction.finished_at for fault in disk_losses):
                yield Violation(
                    "single_writer",
                    f"counter {key} was set to {first.edit.value} by {describe_transaction(first.transaction)}"
                    f" and by {describe_transaction(second.transaction)}",
                )


def check_retired_writers(history: History) -> Iterator[Violation]:
    """An office that was stopped for its retirement writes no protected row after its restart."""
    stop_times = {fault.office: fault.ended_at for fault in history.record.faults if fault.kind == "retirement"}
    for write in history.iterate_writes("counter"):
        transaction = write.transaction
        if transaction.outcome == "committed" and transaction.commit_sent_at > stop_times.get(transaction.office, math.inf):
            yield Violation("single_writer", f"the retired office wrote counter {write.edit.key} in {describe_transaction(transaction)}")


def check_increments(history: History, row_count: int) -> Iterator[Violation]:
    """Each final row ends a chain of edits that contains every surviving increment."""
    writes_by_key = history.group_writes_by_key("counter")
    offices_by_row = defaultdict(list)
    for office, contents in history.record.contents.items():
        for key in set(range(row_count)) - {row[0] for row in contents.counters}:
            yield Violation("no_loss", f"{office} lacks counter {key}")
        for row in contents.counters:
            offices_by_row[tuple(row)].append(office)
    for (key, edit_id, value), offices in offices_by_row.items():
        unchained = {write.edit.edit_id: write for write in writes_by_key[key]}
        chain_length = 0
        while edit_id in unchained:
            edit_id = unchained.pop(edit_id).edit.base_id
            chain_length += 1
        missing_count = sum(write.has_survived for write in unchained.values())
        if missing_count or edit_id != SEED_EDIT_ID or value != chain_length:
            yield Violation(
                "no_missing_increment",
                f"counter {key} is {value} at {offices[0]}, after a chain of {chain_length} increments"
                f" from edit {edit_id}; {missing_count} saved increments are not in the chain",
            )


def check_editable(history: History, row_count: int) -> Iterator[Violation]:
    settlement = history.record.settlement
    if settlement.converged_at is None:
        return
    edited_keys = {
        write.edit.key
        for write in history.iterate_writes("counter")
        if write.transaction.outcome == "committed" and write.transaction.connected_at >= settlement.probe_started_at
    }
    for key in sorted(set(range(row_count)) - edited_keys):
        yield Violation("editable", f"counter {key} could not be edited after the network had converged")


def check_holds(history: History) -> Iterator[Violation]:
    holds_by_stream = defaultdict(list)
    for hold in history.record.token_holds:
        holds_by_stream[hold.stream_id].append(hold)
    for transaction in history.record.transactions:
        if transaction.error == "RS001":
            for hold in holds_by_stream[transaction.stream_id]:
                if hold.acquired_at < transaction.finished_at <= hold.released_at:
                    yield Violation("token_hold", f"{describe_transaction(transaction)} held its tokens: {transaction.message}")
