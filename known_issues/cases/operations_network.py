"""A network that is set up by the production commands."""

import contextlib
import json
import os
import pwd
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import psycopg2

from harness import ROWSHIP, CheckFailed, assert_equal, assert_true, find_free_ports, format_line, wait_until

POSTGRES_BIN = Path(os.environ.get("ROWSHIP_POSTGRES_BIN", "/usr/lib/postgresql/15/bin"))
PASSWORD = "secret"
DATABASE = "freight"
SERVER_SETTINGS = {"shared_buffers": "48MB", "max_wal_size": "200MB", "min_wal_size": "64MB", "wal_level": "logical",
                   "track_commit_timestamp": "on", "listen_addresses": "127.0.0.1", "unix_socket_directories": ""}
SERVER_USER = pwd.getpwnam("postgres") if os.geteuid() == 0 else pwd.getpwuid(os.geteuid())


class Server:
    """One PostgreSQL server."""

    def __init__(self, network, name, postgres_bin=POSTGRES_BIN, port=None):
        self.network, self.postgres_bin = network, Path(postgres_bin)
        self.data_directory = network.root / "servers" / name
        self.port = port or network.take_port()
        network.servers.append(self)

    def run_program(self, program, *arguments, check=True, input_text=""):
        identity = {"user": SERVER_USER.pw_uid, "group": SERVER_USER.pw_gid} if os.geteuid() == 0 else {}
        environment = os.environ | {"PGHOST": "127.0.0.1", "PGPORT": str(self.port), "PGUSER": "postgres", "PGPASSWORD": PASSWORD}
        result = subprocess.run([self.postgres_bin / program, *map(str, arguments)], cwd=self.network.root / "servers",
                                input=input_text, capture_output=True, text=True, timeout=280, env=environment, **identity)
        if check and result.returncode != 0:
            raise CheckFailed(f"{program} exited with {result.returncode}: {format_line((result.stdout + result.stderr)[-900:], 900)}")
        return result

    def initialize(self, *options, settings=SERVER_SETTINGS):
        self.run_program("initdb", "-D", self.data_directory, "-U", "postgres", "--auth=scram-sha-256", "--pwfile",
                         self.network.root / "password", "--encoding=UTF8", "--locale=C", "--lc-ctype=C.UTF-8", "--no-sync", *options)
        self.append_settings(settings)
        return self

    def append_settings(self, settings):
        with open(self.data_directory / "postgresql.conf", "a") as configuration_file:
            configuration_file.writelines(f"{name} = '{value}'\n" for name, value in settings.items())

    def start(self):
        self.run_program("pg_ctl", "-D", self.data_directory, "-l", f"{self.data_directory}.log", "-o", f"-p {self.port}", "-w", "start")
        return self

    def stop(self, mode="fast"):
        self.run_program("pg_ctl", "-D", self.data_directory, "-m", mode, "stop", check=False)

    def get_url(self, user="postgres", database=DATABASE):
        return f"postgresql://{user}:{PASSWORD}@127.0.0.1:{self.port}/{database}"

    def open_connection(self, user="app", database=DATABASE):
        connection = psycopg2.connect(self.get_url(user, database), options="-c statement_timeout=120s", connect_timeout=10)
        connection.autocommit = True
        return contextlib.closing(connection)

    def run_sql(self, *statements, user="app", database=DATABASE):
        """Commits each statement separately, and returns the rows of the last one."""
        with self.open_connection(user, database) as connection:
            cursor = connection.cursor()
            for statement in statements:
                cursor.execute(statement)
            return cursor.fetchall() if cursor.description else None

    def try_sql(self, *statements, user="app"):
        """Returns the first error, or None if all statements committed."""
        try:
            self.run_sql(*statements, user=user)
        except psycopg2.Error as error:
            return error
        return None


