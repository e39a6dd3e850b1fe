"""Injects faults into a local cluster through the rowship command."""

import random
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .backends import SIGNALS, signal_backends
from .connection import read_office_urls
from .fault_events import FaultEvent
from .fault_plan import PlannedFault
from .schema import SCHEMA, SEED, format_network

COMMAND_TIMEOUT_SECONDS = 600


class CommandError(Exception):
    pass


class LocalCluster:
    def __init__(self, rowship_command: list[str], run_directory: Path) -> None:
        self.directory = run_directory / "cluster"
        self._rowship_command = rowship_command
        self._run_directory = run_directory

    def run_command(self, *arguments: str) -> None:
        command = [*self._rowship_command, *arguments, "--directory", str(self.directory)]
        result = subprocess.run(command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS, check=False)
        if result.returncode:
            raise CommandError(f"rowship {' '.join(arguments)} exited with {result.returncode}: {result.stderr.strip()}")

    def create(self, office_count: int) -> None:
        arguments = ["--set", "shared_buffers=128MB", "--set", "max_wal_size=256MB"]
        for name, text in (("config", format_network(office_count)), ("schema", SCHEMA), ("seed", SEED)):
            path = self._run_directory / name
            path.write_text(text)
            arguments += [f"--{name}", str(path)]
        self.run_command("cluster", "up", *arguments)

    def inject_faults(self, faults: list[PlannedFault], fault_file: Path) -> None:
        """Runs each office's faults in order, and returns when all are undone."""
        started_at = time.time()

        def inject_office_faults(office: str) -> None:
            for fault in (fault for fault in faults if fault.office == office):
                time.sleep(max(0.0, started_at + fault.offset_seconds - time.time()))
                events = self._inject_fault(fault)
                with fault_file.open("a") as output:
                    output.writelines(event.format_line() for event in events)

        fault_file.touch()
        offices = {fault.office for fault in faults}
        with ThreadPoolExecutor(len(offices) + 1) as threads:
            list(threads.map(inject_office_faults, offices))

    def _inject_fault(self, fault: PlannedFault) -> list[FaultEvent]:
        if fault.kind in ("restore", "wipe"):
            return self._replace_disk(fault)
        started_at = time.time()
        if fault.kind == "move":
            try:
                self.run_command("office", "move", fault.office, "--parent", fault.option)
            except CommandError as error:  # The head office may be down.
                print(f"skipped a move: {error}", file=sys.stderr)
                return []
        elif fault.kind in SIGNALS:
            admin_url = read_office_urls(self.directory / "cluster.json", "admin_url")[fault.office]
            if not signal_backends(admin_url, fault.kind, fault.duration_seconds, random.Random(fault.offset_seconds)):
                return []
        else:
            process = [] if fault.option == "both" else ["--process", fault.option]
            inject, undo = {
                "kill": (["kill", *process], ["start"]),
                "pause": (["pause", *process], ["resume", *process]),
                "cut": (["link", "cut"], ["link", "heal"]),
                "one_way_cut": (["link", "cut", "--direction", fault.option], ["link", "heal"]),
                "slow": (["link", "slow", "--delay-ms", "200", "--mbit-s", "0.2"], ["link", "heal"]),
            }[fault.kind]
            self.run_command("cluster", *inject, fault.office)
            time.sleep(fault.duration_seconds)
            self.run_command("cluster", *undo, fault.office)
        return [FaultEvent(fault.office, fault.kind, started_at, time.time())]

    def _replace_disk(self, fault: PlannedFault) -> list[FaultEvent]:
        """With the option "cut", the office has unshipped edits, and returns while it is still offline."""
        office, phase_seconds = fault.office, fault.duration_seconds / 3
        disk, backup = self.directory / office, self._run_directory / f"backup-{office}"
        events = []
        backup_time = 0.0
        if fault.kind == "restore":
            backup_time = time.time()
            self.run_command("cluster", "kill", office)
            subprocess.run(["cp", "-a", disk, backup], check=True)
            self.run_command("cluster", "start", office)
            events.append(FaultEvent(office, "kill", backup_time, time.time()))
        time.sleep(phase_seconds)
        cut_at = time.time()
        if fault.option == "cut":
            self.run_command("cluster", "link", "cut", office)
        time.sleep(phase_seconds)
        killed_at = time.time()
        self.run_command("cluster", "kill", office)
        shutil.rmtree(disk)
        if fault.kind == "restore":
            backup.rename(disk)
        events.append(FaultEvent(office, fault.kind, killed_at, time.time(), backup_time))
        self.run_command("cluster", "start", office)
        events.append(FaultEvent(office, "kill", killed_at, time.time()))
        if fault.option == "cut":
            time.sleep(phase_seconds)
            self.run_command("cluster", "link", "heal", office)
            events.append(FaultEvent(office, "cut", cut_at, time.time()))
        return events
