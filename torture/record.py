"""The record of a run: what clients sent and got back, and the final contents of the offices.

All times are Unix times on the client host. No check uses an office's clock.
"""

import json
import threading
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal, NamedTuple

from .fault_events import FaultEvent, read_fault_events

Outcome = Literal["committed", "refused", "unknown"]
TOKEN_TIMEOUT_CODE = "RS002"


class Edit(NamedTuple):
    """A write of item, label, counter or event. value is a label's code or a counter's value."""

    table: str
    operation: Literal["insert", "update", "delete"]
    key: int
    edit_id: int
    base_id: int | None = None
    version: int | None = None
    value: int | None = None


class Transaction(NamedTuple):
    """sequence counts a stream's commits from 1. Only a stream's last outcome can be unknown."""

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


class TokenRequest(NamedTuple):
    """message is the server's text of a timeout."""

    office: str
    key: int
    sent_at: float
    finished_at: float
    error: str | None
    message: str | None = None


class Snapshot(NamedTuple):
    """streams has (stream ID, sequence, entry count) of what changed since this connection's last snapshot."""

    office: str
    connected_at: float
    finished_at: float
    streams: list[tuple[int, int, int]]


class Conflict(NamedTuple):
    """edit_id is None for a delete."""

    table: str
    key: int | None
    kind: str
    state: str
    office: str
    edit_id: int | None


class Contents(NamedTuple):
    """One office's rows after the run."""

    streams: list[tuple[int, int]]  # ID, sequence
    entries: list[tuple[int, int, int]]  # stream ID, row count, sum of transaction IDs
    received_streams: list[int]  # streams with an entry whose stamp says that it came over a link
    items: list[tuple[int, int]]  # key, edit ID
    labels: list[tuple[int, int, int]]  # key, edit ID, code
    counters: list[tuple[int, int, int]]  # key, edit ID, value
    events: list[int]
    audit: list[tuple[int, int]]  # event ID and local transaction ID, in the order of the writes
    conflicts: list[Conflict]


class Settlement(NamedTuple):
    """What happened after the workload. converged_at is None if the copies never became equal."""

    converged_at: float | None
    digests: dict[str, str | None]
    rewriting_offices: list[str]
    probe_started_at: float


@dataclass
class Record:
    transactions: list[Transaction] = field(default_factory=list)
    token_requests: list[TokenRequest] = field(default_factory=list)
    snapshots: list[Snapshot] = field(default_factory=list)
    faults: list[FaultEvent] = field(default_factory=list)
    contents: dict[str, Contents] = field(default_factory=dict)
    settlement: Settlement = Settlement(None, {}, [], float("inf"))


class RecordWriter:
    """Appends one JSON line for each operation. The threads of a process share it."""

    def __init__(self, record_directory: Path, name: str) -> None:
        self._file = (record_directory / f"{name}.jsonl").open("x")
        self._lock = threading.Lock()

    def append(self, operation: Transaction | TokenRequest | Snapshot) -> None:
        line = json.dumps([type(operation).__name__, *operation], separators=(",", ":")) + "\n"
        with self._lock:
            self._file.write(line)

    def close(self) -> None:
        self._file.close()


def write_results(record_directory: Path, settlement: Settlement, contents: dict[str, Contents]) -> None:
    (record_directory / "results.json").write_text(json.dumps({"settlement": settlement, "contents": contents}))


def read_record(record_directory: Path, fault_file: Path) -> Record:
    record = Record(faults=read_fault_events(fault_file))
    for path in sorted(record_directory.glob("*.jsonl")):
        with path.open() as lines:
            for line in lines:
                kind, *values = json.loads(line)
                if kind == "Transaction":
                    values[-1] = [Edit(*edit) for edit in values[-1]]
                    record.transactions.append(Transaction(*values))
                elif kind == "Snapshot":
                    record.snapshots.append(Snapshot(*values))
                else:
                    record.token_requests.append(TokenRequest(*values))
    results = json.loads((record_directory / "results.json").read_text())
    record.settlement = Settlement(*results["settlement"])
    for office, values in results["contents"].items():
        values[-1] = [Conflict(*conflict) for conflict in values[-1]]
        record.contents[office] = Contents(*values)
    for fault in record.faults:
        if fault.office not in record.settlement.digests:
            raise ValueError(f"{fault_file} names the office {fault.office!r}, which is not in the record")
    return record
