"""Creates and restores each kind of backup of a local cluster's office."""

import shutil
import time
from pathlib import Path

import psycopg2

from .connection import RECONNECT_DELAY_SECONDS, connect_cursor
from .local_cluster import LocalCluster, run_program

DROP_TIMEOUT_SECONDS = 60


class FileCopy:
    """Copies the whole directory of the killed office."""

    def __init__(self, cluster: LocalCluster, office: str) -> None:
        self._cluster = cluster
        self._office = office
        self._disk = cluster.directory / office
        self._backup = cluster.run_directory / f"backup-{office}"

    def create_backup(self) -> None:
        self._cluster.control_office(self._office, "kill")
        run_program("cp", "-a", self._disk, self._backup)
        self.start_office()

    def destroy_data(self) -> None:
        self._cluster.control_office(self._office, "kill")
        shutil.rmtree(self._disk)

    def restore_backup(self) -> None:
        run_program("mv", self._backup, self._disk)

    def start_office(self) -> None:
        self._cluster.control_office(self._office, "start")

    def _run_client(self, name: str, *arguments: str | Path) -> None:
        program = self._cluster.get_postgres_bin(self._office) / name
        run_program(program, "--dbname", self._cluster.get_admin_url(self._office), *arguments)


class NoBackup(FileCopy):
    """The start rebuilds the office from its neighbors."""

    def create_backup(self) -> None:
        pass

    def restore_backup(self) -> None:
        pass


class BaseBackup(FileCopy):
    """Replaces the database under a running agent, which must not take the old data for a mere restart."""

    def create_backup(self) -> None:
        self._run_client("pg_basebackup", "--checkpoint=fast", "--no-sync", "--pgdata", self._backup)

    def destroy_data(self) -> None:
        self._cluster.control_office(self._office, "kill", "--process", "database")
        shutil.rmtree(self._disk / "postgres")

    def restore_backup(self) -> None:
        run_program("mv", self._backup, self._disk / "postgres")


class NewTimeline(BaseBackup):
    """Ends an archive recovery, as a promoted standby does."""

    def restore_backup(self) -> None:
        (self._backup / "recovery.signal").touch()
        with (self._backup / "postgresql.auto.conf").open("a") as settings:
            settings.write("restore_command = 'false'\nhot_standby = off\n")
        super().restore_backup()


class Dump(FileCopy):
    """Replaces the database inside the running server. Applications cannot connect until it is complete."""

    def create_backup(self) -> None:
        self._run_client("pg_dump", "--format=custom", "--compress=0", "--file", self._backup)

    def destroy_data(self) -> None:
        self._cluster.control_office(self._office, "kill", "--process", "agent")
        deadline = time.monotonic() + DROP_TIMEOUT_SECONDS
        while True:
            try:
                return self._alter_server("DROP DATABASE {dbname} WITH (FORCE)")
            except psycopg2.errors.ObjectInUse:  # The agent's replication slot is still active.
                if time.monotonic() > deadline:
                    raise
                time.sleep(RECONNECT_DELAY_SECONDS)

    def restore_backup(self) -> None:
        self._alter_server("CREATE DATABASE {dbname} OWNER {user} CONNECTION LIMIT 0")
        self._run_client("pg_restore", "--exit-on-error", self._backup)
        self._alter_server("ALTER DATABASE {dbname} CONNECTION LIMIT -1")
        self._backup.unlink()

    def _alter_server(self, template: str) -> None:
        names = psycopg2.extensions.parse_dsn(self._cluster.read_urls()[self._office])
        with connect_cursor(self._cluster.get_admin_url(self._office).rpartition("/")[0] + "/template1") as cursor:
            cursor.execute(template.format(**names))


BACKUP_CLASSES = {"none": NoBackup, "file_copy": FileCopy, "base_backup": BaseBackup, "new_timeline": NewTimeline, "dump": Dump}
