"""Indexes a record, and decides which transactions still exist."""

import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import accumulate
from typing import NamedTuple

from ..fault_events import FaultEvent
from ..record import Edit, Receipt, Record, Snapshot, Transaction


class Violation(NamedTuple):
    promise: str
    message: str


class Write(NamedTuple):
    edit: Edit
    transaction: Transaction
    has_survived: bool


class History:
    """A transaction has survived if any office's final stream row has reached its sequence."""

    def __init__(self, record: Record) -> None:
        self.record = record
        self.streams: dict[int, list[Transaction]] = defaultdict(list)
        for transaction in sorted(record.transactions, key=lambda transaction: transaction.transaction_id):
            if transaction.outcome != "refused":
                self.streams[transaction.stream_id].append(transaction)
        self.streams = dict(self.streams)
        self.entry_counts = {
            stream_id: [0, *accumulate(transaction.entry_count for transaction in transactions)]
            for stream_id, transactions in self.streams.items()
        }
        self.cell_stream_ids = {transaction.stream_id for transaction in record.transactions if transaction.cell_checksum}
        self.final_sequences: dict[int, int] = defaultdict(int)
        for contents in record.contents.values():
            for stream_id, sequence in contents.streams:
                self.final_sequences[stream_id] = max(self.final_sequences[stream_id], sequence)
        self.disk_losses: dict[str, list[FaultEvent]] = defaultdict(list)
        for fault in record.faults:
            if fault.destroys_disk():
                self.disk_losses[fault.office].append(fault)
            elif fault.kind == "retirement":
                self.disk_losses[fault.office].append(fault._replace(ended_at=math.inf))
        self.receipts = [self._find_destination(receipt) for receipt in record.receipts]
        self.snapshots: list[Snapshot] = sorted(record.snapshots, key=lambda snapshot: snapshot.finished_at)

    def _find_destination(self, receipt: Receipt) -> Receipt:
        """Clients name the first head office. Only the new one can confirm another office's commit after a promotion's start."""
        for fault in self.record.faults:
            if fault.kind == "promotion" and fault.started_at < receipt.connected_at:
                if self.streams[receipt.stream_id][0].office != receipt.office:
                    return receipt._replace(office=fault.office)
        return receipt

    def has_survived(self, transaction: Transaction) -> bool:
        return transaction.sequence <= self.final_sequences[transaction.stream_id]

    def find_disk_losses(self, operation: Transaction | Snapshot | Receipt) -> list[FaultEvent]:
        """Returns the restores and wipes that may have removed what the operation wrote or saw at its office."""
        return [
            fault
            for fault in self.disk_losses[operation.office]
            if operation.connected_at < fault.ended_at and fault.backup_time < operation.finished_at
        ]

    def was_wiped(self, office: str, time: float) -> bool:
        return any(fault.kind == "wipe" and fault.started_at < time for fault in self.disk_losses[office])

    def is_rebuilding(self, snapshot: Snapshot, sequences: dict[int, int]) -> bool:
        """Returns whether the snapshot follows a wipe and has no transaction of another office."""
        return self.was_wiped(snapshot.office, snapshot.finished_at) and all(
            self.streams[stream_id][0].office == snapshot.office for stream_id in sequences.keys() & self.streams.keys()
        )

    def iterate_snapshots(self) -> Iterator[tuple[Snapshot, dict[int, int]]]:
        """Yields each snapshot with the sequences of all of its streams, which are valid until the next one."""
        sequences_by_connection: dict[tuple[str, float], dict[int, int]] = defaultdict(dict)
        for snapshot in self.snapshots:
            sequences = sequences_by_connection[snapshot.office, snapshot.connected_at]
            sequences.update((stream_id, sequence) for stream_id, sequence, _ in snapshot.streams)
            yield snapshot, sequences

    def iterate_writes(self, table: str) -> Iterator[Write]:
        """Yields the edits of the transactions that were not refused, in order within each stream."""
        for transactions in self.streams.values():
            for transaction in transactions:
                for edit in transaction.edits:
                    if edit.table == table:
                        yield Write(edit, transaction, self.has_survived(transaction))

    def group_writes_by_key(self, table: str) -> dict[int, list[Write]]:
        writes = defaultdict(list)
        for write in self.iterate_writes(table):
            writes[write.edit.key].append(write)
        return writes


def describe_snapshot(snapshot: Snapshot) -> str:
    isolation_level = f"{snapshot.scan.isolation_level} " if snapshot.scan else ""
    return f"the {isolation_level}snapshot of {snapshot.office} at {snapshot.finished_at:.3f}"


def describe_transaction(transaction: Transaction) -> str:
    return (
        f"transaction {transaction.sequence} of stream {transaction.stream_id}"
        f" ({transaction.office}, {transaction.outcome} at {transaction.finished_at:.3f})"
    )
