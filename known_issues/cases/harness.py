"""Runs a case on a temporary cluster of five offices: head, two hubs and one depot under each.

Environment variables:
  ROWSHIP             The executable. Default: bin/rowship in the current directory.
  ROWSHIP_PORT_RANGE  The TCP ports to use. Default: 10000-19999.
"""

import contextlib
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.parse
from pathlib import Path
import psycopg2

ROWSHIP = os.path.abspath(shutil.which(os.environ.get("ROWSHIP", "")) or os.environ.get("ROWSHIP", "bin/rowship"))
PARENTS = {"head": None, "hub-1": "head", "hub-2": "head", "depot-1": "hub-1", "depot-2": "hub-2"}
DEPOT_A, DEPOT_B = "depot-1", "depot-2"
SERVER_SETTINGS = {"shared_buffers": "64MB", "max_wal_size": "128MB"}
# Rowship closes a silent link after 15 s. A shorter cut only delays the TCP connection.
LINK_TIMEOUT_SECONDS = 17
ITEM_SCHEMA = "CREATE TABLE item (id bigint PRIMARY KEY DEFAULT rowship.next_key(), value text);"
CASES = {}


class CheckFailed(Exception):
    """The product violated an expectation."""


class ScenarioNotExercised(Exception):
    """A precondition of the scenario was not reached, so the run proves nothing."""


def register_case(function):
    """Registers check_NAME as the case NAME. Its docstring's first line states the expected behavior."""
    CASES[function.__name__.removeprefix("check_")] = function
    return function


def assert_true(condition, message):
    if not condition:
        raise CheckFailed(message)


def assert_equal(actual, expected, subject):
    assert_true(actual == expected, f"{subject}: expected {expected!r}, got {actual!r}")


def assert_exercised(condition, message):
    if not condition:
        raise ScenarioNotExercised(message)


def wait_until(predicate, subject, timeout_seconds=60, error_type=CheckFailed, interval_seconds=0.05):
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise error_type(f"timeout after {timeout_seconds} s waiting for {subject}")
        time.sleep(interval_seconds)
    return result


def format_line(text, length_limit=600):
    return " ".join(str(text).split())[:length_limit]


def build_random_text_sql(byte_count, seed_expression):
    """Returns an SQL expression for byte_count hexadecimal digits that depend on seed_expression."""
    return (f"(SELECT string_agg(md5(({seed_expression})::text || ':' || chunk), '') "
            f"FROM generate_series(1, {byte_count // 32}) chunk)")


def find_free_ports(port_count):
    first_port, last_port = map(int, os.environ.get("ROWSHIP_PORT_RANGE", "10000-19999").split("-"))
    free_ports = []
    for port in random.sample(range(first_port, last_port + 1), last_port - first_port + 1):
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind(("127.0.0.1", port))
            free_ports.append(port)
        if len(free_ports) == port_count:
            return free_ports
    raise ScenarioNotExercised(f"ROWSHIP_PORT_RANGE has fewer than {port_count} free ports")


