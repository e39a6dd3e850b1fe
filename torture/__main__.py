"""The command line. Exit code 1 means a violated promise, and 2 that the run could not be done."""

import argparse
import contextlib
import functools
import json
import logging
import os
import shlex
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import psycopg2

from . import schema
from .checker import build_report, find_violations
from .checks.history import History, Violation
from .checks.token_latency import check_token_latency
from .collect import collect_results
from .connection import read_office_urls
from .expiry import ExpiringTable
from .failover import add_failovers
from .fault_events import read_fault_events
from .fault_injector import inject_fault, inject_faults
from .fault_plan import DEFAULT_KINDS, MOVE_KINDS, PlannedFault, keep_one_copy, plan_faults
from .host import Host, run_schedule
from .local_cluster import CommandError, LocalCluster
from .one_way import OneWayTable
from .online_indexes import OnlineIndexes
from .prepared import PREPARED_SETTING, end_abandoned_transactions
from .promotion import OLD_HEAD, add_promotion, check_late_edits
from .record import read_record
from .retirement import add_retirement
from .subsets import enable_subsets
from .upgrade import finish_upgrade, plan_upgrade
from .workload import WorkloadOptions, plan_clients, run_workload


def get_workload_options(arguments: argparse.Namespace) -> WorkloadOptions:
    return WorkloadOptions(
        arguments.seed, arguments.seconds, arguments.edit_rate, arguments.token_rate, arguments.cell_rate, arguments.merge_rate,
        arguments.cold_rows, arguments.processes, arguments.backlog_office, arguments.backlog_rows, arguments.prepared_share,
        arguments.shared_label_rate, arguments.shipment_rate if arguments.partial_depots else 0, arguments.partial_depots,
    )


def check_record(record_directory: Path, fault_file: Path, log_directory: Path, checks_latency: bool, *known_violations: Violation) -> int:
    history = History(read_record(record_directory, fault_file, log_directory))
    violations = [*known_violations, *find_violations(history, schema.get_seeded_item_keys(), schema.COUNTER_ROW_COUNT)]
    violations += check_token_latency(history) if checks_latency else []
    print(json.dumps(build_report(history, violations), indent=2))
    return 1 if violations else 0


def get_initial_parents(arguments: argparse.Namespace) -> dict[str, str | None]:
    """Releases 0.3.0 and 0.4.0 have no subscriptions, so the partial depots join after an upgrade."""
    late_offices = schema.build_subscriptions(arguments.partial_depots if arguments.upgrade_from else 0)
    return {office: parent for office, parent in schema.build_parents(arguments.offices).items() if office not in late_offices}


def get_retired_offices(arguments: argparse.Namespace) -> list[str]:
    return [office for office in (arguments.promote and OLD_HEAD, arguments.retire) if office]


def list_optional_features(arguments: argparse.Namespace) -> list[type[ExpiringTable | OneWayTable | OnlineIndexes]]:
    features = [(OneWayTable, arguments.one_way_table), (ExpiringTable, arguments.expiring_table), (OnlineIndexes, arguments.online_indexes)]
    return [feature for feature, is_enabled in features if is_enabled]


def create_cluster(arguments: argparse.Namespace, directory: Path) -> LocalCluster:
    cluster = LocalCluster(shlex.split(arguments.rowship), shlex.split(arguments.upgrade_from), directory)
    input_files = {
        "config": schema.format_network(arguments.offices, None, arguments.partial_depots, bool(arguments.upgrade_from)),
        "schema": schema.format_schema(arguments.audit_interval) + "".join(feature.SCHEMA for feature in list_optional_features(arguments)),
        "seed": schema.format_seed(arguments.cold_rows),
    }
    other_offices = list(get_initial_parents(arguments))[2::2] if arguments.other_postgres_bin else []
    cluster.create_offices(input_files, dict.fromkeys(other_offices, arguments.other_postgres_bin), arguments.base_port)
    return cluster


def verify_copies(cluster: LocalCluster) -> list[Violation]:
    """The command also compares what clients cannot read: stamps, tombstones and the schema."""
    try:
        cluster.run_command("verify")
    except CommandError as error:
        return [Violation("convergence", str(error))]
    return []


