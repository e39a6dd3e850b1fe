"""A cluster with any tree of offices."""

import os
import shutil

import harness
from harness import Cluster, format_line, wait_until


class TreeCluster(Cluster):
    """parents maps each office to its parent, and office_options maps it to further keys of the network file."""

    def __init__(self, parents, schema, tables, seed="", token_tables=(), office_options=None, settings=None):
        harness.PARENTS.clear()
        harness.PARENTS.update(parents)
        super().__init__(schema, tables, seed, token_tables, settings=settings)
        self.office_options, self.head = office_options or {}, "head"

    def write_file(self, name, text):
        if name == "network.yaml":
            for office, options in self.office_options.items():
                text = text.replace(f"  {office}: {{", f"  {office}: {{{options}, ")
        return super().write_file(name, text)

    def delete_cluster(self):
        if log_directory := os.environ.get("LOG_DIRECTORY"):
            shutil.copytree(self.directory / "_cluster" / "logs", os.path.join(log_directory, self.root.name), dirs_exist_ok=True)
        super().delete_cluster()

    def control(self, *arguments):
        return self.run_command("cluster", *arguments)

    def run_at(self, office, *arguments, check=True):
        return self.run_command(*arguments, "--office", office, check=check)

    def try_promote(self, office, *options):
        result = self.run_at(office, "office", "promote", "--old-head-destroyed", "--ca", self.directory / "_cluster" / "ca",
                             *options, check=False)
        if result.returncode == 0:
            self.offices.remove(self.head)
            self.head = office
        return result

    def promote(self, office, *options):
        result = self.try_promote(office, *options)
        harness.assert_true(result.returncode == 0, f"office promote failed: {format_line(result.stderr.splitlines()[-1:])}")
        return result

    def wait_for_log(self, office, text, timeout_seconds=60):
        wait_until(lambda: text in self.read_agent_log(office), f"'{text}' in the log of {office}", timeout_seconds,
                   harness.ScenarioNotExercised)

    def wait_for_value(self, office, query, expected, timeout_seconds=60, error_type=harness.ScenarioNotExercised):
        wait_until(lambda: self.get_value(office, query, is_admin=True) == expected, f"{query} = {expected} at {office}",
                   timeout_seconds, error_type)

    def acquire_and_write(self, office, key, timeout="20s"):
        """Returns the error, or None."""
        return self.try_sql(office, f"CALL rowship.acquire_token('rate', '{{\"id\": {key}}}', '{timeout}')") or self.try_sql(
            office, f"UPDATE rate SET value = value + 1 WHERE id = {key}")
