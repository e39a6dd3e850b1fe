"""Reads what only the agents' logs keep across restores: snapshot transfers and the findings of anti-entropy."""

import re
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

TRANSFER_PATTERN = re.compile(r"merged a [a-z ]+ from office \d+ in \d+ ms(, by a table exchange)?")
FINDING_PATTERN = re.compile(r"anti-entropy(:| repaired)")


@dataclass
class AgentLogs:
    transfer_counts: Counter[str] = field(default_factory=Counter)
    findings: list[str] = field(default_factory=list)


def read_agent_logs(log_directory: Path) -> AgentLogs:
    paths = sorted(log_directory.rglob("*agent.log"))
    if not paths:
        raise ValueError(f"{log_directory} has no file whose name ends in agent.log")
    logs = AgentLogs()
    for path in paths:
        for line in path.read_text(errors="replace").splitlines():
            if match := TRANSFER_PATTERN.search(line):
                logs.transfer_counts["exchange" if match[1] else "in_place"] += 1
            elif FINDING_PATTERN.search(line):
                logs.findings.append(f"{path.relative_to(log_directory)}: {line}")
    return logs
