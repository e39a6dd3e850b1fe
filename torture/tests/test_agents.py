import subprocess
import tempfile
import unittest
from pathlib import Path
from unittest import mock

from ..agent_logs import read_agent_logs
from ..checker import build_report
from ..checks.history import History
from ..local_cluster import LocalCluster
from .record_case import create_record


class AgentsTest(unittest.TestCase):
    def setUp(self) -> None:
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.directory = Path(directory.name)
        self.cluster = LocalCluster(["true"], [], self.directory)

    def start_agent(self) -> subprocess.Popen:
        """Starts a process in place of the head office's agent, as `cluster start` does."""
        process = subprocess.Popen(["sleep", "600"])
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        pid_file = self.cluster.directory / "_cluster/run/head-agent.pid"
        pid_file.parent.mkdir(parents=True, exist_ok=True)
        start_ticks = Path(f"/proc/{process.pid}/stat").read_text().split()[21]
        pid_file.write_text(f"{process.pid} {start_ticks} boot")
        self.cluster.control_office("head", "start")
        return process

    def test_reports_only_exits_without_kill(self) -> None:
        for arguments, exit_count in (
            (["kill"], 0), (["kill", "--process", "agent"], 0), (["kill", "--process", "database"], 1), (["pause"], 1),
        ):
            with self.subTest(arguments):
                self.cluster = LocalCluster(["true"], [], self.directory)
                process = self.start_agent()
                self.cluster.control_office("head", *arguments)
                process.kill()
                process.wait()
                self.start_agent()
                self.assertEqual(len(self.cluster.agents.list_exits()), exit_count)

    def test_reports_exit_before_kill_and_after_last_fault(self) -> None:
        for arguments in (["kill"], ["resume"]):
            process = self.start_agent()
            process.kill()
            process.wait()
            self.cluster.control_office("head", *arguments)
        self.assertEqual(len(self.cluster.agents.list_exits()), 2)

    def test_reads_only_failures_of_agent(self) -> None:
        failures = [
            "rowship: replication is halted",
            "Terminating due to java.lang.OutOfMemoryError: Java heap space",
            'Exception in thread "apply" java.lang.IllegalStateException',
            "1970-01-01T00:00:01.000Z [links] ERROR LinkManager - Link check failed",
            "Caused by: java.lang.NullPointerException",
        ]
        warning = "1970-01-01T00:00:01.000Z [apply] WARN Applier - will be retried: ERROR: canceling statement"
        (self.directory / "agent.log").write_text("\n".join([warning, *failures]))
        self.assertEqual(read_agent_logs(self.directory).failures, [f"agent.log: {line}" for line in failures])

    def test_counts_no_exchange_of_setup(self) -> None:
        (self.directory / "agent.log").write_text(
            "1970-01-01T00:00:01.000Z merged a snapshot from office 1 in 2000 ms, by a table exchange\n"
            "1970-01-01T01:00:09.000+01:00 merged a snapshot from office 1 in 2000 ms, by a table exchange\n"
            "1970-01-01T00:00:19.000Z merged a snapshot from office 1 in 2000 ms, in place\n"
        )
        record = create_record()
        record.agent_logs = read_agent_logs(self.directory)
        self.assertEqual(record.agent_logs.exchange_start_times, [-1, 7])
        with mock.patch("torture.checker.build_parents", return_value={}):
            self.assertEqual(build_report(History(record), [])["exchanges_after_setup"], 1)
