"""Each snapshot has exactly the effects of the transactions that its stream rows count, and is not stale."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Collection, Iterator

from ..record import Receipt, Transaction
from ..schema import SEED_EDIT_ID
from .history import History, Violation, Write, describe_snapshot, describe_transaction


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
            if write and not is_visible(write, sequences):
                yield Violation("token_order", f"{prefix} has counter {key} without {describe_transaction(write.transaction)}")


def check_freshness(history: History) -> Iterator[Violation]:
    """A snapshot has its office's earlier commits. At the head office, it also has those with an earlier receipt."""
    confirmations: dict[str, dict[int, list[Transaction | Receipt]]] = defaultdict(lambda: defaultdict(list))
    commits = [transaction for transaction in history.record.transactions if transaction.outcome == "committed"]
    for confirmation in sorted([*commits, *history.receipts], key=lambda confirmation: confirmation.finished_at):
        confirmations[confirmation.office][confirmation.stream_id].append(confirmation)
    for snapshot, sequences in history.iterate_snapshots():
        for stream_id, candidates in confirmations[snapshot.office].items():
            index = bisect_left(candidates, snapshot.started_at, key=lambda confirmation: confirmation.finished_at)
            if index and (last := candidates[index - 1]).sequence > sequences.get(stream_id, 0):
                if all(fault.started_at > snapshot.finished_at for fault in history.find_disk_losses(last)):
                    yield Violation("fresh_read", f"{describe_snapshot(snapshot)} lacks transaction {last.sequence} of stream {stream_id}")
