"""Reads what only the agents' logs keep across restores: snapshot transfers, failures and the findings of anti-entropy."""

import re
from collections import Counter
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path

TRANSFER_PATTERN = re.compile(r"merged a [a-z ]+ from office \d+ in (\d+) ms(, by a table exchange)?")
TIME_PATTERN = re.compile(r"\d{4}-\d\d-\d\dT[\d:]+\.\d+(Z|[+-][\d:]+)")
ROW_RECOVERY_TEXT = "recovered rows from office"
SWITCH_TEXT = "Switching the uplink"
FINDING_PATTERN = re.compile(r"anti-entropy(:| repaired)")
# The last line of an agent that exits, the end of a thread, a logged error, and exceptions that only a bug throws.
FAILURE_PATTERN = re.compile(
    r"^rowship: |^Exception in thread |\] ERROR |\b(OutOfMemory|StackOverflow|Assertion)Error\b"
    r"|\b(NullPointer|ClassCast|ConcurrentModification|\w*IndexOutOfBounds)Exception\b"
)


@dataclass
class AgentLogs:
    transfer_counts: Counter[str] = field(default_factory=Counter)
    exchange_start_times: list[float] = field(default_factory=list)
    row_recovery_times: list[float] = field(default_factory=list)
    switch_count: int = 0
    findings: list[str] = field(default_factory=list)
    failures: list[str] = field(default_factory=list)


def parse_time(line: str) -> float | None:
    timestamp = TIME_PATTERN.search(line)
    return datetime.strptime(timestamp[0], "%Y-%m-%dT%H:%M:%S.%f%z").timestamp() if timestamp else None


def read_agent_logs(log_directory: Path) -> AgentLogs:
    paths = sorted(log_directory.rglob("*agent.log"))
    if not paths:
        raise ValueError(f"{log_directory} has no file whose name ends in agent.log")
    logs = AgentLogs()
    for path in paths:
        for line in path.read_text(errors="replace").splitlines():
            if match := TRANSFER_PATTERN.search(line):
                logs.transfer_counts["exchange" if match[2] else "in_place"] += 1
                if match[2] and (ended_at := parse_time(line)):
                    logs.exchange_start_times.append(ended_at - int(match[1]) / 1000)
            elif ROW_RECOVERY_TEXT in line and (ended_at := parse_time(line)):
                logs.row_recovery_times.append(ended_at)
            elif SWITCH_TEXT in line:
                logs.switch_count += 1
            elif FINDING_PATTERN.search(line):
                logs.findings.append(f"{path.relative_to(log_directory)}: {line}")
            elif FAILURE_PATTERN.search(line):
                logs.failures.append(f"{path.relative_to(log_directory)}: {line}")
    return logs
