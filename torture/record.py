"""The record of a run: what clients sent and got back, and the final contents of the offices.

All times are Unix times on the client host. Only a Conflict's times use an office's clock.
"""

import json
import threading
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal, NamedTuple

from .agent_logs import AgentLogs, read_agent_logs
from .fault_events import FaultEvent, read_fault_events

Outcome = Literal["committed", "refused", "unknown"]
TOKEN_TIMEOUT_CODE = "RS002"


class Edit(NamedTuple):
    """A write of one row. value is a label's code or a counter's value."""

    table: str
    operation: Literal["insert", "update", "delete"]
    key: int
    edit_id: int
    base_id: int | None = None
    version: int | None = None
    value: int | None = None


class Transaction(NamedTuple):
    """sequence counts a stream's commits from 1. Only a stream's last outcome can be unknown.

    cell_checksum is that of the stream's cells after the transaction, and message is the server's text of the error.
    For a refused transaction, commit_sent_at can be as early as its start.
    For a prepared transaction, commit_sent_at is the time of PREPARE, from which on a backup can have it.
    """

    office: str
    stream_id: int
    transaction_id: int
    sequence: int
    connected_at: float
    commit_sent_at: float
    finished_at: float
    outcome: Outcome
    error: str | None
    entry_count: int
    edits: list[Edit]
    cell_checksum: int = 0
    message: str | None = None
    is_prepared: bool = False
    isolation_level: str = "READ COMMITTED"


class TokenRequest(NamedTuple):
    """message is the server's text of the error."""

    office: str
    key: int
    sent_at: float
    finished_at: float
    error: str | None
    message: str | None = None
    connected_at: float = 0.0


class TokenHold(NamedTuple):
    """The stream held the tokens of all rows that it wrote in this interval."""

    stream_id: int
    acquired_at: float
    released_at: float


class Receipt(NamedTuple):
    """office applied and flushed the stream up to sequence, between connected_at and finished_at."""

    office: str
    stream_id: int
    sequence: int
    connected_at: float
    finished_at: float


class QueryError(NamedTuple):
    """A failure of a reader, or of a call that has no other record."""

    office: str
    sent_at: float
    finished_at: float
    error: str
    message: str | None
    connected_at: float = 0.0


class Scan(NamedTuple):
    """What a snapshot showed of other tables than stream and entry."""

    isolation_level: str
    cells: list[tuple[int, int]]  # stream ID, checksum
    items: list[tuple[int, int | None]]  # sampled key, edit ID
    counters: list[tuple[int, int]]  # sampled key, edit ID
    is_repeatable: bool
    spans_exchange: bool


class Snapshot(NamedTuple):
    """streams has (stream ID, sequence, entry count) of what changed since this connection's last snapshot.

    With a scan, the entry counts are None.
    """

    office: str
    connected_at: float
    finished_at: float
    streams: list[tuple[int, int, int | None]]
    started_at: float = 0.0
    scan: Scan | None = None


class Conflict(NamedTuple):
    """edit_id is None for a delete, and for a table without that column. office and edited_at are the loser's."""

    table: str
    key: int | None
    kind: str
    state: str
    office: str
    edit_id: int | None
    edited_at: float = 0.0
    resolved_at: float | None = None


class Contents(NamedTuple):
    """One office's rows after the run."""

    streams: list[tuple[int, int]]  # ID, sequence
    entries: list[tuple[int, int, int]]  # stream ID, row count, sum of transaction IDs
    received_streams: list[int]  # streams with an entry whose stamp says that it came over a link
    items: list[tuple[int, int]]  # key, edit ID; without the unedited cold rows
    cold_items: tuple[int, int]  # count and key sum of the unedited cold rows
    labels: list[tuple[int, int, int]]  # key, edit ID, code
    counters: list[tuple[int, int, int]]  # key, edit ID, value
    events: list[int]
    audit: list[tuple[int, int]] | None  # event ID and local transaction ID, in the order of the writes
    cells: list[tuple[int, int]]  # stream ID, checksum
    parcels: list[tuple[int, list[int], int, int]]  # key, edit IDs, total, movement count
    edited_tags: list[int]  # inserted and deleted keys
    shipments: list[tuple[int, int]]  # key, edit ID
    unproven_edits: list[Conflict]  # the conflicts that a restored office published
    conflicts: list[Conflict]  # all others