class Cluster:
    """A local cluster, plus the servers and agents that a case starts outside it."""

    def __init__(self, schema, tables, seed="", token_tables=(), without_office=None, settings=None, executable=ROWSHIP, up_options=()):
        self.executable, self.up_options = executable, up_options
        self.schema, self.seed, self.tables, self.token_tables = schema, seed, list(tables), token_tables
        self.offices = [office for office in PARENTS if office != without_office]
        self.settings = SERVER_SETTINGS | (settings or {})
        self.urls, self.added_directories, self.added_agents, self.added_servers = {}, {}, {}, []

    def __enter__(self):
        self.root = Path(tempfile.mkdtemp(prefix="rowship-case-"))
        self.root.chmod(0o755)
        self.directory = self.root / "cluster"
        try:
            self.start_cluster()
        except BaseException:
            self.delete_cluster()
            raise
        return self

    def __exit__(self, *exception_info):
        self.delete_cluster()

    def start_cluster(self):
        lines = ["offices:"]
        for office_id, office in enumerate(self.offices, 1):
            parent = f", parent: {PARENTS[office]}" if PARENTS[office] else ""
            lines.append(f"  {office}: {{id: {office_id}{parent}}}")
        lines.append("tables:")
        for table in self.tables:
            lines.append(f"  {json.dumps(table, ensure_ascii=False)}: {json.dumps({'token': table in self.token_tables})}")
        self.run_command(
            "cluster", "up", "--config", self.write_file("network.yaml", "\n".join(lines) + "\n"),
            "--schema", self.write_file("schema.sql", self.schema), "--seed", self.write_file("seed.sql", self.seed),
            *[f"--set={name}={value}" for name, value in self.settings.items()], *self.up_options)
        self.urls = json.loads((self.directory / "cluster.json").read_text())["offices"]
        self.postgres_bin = Path(self.get_value("head", "SELECT setting FROM pg_config WHERE name = 'BINDIR'", is_admin=True))
        self.server_owner = self.get_data_directory("head").stat()

    def delete_cluster(self):
        for office in list(self.added_agents):
            self.kill_added_agent(office)
        for postgres_bin, data_directory in self.added_servers:
            self.run_server_program(postgres_bin / "pg_ctl", "-D", data_directory, "-m", "immediate", "stop", check=False)
        self.run_command("cluster", "down", check=False)
        shutil.rmtree(self.root, ignore_errors=True)

    def write_file(self, name, text):
        (self.root / name).write_text(text, encoding="utf-8")
        return self.root / name

    def run_command(self, *arguments, directory=None, check=True, environment=None):
        environment = os.environ | {"ROWSHIP_DIRECTORY": str(directory or self.directory)} | (environment or {})
        result = subprocess.run([self.executable, *map(str, arguments)], stdin=subprocess.DEVNULL, capture_output=True, text=True,
                                timeout=300, env=environment)
        if check and result.returncode != 0:
            raise CheckFailed(f"rowship {' '.join(arguments[:2])} exited with {result.returncode}: "
                              f"{format_line(result.stderr + result.stdout)}")
        return result

    def apply_migration(self, sql, check=True):
        return self.run_command("schema", "apply", self.write_file(f"migration-{time.time_ns()}.sql", sql), check=check)

    def cut_link(self, office, direction=None):
        self.run_command("cluster", "link", "cut", office, *(["--direction", direction] if direction else []))

    def heal_link(self, office):
        self.run_command("cluster", "link", "heal", office)

    def slow_link(self, office, mbit_s, delay_ms=0):
        self.run_command("cluster", "link", "slow", office, "--mbit-s", str(mbit_s), "--delay-ms", str(delay_ms))

    def get_sent_byte_count(self, office):
        status = json.loads(self.run_command("cluster", "status", "--json").stdout)
        return status["offices"][office]["traffic"]["up_byte_count"]

    def get_office_status(self, office, observer="head"):
        status = json.loads(self.run_command("status", "--json", "--office", observer, check=False).stdout)
        return next(entry for entry in status["offices"] if entry["name"] == office)

    def is_link_connected(self, office):
        return self.get_office_status(office, observer=office)["link"]["state"] == "connected"

    def read_agent_log(self, office):
        return (self.directory / "_cluster" / "logs" / f"{office}-agent.log").read_text()

    def get_agent_peak_mib(self, office):
        process_id = re.search(r"\d+", (self.directory / "_cluster" / "run" / f"{office}-agent.pid").read_text())[0]
        return int(re.search(r"VmHWM:\s+(\d+)", Path("/proc", process_id, "status").read_text())[1]) // 1024

    def open_connection(self, office, is_admin=False):
        connection = psycopg2.connect(
            self.urls[office]["admin_url" if is_admin else "url"], options="-c statement_timeout=120s", client_encoding="UTF8")
        connection.autocommit = True
        return contextlib.closing(connection)

    def run_sql(self, office, *statements, is_admin=False):
        """Commits each statement separately, and returns the rows of the last one."""
        with self.open_connection(office, is_admin) as connection:
            cursor = connection.cursor()
            for statement in statements:
                cursor.execute(statement)
            return cursor.fetchall() if cursor.description else None

    def get_value(self, office, query, is_admin=False):
        return self.run_sql(office, query, is_admin=is_admin)[0][0]

    def try_sql(self, office, statement, is_admin=False):
        """Returns the statement's error, or None if it committed."""
        try:
            self.run_sql(office, statement, is_admin=is_admin)
        except psycopg2.Error as error:
            return error
        return None

    def get_table_digest(self, office, table):
        """Returns the row count and a hash sum of the application's columns."""
        columns = self.get_value(office, (
            "SELECT string_agg(quote_ident(attname), ',' ORDER BY attname) FROM pg_attribute WHERE attnum > 0 "
            f"AND attrelid = $name${table}$name$::regclass AND NOT attisdropped AND left(attname, 1) <> '_'"), is_admin=True)
        return self.run_sql(office, f"SELECT count(*), sum(hashtextextended(ROW({columns})::text, 0)) FROM {table}",
                            is_admin=True)[0]

    def assert_converged(self, timeout_seconds=90):
        if self.run_command("wait", "--timeout", f"{timeout_seconds}s", check=False).returncode != 0:
            status = json.loads(self.run_command("status", "--json", check=False).stdout)
            assert_true("problems" in status, f"no convergence within {timeout_seconds} s; status: {status}")
            problems = status["problems"]
            raise CheckFailed(f"no convergence within {timeout_seconds} s; status problems at {[problem['office'] for problem in problems]}: "
                              f"{format_line(problems[0]['message']) if problems else 'none'}")
        for table in self.tables:
            digests = {office: self.get_table_digest(office, table) for office in self.offices}
            assert_true(len(set(digests.values())) == 1, f"copies of {table} differ; (row count, hash): {digests}")

    def assert_rows(self, query, expected_rows):
        for office in self.offices:
            assert_equal(self.run_sql(office, query, is_admin=True), expected_rows, f"at {office}, {query}")

    def assert_no_conflicts(self):
        self.assert_rows("SELECT count(*) FROM rowship.conflict", [(0,)])

    def get_data_directory(self, office):
        return self.directory / office / "postgres"

    def run_server_program(self, *arguments, check=True):
        """Runs a PostgreSQL program as the owner of the cluster's data directories."""
        identity = {"user": self.server_owner.st_uid, "group": self.server_owner.st_gid} if os.geteuid() == 0 else {}
        result = subprocess.run(list(map(str, arguments)), cwd=self.create_server_directory("scratch"),
                                stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=300, **identity)
        if check and result.returncode != 0:
            raise CheckFailed(f"{Path(arguments[0]).name} exited with {result.returncode}: "
                              f"{format_line((result.stdout + result.stderr)[-900:], 900)}")
        return result

    def create_server_directory(self, name):
        directory = self.root / name
        directory.mkdir(mode=0o700, exist_ok=True)
        os.chown(directory, self.server_owner.st_uid, self.server_owner.st_gid)
        return directory

    def initialize_server(self, name, port, postgres_bin, *initdb_options):
        """Creates a data directory whose superuser has the cluster's password."""
        data_directory = self.create_server_directory(name)
        password_file = self.create_server_directory("scratch") / "password"
        password_file.write_text(urllib.parse.urlsplit(self.urls["head"]["admin_url"]).password)
        password_file.chmod(0o644)
        self.run_server_program(
            postgres_bin / "initdb", "-D", data_directory, "-U", "postgres", "--auth=scram-sha-256", "--pwfile", password_file,
            "--encoding=UTF8", "--locale=C", "--lc-ctype=C.UTF-8", "--no-sync", *initdb_options)
        settings = self.settings | {"port": port, "listen_addresses": "127.0.0.1", "unix_socket_directories": "",
                                    "wal_level": "logical", "track_commit_timestamp": "on", "max_prepared_transactions": 20}
        with open(data_directory / "postgresql.conf", "a") as configuration_file:
            configuration_file.writelines(f"{name} = '{value}'\n" for name, value in settings.items())
        return data_directory

    def start_server(self, data_directory, postgres_bin):
        self.added_servers.append((postgres_bin, data_directory))
        self.run_server_program(postgres_bin / "pg_ctl", "-D", data_directory, "-l", data_directory / "server.log", "-w", "start")

    def run_client_program(self, program, url, *arguments, input_text=None):
        """Runs psql, pg_dump or pg_dumpall, and returns its standard output."""
        parts = urllib.parse.urlsplit(url)
        environment = {"PGHOST": parts.hostname, "PGPORT": str(parts.port), "PGUSER": parts.username,
                       "PGPASSWORD": parts.password, "PGDATABASE": parts.path[1:]}
        result = subprocess.run([self.postgres_bin / program, *arguments], input=input_text, capture_output=True, text=True,
                                env=os.environ | environment, timeout=300)
        assert_true(result.returncode == 0, f"{program} exited with {result.returncode}: {format_line(result.stderr)}")
        return result.stdout

    def join_office(self, office, admin_sql=None, join_options=()):
        """Adds office by invitation, on a new server. Its agent is not started."""
        database_port, admin_port = find_free_ports(2)
        self.start_server(self.initialize_server(f"{office}-postgres", database_port, self.postgres_bin), self.postgres_bin)
        urls = {key: re.sub(r":\d+/", f":{database_port}/", url) for key, url in self.urls["head"].items()}
        parts = urllib.parse.urlsplit(urls["url"])
        self.run_client_program(
            "psql", urls["admin_url"], "-X", "-d", "postgres", "-v", "ON_ERROR_STOP=1",
            input_text=f"CREATE ROLE {parts.username} LOGIN PASSWORD '{parts.password}';"
                       f"CREATE DATABASE {parts.path[1:]} OWNER {parts.username};")
        self.urls[office] = urls
        directory = self.added_directories[office] = self.root / office
        office_id, environment = str(len(self.offices) + 1), {"ROWSHIP_DATABASE": urls["admin_url"]}
        self.run_command("prepare", "--office-id", office_id, directory=directory, environment=environment)
        self.run_sql(office, self.schema)
        if admin_sql:
            self.run_sql(office, admin_sql, is_admin=True)
        invitation_file = self.root / f"{office}.invitation"
        self.run_command("office", "invite", office, "--id", office_id, "--parent", PARENTS[office], "--output", invitation_file)
        self.run_command("join", "--invitation", invitation_file, "--admin-listen", f"127.0.0.1:{admin_port}", *join_options,
                         directory=directory, environment=environment)
        self.offices.append(office)

    def start_added_agent(self, office):
        with open(self.root / f"{office}-agent.log", "a") as log_file:
            self.added_agents[office] = subprocess.Popen(
                [self.executable, "run", "--directory", self.added_directories[office]], stdin=subprocess.DEVNULL,
                stdout=log_file, stderr=log_file)

    def kill_added_agent(self, office):
        process = self.added_agents.pop(office)
        process.kill()
        process.wait()


