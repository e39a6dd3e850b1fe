"""The fault file: one line of OFFICE KIND START END [BACKUP_TIME] for each fault, in Unix times."""

from pathlib import Path
from typing import NamedTuple

KINDS = (
    "kill", "pause", "cut", "one_way_cut", "slow", "power_loss", "move", "restore", "wipe", "terminate_backend",
    "kill_backend", "clock_skew", "slow_disk", "held_commit", "log_expiry", "migration", "upgrade", "row_lock",
    "retirement", "promotion",
)


class FaultEvent(NamedTuple):
    """For a restore or a wipe, the old disk stopped serving between started_at and ended_at.

    A retired office stopped in that interval, and all that it has not shipped is lost for the record.
    backup_time is a restore's time just before its backup began.
    """

    office: str
    kind: str
    started_at: float
    ended_at: float
    backup_time: float = 0.0

    def destroys_disk(self) -> bool:
        return self.kind in ("restore", "wipe")

    def format_line(self) -> str:
        backup_time = f" {self.backup_time:.3f}" if self.kind == "restore" else ""
        return f"{self.office} {self.kind} {self.started_at:.3f} {self.ended_at:.3f}{backup_time}\n"


def parse_fault_event(fields: list[str]) -> FaultEvent:
    if len(fields) < 2 or fields[1] not in KINDS:
        raise ValueError(f"expected an office and one of the kinds {', '.join(KINDS)}")
    expected_count = 5 if fields[1] == "restore" else 4
    if len(fields) != expected_count:
        raise ValueError(f"a {fields[1]} has {len(fields)} fields, expected {expected_count}")
    event = FaultEvent(fields[0], fields[1], *map(float, fields[2:]))
    if not event.backup_time <= event.started_at <= event.ended_at:
        raise ValueError("expected BACKUP_TIME <= START <= END")
    return event


def read_fault_events(path: Path) -> list[FaultEvent]:
    events = []
    for line_number, line in enumerate(path.read_text(encoding="utf-8-sig").splitlines(), 1):
        if fields := line.partition("#")[0].split():
            try:
                events.append(parse_fault_event(fields))
            except ValueError as error:
                raise ValueError(f"{path}:{line_number}: {error}") from error
    return events
