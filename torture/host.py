"""Injects one host's share of a schedule into the office that benchmarks/office.sh runs there."""

import contextlib
import os
import signal
import time
from pathlib import Path

from .connection import read_office_urls
from .fault_events import FaultEvent
from .fault_injector import inject_fault, inject_faults, set_retention
from .fault_plan import PlannedFault
from .local_cluster import LocalCluster, run_program

ROOT = Path(__file__).parents[1]
# A host cannot inject these into itself.
EXTERNAL_KINDS = ("cut", "one_way_cut", "power_loss", "slow_disk")
SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP, "resume": signal.SIGCONT}


class Host(LocalCluster):
    """A cluster of which only one office is local. Its disk is the subdirectory of directory with its name."""

    def __init__(self, directory: Path, input_directory: Path, backup_directory: Path) -> None:
        super().__init__([], [], backup_directory)
        self.directory = directory
        self._input_directory = input_directory

    def run_command(self, *arguments: str, office: str = "head") -> None:
        run_program(ROOT / "bin/rowship", *arguments, "--directory", self.directory / office / "office")

    def control_office(self, office: str, *arguments: str) -> None:
        disk = self.directory / office
        if arguments[0] == "start":
            if (disk / "postgres").exists() and (disk / "postgres").owner() == "root":  # A restored base backup.
                run_program("chown", "-R", "postgres:", disk / "postgres")
            index = list(self.read_urls()).index(office)
            run_program(ROOT / "benchmarks/office.sh", "start", str(index), disk, self._input_directory)
            return
        pid_files = {"agent": disk / "agent.pid", "database": disk / "postgres/postmaster.pid"}
        for process in arguments[2:] or pid_files:
            signal_process_tree(pid_files[process], SIGNALS[arguments[0]])

    def read_urls(self, url_field: str = "url") -> dict[str, str]:
        return read_office_urls(self._input_directory / "urls.json")

    def get_admin_url(self, office: str) -> str:
        """Only the loopback address may take a base backup."""
        return "postgresql://postgres@127.0.0.1:5432/postgres"

    def get_postgres_bin(self, office: str) -> Path:
        return Path((self.directory / office / "postgres/postmaster.opts").read_text().split()[0]).parent


def signal_process_tree(pid_file: Path, signal_number: int) -> None:
    """Suspends the process first, so that it starts no more children. After SIGKILL, waits until all have exited."""
    process_ids: list[int] = []
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        parent_id = int(pid_file.read_text().split()[0])
        os.kill(parent_id, signal.SIGSTOP)
        process_ids = [*map(int, Path(f"/proc/{parent_id}/task/{parent_id}/children").read_text().split()), parent_id]
    for process_id in process_ids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process_id, signal_number)
    while signal_number == signal.SIGKILL and any(os.path.exists(f"/proc/{process_id}/cwd") for process_id in process_ids):
        time.sleep(0.05)


def step_clock(seconds: float) -> None:
    time.clock_settime(time.CLOCK_REALTIME, time.time() + seconds)


def inject_host_fault(host: LocalCluster, fault: PlannedFault) -> list[FaultEvent]:
    """A log expiry affects only its own office here, because the parent is behind the cut."""
    started_at = time.time()
    if fault.kind == "clock_skew":
        step_clock(float(fault.option))
        time.sleep(fault.duration_seconds)
        step_clock(-float(fault.option))
    elif fault.kind == "log_expiry":
        set_retention(host, [fault.office], "0")
        time.sleep(fault.duration_seconds)
        set_retention(host, [fault.office], "DEFAULT")
    else:
        return inject_fault(host, fault)
    return [FaultEvent(fault.office, fault.kind, started_at, time.time())]


def read_schedule(path: Path) -> list[PlannedFault]:
    rows = (line.partition("#")[0].split() for line in path.read_text(encoding="utf-8-sig").splitlines())
    return [PlannedFault(float(row[0]), float(row[1]), *row[2:]) for row in rows if row]


def select_host_faults(faults: list[PlannedFault], office: str, elapsed_seconds: float) -> list[PlannedFault]:
    """The head office's host runs the moves. Past faults are skipped, so a host can resume after a power loss."""
    return [
        fault
        for fault in faults
        if office == ("head" if fault.kind == "move" else fault.office)
        and fault.kind not in EXTERNAL_KINDS
        and fault.offset_seconds >= elapsed_seconds
    ]


def run_schedule(host: Host, office: str, schedule_file: Path, started_at: float, fault_file: Path) -> None:
    faults = select_host_faults(read_schedule(schedule_file), office, time.time() - started_at)
    inject_faults(lambda fault: inject_host_fault(host, fault), faults, started_at, fault_file)