def plan_stages(arguments: argparse.Namespace) -> tuple[list[PlannedFault], list[PlannedFault]]:
    """Returns the faults during the rolling upgrade, and those after it."""
    parents = schema.build_parents(arguments.offices)
    partial_offices = schema.build_subscriptions(arguments.partial_depots)
    kinds = [kind for kind in arguments.faults.split(",") if kind]
    upgrade_faults = []
    if arguments.upgrade_from:
        upgrade_faults = plan_upgrade(get_initial_parents(arguments), kinds, arguments.seed, arguments.upgrade_seconds, arguments.fault_gap)
        parents |= {fault.office: fault.option for fault in upgrade_faults if fault.kind in MOVE_KINDS}
    faults = plan_faults(parents, kinds, arguments.seed, arguments.seconds, arguments.fault_gap, partial_offices)
    if arguments.failovers:
        faults = add_failovers(faults, parents, arguments.seed, arguments.seconds, partial_offices)
    if arguments.promote:
        if parents.get(arguments.promote) != OLD_HEAD:
            raise ValueError(f"--promote is {arguments.promote!r}, expected a hub's name")
        kind = "promotion_after_migration" if arguments.unshipped_migration else "promotion"
        faults = add_promotion(faults, arguments.promote, arguments.seconds, kind)
    if arguments.retire:
        if not parents.get(arguments.retire) or arguments.retire == arguments.promote:
            raise ValueError(f"--retire is {arguments.retire!r}, expected the name of a depot, or of a hub that is not promoted")
        faults = add_retirement(faults, arguments.retire, arguments.promote or OLD_HEAD, arguments.seconds)
    if retired_offices := get_retired_offices(arguments):
        faults = keep_one_copy(faults, [office for office in parents if office not in retired_offices and office not in partial_offices])
    return upgrade_faults, faults


def run_local(arguments: argparse.Namespace) -> int:
    directory = arguments.directory.resolve()
    upgrade_faults, faults = plan_stages(arguments)
    directory.mkdir(parents=True)
    (directory / "plan.txt").write_text("".join(f"{fault}\n" for fault in upgrade_faults + faults))
    cluster = create_cluster(arguments, directory)
    options = get_workload_options(arguments)
    parents = schema.build_parents(arguments.offices)
    inject = functools.partial(inject_fault, cluster)
    started_at = time.time()
    running_indexes: set[int] = set()
    features = [feature(cluster, arguments.seed) for feature in list_optional_features(arguments)]

    def run_new_clients(run_faults: Callable[[], None], has_shipments: bool) -> None:
        """Starts the clients that can run now and do not run yet. Each has the same index in each plan."""
        urls = cluster.read_urls()
        clients = [
            client
            for client in plan_clients({office: urls.get(office, "") for office in parents}, options)
            if client.url and client.index not in running_indexes and (has_shipments or client.kind != "shipment")
        ]
        running_indexes.update(client.index for client in clients)
        with end_abandoned_transactions({client.office: client.url for client in clients if client.kind == "reader"}):
            run_workload(clients, options, directory / "record", started_at, run_faults)

    def run_main_stage() -> None:
        with contextlib.ExitStack() as running_features:
            for feature in features:
                running_features.enter_context(feature)
            stage_started_at = time.time()
            inject_faults(inject, faults, stage_started_at, directory / "faults.txt")
            time.sleep(max(0.0, stage_started_at + arguments.seconds - time.time()))

    def run_both_stages() -> None:
        inject_faults(inject, upgrade_faults, time.time(), directory / "faults.txt")
        finish_upgrade(cluster)
        if arguments.partial_depots:
            enable_subsets(cluster, parents, schema.build_subscriptions(arguments.partial_depots))
            run_new_clients(run_main_stage, has_shipments=True)
        else:
            run_main_stage()

    try:
        (directory / "record").mkdir()
        run_new_clients(run_both_stages if upgrade_faults else run_main_stage, has_shipments=not upgrade_faults)
        retired_offices = get_retired_offices(arguments)
        active_urls = {office: url for office, url in cluster.read_urls("admin_url").items() if office not in retired_offices}
        with end_abandoned_transactions(cluster.read_urls()):
            collect_results(active_urls, directory / "record", arguments.cold_rows, arguments.partial_depots)
        violations = []
        for office in retired_offices:
            violations += check_late_edits(cluster, office, arguments.promote or OLD_HEAD, active_urls)
        for feature in features:
            violations += feature.find_violations(active_urls, read_fault_events(directory / "faults.txt"))
        violations += verify_copies(cluster) + [Violation("no_agent_failure", text) for text in cluster.agents.list_exits()]
    finally:
        if not arguments.keep:
            cluster.run_command("cluster", "down")
    return check_record(directory / "record", directory / "faults.txt", cluster.log_directory, arguments.check_token_latency, *violations)


