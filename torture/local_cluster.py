"""Controls a local cluster through the rowship command."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

from .agent_processes import AgentProcesses, read_process
from .connection import read_office_urls
from .prepared import PREPARED_SETTING

COMMAND_TIMEOUT_SECONDS = 600
SERVER_SETTINGS = ("shared_buffers=128MB", "max_wal_size=256MB", "min_wal_size=32MB", PREPARED_SETTING)


class CommandError(Exception):
    pass


def run_program(*command: str | Path, description: str = "") -> None:
    """Linux shares the CPU between sessions, so a command in this one would compete with all clients for a single share."""
    result = subprocess.run(command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS, check=False, start_new_session=True)
    if result.returncode:
        output = (result.stdout + result.stderr).strip()
        raise CommandError(f"{description or command[0]} exited with {result.returncode}: {output}")


class LocalCluster:
    """Each office runs old_command, if there is one, until upgrade_office is called."""

    def __init__(self, rowship_command: list[str], old_command: list[str], run_directory: Path) -> None:
        self.directory = run_directory / "cluster"
        self.run_directory = run_directory
        self.log_directory = self.directory / "_cluster/logs"
        self.agents = AgentProcesses(self.directory / "_cluster/run")
        self._rowship_command = rowship_command
        self._initial_command = old_command or rowship_command
        self._upgraded_offices: set[str] = set()

    def run_command(self, *arguments: str, office: str | None = "head") -> None:
        """Uses the release that office runs, or the current one if office is None."""
        command = self._rowship_command if office is None or office in self._upgraded_offices else self._initial_command
        run_program(*command, *arguments, "--directory", self.directory, description=f"rowship {' '.join(arguments)}")

    def control_office(self, office: str, *arguments: str) -> None:
        if arguments[0] == "kill" and "database" not in arguments:
            self.agents.unregister_agent(office)
        self.run_command("cluster", *arguments, office, office=None if arguments[0] == "link" else office)
        if arguments[0] == "start":
            self.agents.register_agent(office)

    def create_offices(self, input_files: dict[str, str], postgres_bins: dict[str, Path], base_port: int | None) -> None:
        """input_files has the text for each file option of `cluster up`."""
        arguments = [f"--set={setting}" for setting in SERVER_SETTINGS]
        for name, text in input_files.items():
            path = self.run_directory / name
            path.write_text(text)
            arguments += [f"--{name}", str(path)]
        arguments += [f"--office-postgres-bin={office}={path}" for office, path in postgres_bins.items()]
        arguments += [f"--base-port={base_port}"] if base_port else []
        self.run_command("cluster", "up", *arguments)
        if self._initial_command != self._rowship_command:
            self._replace_link_proxy()
        for office in self.read_urls():
            self.agents.register_agent(office)

    def _replace_link_proxy(self) -> None:
        """The proxy of release 0.3.0 cuts neither single pairs nor the connections to fallbacks."""
        proxy = read_process(self.directory / "_cluster/run/links.pid")
        os.kill(int(proxy.process_id), signal.SIGKILL)
        while proxy.is_running():
            time.sleep(0.05)
        self.run_command("cluster", "up", office=None)

    def add_office(self, office: str, *options: str) -> None:
        self._upgraded_offices.add(office)
        self.run_command("cluster", "add", office, *options, office=office)
        self.agents.register_agent(office)

    def upgrade_office(self, office: str) -> None:
        self.control_office(office, "kill", "--process", "agent")
        self._upgraded_offices.add(office)
        self.control_office(office, "start")
        self.run_command("upgrade", "--office", office, office=office)

    def read_urls(self, url_field: str = "url") -> dict[str, str]:
        return read_office_urls(self.directory / "cluster.json", url_field)

    def read_head(self) -> str:
        return json.loads((self.directory / "cluster.json").read_text())["head"]

    def get_admin_url(self, office: str) -> str:
        return self.read_urls("admin_url")[office]

    def get_postgres_bin(self, office: str) -> Path:
        members = json.loads((self.directory / "_cluster/state.json").read_text())["members"]
        return next(Path(member["postgres_bin"]) for member in members if member["name"] == office)