class Settlement(NamedTuple):
    """What happened after the workload. converged_at is None if the copies never became equal.

    last_change_times has the time at which each office's table stream was first seen with its last contents before the probes.
    """

    converged_at: float | None
    digests: dict[str, str | None]
    rewriting_offices: list[str]
    probe_started_at: float
    last_change_times: dict[str, float] | None = None


@dataclass
class Record:
    transactions: list[Transaction] = field(default_factory=list)
    token_requests: list[TokenRequest] = field(default_factory=list)
    snapshots: list[Snapshot] = field(default_factory=list)
    token_holds: list[TokenHold] = field(default_factory=list)
    receipts: list[Receipt] = field(default_factory=list)
    query_errors: list[QueryError] = field(default_factory=list)
    faults: list[FaultEvent] = field(default_factory=list)
    contents: dict[str, Contents] = field(default_factory=dict)
    partial_depot_count: int = 0
    settlement: Settlement = Settlement(None, {}, [], float("inf"))
    cold_item_count: int = 0
    agent_logs: AgentLogs = field(default_factory=AgentLogs)

    def list_offices(self) -> list[str]:
        """A retired office has no final contents."""
        return [*self.settlement.digests, *(fault.office for fault in self.faults if fault.kind == "retirement")]


class RecordWriter:
    """Appends one JSON line for each operation. The threads of a process share it."""

    def __init__(self, record_directory: Path, name: str) -> None:
        self._file = (record_directory / f"{name}.jsonl").open("x")
        self._lock = threading.Lock()

    def append(self, operation: Transaction | TokenRequest | TokenHold | Receipt | Snapshot | QueryError) -> None:
        line = json.dumps([type(operation).__name__, *operation], separators=(",", ":")) + "\n"
        with self._lock:
            self._file.write(line)

    def close(self) -> None:
        self._file.close()


def write_results(
    record_directory: Path, settlement: Settlement, contents: dict[str, Contents], cold_item_count: int, partial_depot_count: int
) -> None:
    results = {
        "settlement": settlement, "contents": contents, "cold_item_count": cold_item_count, "partial_depot_count": partial_depot_count,
    }
    (record_directory / "results.json").write_text(json.dumps(results))


def read_record(record_directory: Path, fault_file: Path, log_directory: Path) -> Record:
    record = Record(faults=read_fault_events(fault_file), agent_logs=read_agent_logs(log_directory))
    for path in sorted(record_directory.glob("*.jsonl")):
        with path.open() as lines:
            for line in lines:
                kind, *values = json.loads(line)
                if kind == "Transaction":
                    transaction = Transaction(*values)
                    record.transactions.append(transaction._replace(edits=[Edit(*edit) for edit in transaction.edits]))
                elif kind == "Snapshot":
                    record.snapshots.append(Snapshot(*values[:-1], values[-1] and Scan(*values[-1])))
                elif kind == "TokenHold":
                    record.token_holds.append(TokenHold(*values))
                elif kind == "Receipt":
                    record.receipts.append(Receipt(*values))
                elif kind == "QueryError":
                    record.query_errors.append(QueryError(*values))
                else:
                    record.token_requests.append(TokenRequest(*values))
    results = json.loads((record_directory / "results.json").read_text())
    record.partial_depot_count = results["partial_depot_count"]
    record.settlement = Settlement(*results["settlement"])
    record.cold_item_count = results["cold_item_count"]
    for office, values in results["contents"].items():
        values[-2:] = [[Conflict(*conflict) for conflict in conflicts] for conflicts in values[-2:]]
        record.contents[office] = Contents(*values)
    for fault in record.faults:
        if fault.office not in record.list_offices():
            raise ValueError(f"{fault_file} names the office {fault.office!r}, which is not in the record")
    return record