def run_remote(arguments: argparse.Namespace) -> int:
    urls = read_office_urls(arguments.urls)
    options = get_workload_options(arguments)
    clients = plan_clients(urls, options)
    arguments.record.mkdir(parents=True)
    with end_abandoned_transactions(urls):
        run_workload(clients, options, arguments.record, time.time())
        collect_results(urls, arguments.record, arguments.cold_rows, arguments.partial_depots)
    return 0


def inject_on_host(arguments: argparse.Namespace) -> int:
    disk = arguments.directory.resolve()
    with tempfile.TemporaryDirectory() as backup_directory:
        host = Host(disk.parent, arguments.input.resolve(), Path(backup_directory))
        if disk.name not in host.read_urls():
            raise ValueError(f"the directory's name is {disk.name!r}, expected an office's name")
        run_schedule(host, disk.name, arguments.schedule, arguments.start_time, arguments.faults)
    return 0


def print_file(arguments: argparse.Namespace) -> int:
    if arguments.file in ("network", "urls") and not arguments.hosts:
        raise ValueError(f"print {arguments.file} needs --hosts, such as 'office-{{}}.example.com'")
    if arguments.file == "network":
        print(schema.format_network(arguments.offices, arguments.hosts, arguments.partial_depots), end="")
    elif arguments.file == "urls":
        offices = {
            office: {"url": f"postgresql://postgres@{arguments.hosts.format(index)}:5432/postgres"}
            for index, office in enumerate(schema.build_parents(arguments.offices))
        }
        print(json.dumps({"offices": offices}, indent=2))
    elif arguments.file == "schema":
        print(f"ALTER SYSTEM SET {PREPARED_SETTING};")
        print(schema.format_schema(arguments.audit_interval, arguments.office_index), end="")
    else:
        print(schema.format_seed(arguments.cold_rows), end="")
    return 0