class Office:
    """An office's directory, server and agent."""

    def __init__(self, network, name, server, directory_name=None, executable=None):
        self.network, self.name, self.server, self.executable = network, name, server, executable or network.executable
        self.directory = network.root / (directory_name or name)
        self.log_file = Path(f"{self.directory}.log")
        self.admin_address = f"127.0.0.1:{network.take_port()}"
        self.agent = None
        network.installations.append(self)

    def start_command(self, *arguments, **options):
        environment = os.environ | {"ROWSHIP_DIRECTORY": str(self.directory), "ROWSHIP_DATABASE": self.server.get_url()}
        return subprocess.Popen([self.executable, *map(str, arguments)], cwd=self.network.root, env=environment, text=True,
                                stdin=subprocess.DEVNULL, **({"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT} | options))

    def run_command(self, *arguments, check=True):
        process = self.start_command(*arguments)
        try:
            output = process.communicate(timeout=280)[0]
        finally:
            process.kill()
        if os.environ.get("ROWSHIP_CASE_TRACE"):
            print(f"[{time.strftime('%X')}] {self.directory.name}$ rowship {' '.join(map(str, arguments))} -> {process.returncode}\n"
                  f"    {output.strip()[-1500:]}", flush=True)
        if check and process.returncode != 0:
            raise CheckFailed(f"at {self.name}, rowship {' '.join(map(str, arguments[:2]))} exited with {process.returncode}: "
                              f"{format_line(output[-700:], 700)}")
        return subprocess.CompletedProcess(arguments, process.returncode, output)

    def start_agent(self):
        with open(self.log_file, "a") as log_file:
            self.agent = self.start_command("run", stdout=log_file)

    def stop_agent(self, signal_number=signal.SIGTERM):
        if self.agent:
            self.agent.send_signal(signal_number)
            self.agent.wait()
            self.agent = None

    def join(self, *options, check=True, invitation_file=None):
        invitation_file = invitation_file or self.network.invite_office(self.name)
        return self.run_command("join", "--invitation", invitation_file, "--admin-listen", self.admin_address, *options, check=check)

    def set_application_password(self):
        self.server.run_sql(f"ALTER ROLE app PASSWORD '{PASSWORD}'", user="postgres")

    def use_server(self, server):
        """Makes `database` in office.yaml lead to server."""
        settings_file = self.directory / "office.yaml"
        settings_file.write_text(settings_file.read_text().replace(f":{self.server.port}/", f":{server.port}/"))
        self.server = server

    def run_sql(self, *statements, user="app"):
        return self.server.run_sql(*statements, user=user)

    def try_sql(self, *statements, user="app"):
        return self.server.try_sql(*statements, user=user)

    def get_value(self, query, user="postgres"):
        return self.run_sql(query, user=user)[0][0]

    def wait_until_rows(self, query, expected_rows, timeout_seconds=60):
        def has_rows():
            with contextlib.suppress(psycopg2.Error):
                return self.run_sql(query, user="postgres") == expected_rows
        wait_until(has_rows, f"{expected_rows} from {query} at {self.name}", timeout_seconds)


class Network:
    """parents maps each office to its parent, parents first. tables maps each table to its entry in the network file."""

    def __init__(self, parents, schema, tables, executable=ROWSHIP, postgres_bin=POSTGRES_BIN, joined_names=None):
        self.parents, self.schema, self.tables, self.executable = parents, schema, tables, executable
        self.postgres_bin, self.joined_names = postgres_bin, list(parents) if joined_names is None else joined_names
        self.servers, self.installations, self.offices, self.addresses = [], [], {}, {}
        self.free_ports = find_free_ports(40)

    def __getitem__(self, name):
        return self.offices[name]

    def __enter__(self):
        self.root = Path(tempfile.mkdtemp(prefix="rowship-case-"))
        self.root.chmod(0o755)
        (self.root / "servers").mkdir()
        os.chown(self.root / "servers", SERVER_USER.pw_uid, SERVER_USER.pw_gid)
        self.write_file("password", PASSWORD)
        try:
            self.start_network()
        except BaseException:
            self.delete_network()
            raise
        return self

    def __exit__(self, error_type, *exception_info):
        if error_type and os.environ.get("ROWSHIP_CASE_TRACE"):
            for office in self.installations:
                if office.log_file.exists():
                    print(f"--- {office.log_file.name}\n" + "\n".join(line[:400] for line in office.log_file.read_text().splitlines()[-12:]))
        self.delete_network()

    def take_port(self):
        return self.free_ports.pop()

    def write_file(self, name, text):
        (self.root / name).write_text(text, encoding="utf-8")
        (self.root / name).chmod(0o644)
        return self.root / name

    def create_server(self, name, postgres_bin=None):
        return Server(self, name, postgres_bin or self.postgres_bin).initialize().start()

    def create_database(self, server, schema):
        server.run_sql(f"CREATE ROLE app LOGIN PASSWORD '{PASSWORD}'", f"CREATE DATABASE {DATABASE} OWNER app",
                       user="postgres", database="postgres")
        server.run_sql(schema)

    def start_network(self):
        entries = {}
        for office_id, (name, parent) in enumerate(self.parents.items(), 1):
            entries[name] = {"id": office_id} | ({"parent": parent} if parent else {})
            if not name.startswith("depot"):
                entries[name]["address"] = self.addresses[name] = f"127.0.0.1:{self.take_port()}"
        self.write_file("network.yaml", json.dumps({"offices": entries, "tables": self.tables}, indent=1))
        head = self.offices["head"] = Office(self, "head", self.create_server("head"))
        self.create_database(head.server, self.schema)
        head.run_command("init", "--config", "network.yaml", "--admin-listen", head.admin_address)
        head.start_agent()
        for name in self.joined_names[1:]:
            self.add_office(name)
        if self.joined_names == list(self.parents):
            head.run_command("wait")

    def invite_office(self, name, *options):
        invitation_file = self.root / f"{name}.invitation"
        self["head"].run_command("office", "invite", name, "--output", invitation_file, *options)
        return invitation_file

    def add_office(self, name, directory_name=None, postgres_bin=None):
        """Adds or rebuilds the office name on a new server, and starts its agent."""
        office = Office(self, name, self.create_server(directory_name or name, postgres_bin), directory_name)
        office.join()
        office.set_application_password()
        office.start_agent()
        self.offices[name] = office
        office.wait_until_rows("SELECT has_rows FROM rowship.local_state", [(True,)], 120)
        return office

    def apply_migration(self, sql, *options, check=True):
        return self["head"].run_command("schema", "apply", self.write_file(f"migration-{time.time_ns()}.sql", sql), *options, check=check)

    def assert_converged(self, timeout_seconds=90):
        self["head"].run_command("wait", "--timeout", f"{timeout_seconds}s")
        self["head"].run_command("verify")

    def assert_rows(self, query, expected_rows):
        for office in self.offices.values():
            assert_equal(office.run_sql(query, user="postgres"), expected_rows, f"at {office.name}, {query}")

    def assert_equal_rows(self, query):
        rows = {name: office.run_sql(query, user="postgres") for name, office in self.offices.items()}
        assert_true(all(value == rows["head"] for value in rows.values()), f"{query} differs between offices: {rows}")

    def delete_network(self):
        for office in self.installations:
            office.stop_agent(signal.SIGKILL)
        for server in self.servers:
            if (server.data_directory / "postmaster.pid").exists():
                server.stop("immediate")
        shutil.rmtree(self.root, ignore_errors=True)