@contextlib.contextmanager
def run_writers(cluster, offices, write_transaction, interval_seconds):
    """Calls write_transaction(cursor, writer_index) every interval_seconds, on one thread for each office."""
    stop_event, errors = threading.Event(), []

    def run_writer(writer_index, office):
        try:
            with cluster.open_connection(office) as connection:
                next_time = time.monotonic()
                while not stop_event.wait(max(0, next_time - time.monotonic())):
                    write_transaction(connection.cursor(), writer_index)
                    next_time += interval_seconds
        except Exception as error:
            errors.append(f"{office}: {format_line(error)}")

    threads = [threading.Thread(target=run_writer, args=entry) for entry in enumerate(offices)]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        stop_event.set()
        for thread in threads:
            thread.join()
    assert_equal(errors, [], "errors of the application's writers")


def run_case(name):
    """Runs one case, prints its result line and returns whether it holds."""
    print(f"{name}: {CASES[name].__doc__.splitlines()[0]}", flush=True)
    start_time = time.monotonic()
    try:
        verdict, detail = "PASS", CASES[name]()
    except ScenarioNotExercised as error:
        verdict, detail = "NOT_EXERCISED", error
    except CheckFailed as error:
        verdict, detail = "FAIL", error
    except Exception as error:
        traceback.print_exc(file=sys.stdout)
        verdict, detail = "ERROR", f"{type(error).__name__}: {error}"
    print(f"{verdict} {name} ({time.monotonic() - start_time:.0f} s): {format_line(detail, 1500)}", flush=True)
    return verdict == "PASS"


def run_cases(arguments):
    if arguments == ["--list"]:
        print("\n".join(CASES))
        return 0
    if arguments == ["--all"]:
        arguments = list(CASES)
    unknown_names = [name for name in arguments if name not in CASES]
    if not arguments or unknown_names:
        print(f"usage: {Path(sys.argv[0]).name} CASE... | --all | --list; unknown cases: {unknown_names}", file=sys.stderr)
        return 2
    # SystemExit unwinds the Cluster context, which stops its processes.
    signal.signal(signal.SIGTERM, lambda signal_number, frame: sys.exit(128 + signal_number))
    failed_names = [name for name in arguments if not run_case(name)]
    if len(arguments) > 1:
        print(f"FAIL {' '.join(failed_names)}" if failed_names else f"PASS {len(arguments)} cases")
    return 1 if failed_names else 0