def add_workload_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--seed", type=int, default=1, help="seed of the random choices")
    parser.add_argument("--seconds", type=float, default=120, help="duration of the workload, which a late fault of a local run extends")
    parser.add_argument("--edit-rate", type=float, default=3000, help="row edits a second in mixed transactions")
    parser.add_argument("--token-rate", type=float, default=300, help="token requests a second")
    parser.add_argument("--cell-rate", type=float, default=3000, help="rows a second that bulk statements address")
    parser.add_argument("--merge-rate", type=float, default=50, help="edits a second whose conflicts need no operator")
    parser.add_argument("--shared-label-rate", type=float, default=0, help="edits a second that pass unique values between offices' rows")
    parser.add_argument("--shipment-rate", type=float, default=100, help="transactions a second on the scoped table, with --partial-depots")
    parser.add_argument("--prepared-share", type=float, default=0.02, help="share of the transactions that commit in two phases")
    parser.add_argument("--processes", type=int, default=min(8, os.cpu_count() or 1), help="client processes")
    parser.add_argument("--backlog-office", help="an office that inserts --backlog-rows more rows during the run")
    parser.add_argument("--backlog-rows", type=int, default=2_000_000, help="see --backlog-office")


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python3 -m torture", description=__doc__)
    commands = parser.add_subparsers(required=True)

    def add_command(name: str, description: str, example: str) -> argparse.ArgumentParser:
        return commands.add_parser(
            name, help=description, description=description, epilog=f"Example: {parser.prog} {name} {example}",
            formatter_class=argparse.ArgumentDefaultsHelpFormatter,
        )

    local = add_command("local", "Create a local cluster, run the workload under faults, and check it.", "/tmp/run --seed 7")
    local.add_argument("directory", type=Path, help="a new directory for the cluster and the record")
    local.add_argument("--offices", type=int, default=7, help="number of offices")
    local.add_argument("--faults", default=",".join(DEFAULT_KINDS), help="kinds of faults, also row_lock and expired_move")
    local.add_argument("--failovers", action="store_true", help="add lost hubs, two hubs that fail together, and flapping links")
    local.add_argument("--fault-gap", type=float, default=4, help="mean seconds between the starts of two faults")
    local.add_argument("--rowship", default=shlex.quote(str(Path(__file__).parents[1] / "bin/rowship")), help="the command")
    local.add_argument("--upgrade-from", default="", help="the command of release 0.3.0 or 0.4.0, which each office runs at first")
    local.add_argument("--upgrade-seconds", type=float, default=60, help="duration of the rolling upgrade, which precedes --seconds")
    local.add_argument("--base-port", type=int, help="the first of 4 ports for each office and one more")
    local.add_argument("--other-postgres-bin", type=Path, help="PostgreSQL's programs for every second office")
    local.add_argument("--promote", help="a hub that replaces the head office, which is stopped and later restarts")
    local.add_argument("--unshipped-migration", action="store_true", help="with --promote, migrates a table after the agent has stopped")
    local.add_argument("--retire", help="a hub or a depot that is stopped and retired, and later restarts")
    local.add_argument("--one-way-table", action="store_true", help="add a table whose list of writers keeps changing")
    local.add_argument("--expiring-table", action="store_true", help="add a table whose partitions keep expiring")
    local.add_argument("--online-indexes", action="store_true", help="keep creating and dropping indexes concurrently")
    local.add_argument("--keep", action="store_true", help="leave the cluster running")
    add_workload_arguments(local)
    local.set_defaults(run=run_local)

    workload = add_command("workload", "Run the workload on a new network, and record the results.", "urls.json record")
    workload.add_argument("urls", type=Path, help="the offices' superuser URLs, in the format of cluster.json")
    workload.add_argument("record", type=Path, help="a new directory for the record")
    add_workload_arguments(workload)
    workload.set_defaults(run=run_remote)

    inject = add_command("inject", "Inject this host's faults of a schedule, as root.", "/data/head input 1799418304 faults.txt --schedule FILE")
    inject.add_argument("directory", type=Path, help="the directory of benchmarks/office.sh, which has the office's name")
    inject.add_argument("input", type=Path, help="its input directory, with urls.json")
    inject.add_argument("start_time", type=float, help="the Unix time at which the workload starts")
    inject.add_argument("faults", type=Path, help="the fault file to append to")
    inject.add_argument("--schedule", type=Path, required=True, help="a file such as torture/forty_hosts.txt")
    inject.set_defaults(run=inject_on_host)

    check = add_command("check", "Check a record, and print a report as JSON.", "record faults.txt logs")
    check.add_argument("record", type=Path, help="the record's directory")
    check.add_argument("faults", type=Path, help="lines of OFFICE KIND START END [BACKUP_TIME]")
    check.add_argument("logs", type=Path, help="a directory with each office's *agent.log, at any depth")
    check.set_defaults(run=lambda arguments: check_record(arguments.record, arguments.faults, arguments.logs, arguments.check_token_latency))

    printer = add_command("print", "Print a file for a network on separate hosts.", "schema")
    printer.add_argument("file", choices=("schema", "seed", "network", "urls"))
    printer.add_argument("--offices", type=int, default=40, help="number of offices")
    printer.add_argument("--hosts", help="host names for network and urls, where {} is an office's index from 0")
    printer.add_argument("--office-index", type=int, default=0, help="the office that the schema is for")
    printer.set_defaults(run=print_file)

    for command in (local, check):
        command.add_argument(
            "--check-token-latency", action="store_true",
            help="fail if a token request times out without a recent fault, or under 99%% take at most 1 s; needs idle machines",
        )
    for command in (local, printer):
        command.add_argument("--audit-interval", type=int, default=3, help="one in this many offices has a replica trigger")
    for command in (local, workload, printer):
        command.add_argument("--cold-rows", type=int, default=30_000, help="seeded rows of item that are rarely edited")
        command.add_argument("--partial-depots", type=int, default=0, help="number of depots with a subscription")
    return parser


def main() -> int:
    arguments = build_parser().parse_args()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    try:
        return arguments.run(arguments)
    except (CommandError, OSError, ValueError, psycopg2.Error) as error:
        print(f"torture: {error}", file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main())
