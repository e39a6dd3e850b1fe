"""Detects the agents of a local cluster that exit without a kill, even if a later start replaces them."""

import time
from pathlib import Path
from typing import NamedTuple

# Indexes into the fields of /proc/PID/stat that follow the command's name.
STATE_INDEX = 0
START_TICKS_INDEX = 19


class Process(NamedTuple):
    process_id: str
    start_ticks: str

    def is_running(self) -> bool:
        try:
            fields = Path(f"/proc/{self.process_id}/stat").read_text().rpartition(")")[2].split()
        except (FileNotFoundError, ProcessLookupError):
            return False
        return fields[START_TICKS_INDEX] == self.start_ticks and fields[STATE_INDEX] not in ("Z", "X")


def read_process(pid_file: Path) -> Process:
    return Process(*pid_file.read_text().split()[:2])


class AgentProcesses:
    """A registered agent must run until it is unregistered. Each office's calls come from one thread at a time."""

    def __init__(self, pid_directory: Path) -> None:
        self._pid_directory = pid_directory
        self._processes: dict[str, Process] = {}
        self._exits: list[str] = []

    def register_agent(self, office: str) -> None:
        self.unregister_agent(office)
        self._processes[office] = read_process(self._pid_directory / f"{office}-agent.pid")

    def unregister_agent(self, office: str) -> None:
        process = self._processes.pop(office, None)
        if process and not process.is_running():
            self._exits.append(f"the agent of {office}, process {process.process_id}, exited without a kill before {time.time():.3f}")

    def list_exits(self) -> list[str]:
        """Unregisters all agents."""
        for office in list(self._processes):
            self.unregister_agent(office)
        return self._exits
