"""Every snapshot shows a prefix of each origin's commits, in whole transactions."""

from collections import defaultdict
from collections.abc import Iterator

from ..record import Snapshot, Transaction
from .history import History, Violation, describe_snapshot, describe_transaction


def check_snapshots(history: History) -> Iterator[Violation]:
    stream_ids_by_office = defaultdict(list)
    for stream_id, transactions in history.streams.items():
        stream_ids_by_office[transactions[0].office].append(stream_id)
    sequences_by_connection: dict[tuple[str, float], dict[int, int]] = defaultdict(dict)
    for snapshot in history.snapshots:
        sequences = sequences_by_connection[snapshot.office, snapshot.connected_at]
        changed_origins = set()
        for stream_id, sequence, entry_count in snapshot.streams:
            prefix = f"{describe_snapshot(snapshot)} shows stream {stream_id} at {sequence}"
            if sequence > len(history.streams.get(stream_id, [])):
                yield Violation("atomicity", f"{prefix}, which was refused")
                continue
            if sequence < sequences.get(stream_id, 0):
                yield Violation("commit_order", f"{prefix}, after {sequences[stream_id]}")
            elif entry_count not in (None, expected := history.entry_counts[stream_id][sequence]):
                yield Violation("atomicity", f"{prefix} with {entry_count} entries, expected {expected}")
            sequences[stream_id] = sequence
            changed_origins.add(history.streams[stream_id][0].office)
        for origin in changed_origins:
            yield from check_prefix(history, snapshot, stream_ids_by_office[origin], sequences)


def check_prefix(
    history: History, snapshot: Snapshot, stream_ids: list[int], sequences: dict[int, int]
) -> Iterator[Violation]:
    """If one commit was acknowledged before another was sent, the second is not visible without the first."""
    last_visible, first_invisible = [], []
    for stream_id in stream_ids:
        transactions, sequence = history.streams[stream_id], sequences.get(stream_id, 0)
        if sequence > 0:
            last_visible.append(transactions[sequence - 1])
        if sequence < len(transactions) and transactions[sequence].outcome == "committed":
            first_invisible.append(transactions[sequence])
    last_visible.sort(key=lambda transaction: -transaction.commit_sent_at)
    for earlier in first_invisible:
        for later in last_visible:
            if later.commit_sent_at <= earlier.finished_at:
                break
            if not is_separated_by_disk_loss(history, earlier, later):
                yield Violation(
                    "commit_order",
                    f"{describe_snapshot(snapshot)} shows {describe_transaction(later)}"
                    f" without {describe_transaction(earlier)}",
                )
                return


def is_separated_by_disk_loss(history: History, earlier: Transaction, later: Transaction) -> bool:
    """An office that has lost a transaction can commit others before it gets that one back."""
    return any(fault.started_at < later.commit_sent_at for fault in history.find_disk_losses(earlier))


def check_trigger_order(history: History) -> Iterator[Violation]:
    """A trigger sees each stream's events in order, except in the snapshot transfers that follow a lost disk or log."""
    stream_ids = {write.edit.key: write.transaction.stream_id for write in history.iterate_writes("event")}
    has_transfers = any(fault.destroys_disk() or fault.kind == "log_expiry" for fault in history.record.faults)
    for office, contents in history.record.contents.items():
        latest: dict[int | None, tuple[int, int]] = {}
        for event_id, xact_id in contents.audit or []:
            latest_id, latest_xact_id = latest.get(stream_ids.get(event_id), (0, 0))
            if event_id >= latest_id:
                latest[stream_ids.get(event_id)] = (event_id, xact_id)
            elif not (has_transfers and xact_id == latest_xact_id):
                yield Violation("commit_order", f"{office} wrote event {event_id} after {latest_id} of the same stream")
