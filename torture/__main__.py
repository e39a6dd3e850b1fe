"""The command line. Exit code 1 means a violated promise, and 2 that the run could not be done."""

import argparse
import functools
import json
import logging
import os
import shlex
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg2

from . import schema
from .checker import build_report, find_violations
from .checks.history import History, Violation
from .collect import collect_results
from .connection import read_office_urls
from .failover import add_failovers
from .fault_injector import inject_fault, inject_faults
from .fault_plan import DEFAULT_KINDS, add_upgrades, plan_faults
from .host import Host, run_schedule
from .local_cluster import CommandError, LocalCluster
from .prepared import PREPARED_SETTING, end_abandoned_transactions
from .promotion import OLD_HEAD, add_promotion, check_late_edits
from .record import read_record
from .workload import WorkloadOptions, run_workload


def get_workload_options(arguments: argparse.Namespace) -> WorkloadOptions:
    return WorkloadOptions(
        arguments.seed, arguments.seconds, arguments.edit_rate, arguments.token_rate, arguments.cell_rate, arguments.merge_rate,
        arguments.cold_rows, arguments.processes, arguments.backlog_office, arguments.backlog_rows, arguments.prepared_share,
        arguments.shared_label_rate, arguments.shipment_rate if arguments.partial_depots else 0, arguments.partial_depots,
    )


def check_record(record_directory: Path, fault_file: Path, log_directory: Path, *known_violations: Violation) -> int:
    history = History(read_record(record_directory, fault_file, log_directory))
    violations = [*known_violations, *find_violations(history, schema.get_seeded_item_keys(), schema.COUNTER_ROW_COUNT)]
    print(json.dumps(build_report(history, violations), indent=2))
    return 1 if violations else 0


def create_cluster(arguments: argparse.Namespace, directory: Path) -> LocalCluster:
    cluster = LocalCluster(shlex.split(arguments.rowship), shlex.split(arguments.upgrade_from), directory)
    input_files = {
        "config": schema.format_network(arguments.offices, None, arguments.partial_depots),
        "schema": schema.format_schema(arguments.audit_interval),
        "seed": schema.format_seed(arguments.cold_rows),
    }
    other_offices = list(schema.build_parents(arguments.offices))[2::2] if arguments.other_postgres_bin else []
    cluster.create_offices(input_files, dict.fromkeys(other_offices, arguments.other_postgres_bin))
    return cluster


def verify_copies(cluster: LocalCluster) -> list[Violation]:
    """The command also compares what clients cannot read: stamps, tombstones and the schema."""
    try:
        cluster.run_command("verify")
    except CommandError as error:
        return [Violation("convergence", str(error))]
    return []


def run_local(arguments: argparse.Namespace) -> int:
    directory = arguments.directory.resolve()
    parents = schema.build_parents(arguments.offices)
    kinds = [kind for kind in arguments.faults.split(",") if kind]
    faults = plan_faults(parents, kinds, arguments.seed, arguments.seconds, arguments.fault_gap, schema.build_subscriptions(arguments.partial_depots))
    if arguments.failovers:
        if arguments.upgrade_from:
            raise ValueError("--failovers cannot have --upgrade-from, because the link proxy of release 0.3.0 cuts no single pair")
        faults = add_failovers(faults, parents, arguments.seed, arguments.seconds, schema.build_subscriptions(arguments.partial_depots))
    if arguments.upgrade_from:
        faults = add_upgrades(faults, list(parents), arguments.seed, arguments.seconds)
    if arguments.promote:
        if parents.get(arguments.promote) != OLD_HEAD or arguments.upgrade_from:
            raise ValueError(f"--promote is {arguments.promote!r}, expected a hub's name and no --upgrade-from")
        faults = add_promotion(faults, arguments.promote, arguments.seconds)
    directory.mkdir(parents=True)
    (directory / "plan.txt").write_text("".join(f"{fault}\n" for fault in faults))
    cluster = create_cluster(arguments, directory)
    try:
        with end_abandoned_transactions(cluster.read_urls()), ThreadPoolExecutor(1) as threads:
            inject = functools.partial(inject_fault, cluster)
            injection = threads.submit(inject_faults, inject, faults, time.time(), directory / "faults.txt")
            run_workload(cluster.read_urls(), get_workload_options(arguments), directory / "record")
            injection.result()
            active_urls = cluster.read_urls("admin_url")
            if arguments.promote:
                del active_urls[OLD_HEAD]
            collect_results(active_urls, directory / "record", arguments.cold_rows, arguments.partial_depots)
        violations = check_late_edits(cluster, arguments.promote, active_urls) if arguments.promote else []
        violations += verify_copies(cluster) + [Violation("no_agent_failure", text) for text in cluster.agents.list_exits()]
    finally:
        if not arguments.keep:
            cluster.run_command("cluster", "down")
    return check_record(directory / "record", directory / "faults.txt", cluster.log_directory, *violations)


def run_remote(arguments: argparse.Namespace) -> int:
    urls = read_office_urls(arguments.urls)
    with end_abandoned_transactions(urls):
        run_workload(urls, get_workload_options(arguments), arguments.record)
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
    parser.add_argument("--seconds", type=float, default=120, help="duration of the workload")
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
    local.add_argument("--upgrade-from", default="", help="the command of release 0.3.0, which each office runs at first")
    local.add_argument("--other-postgres-bin", type=Path, help="PostgreSQL's programs for every second office")
    local.add_argument("--promote", help="a hub that replaces the head office, which is stopped and later restarts")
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
    check.set_defaults(run=lambda arguments: check_record(arguments.record, arguments.faults, arguments.logs))

    printer = add_command("print", "Print a file for a network on separate hosts.", "schema")
    printer.add_argument("file", choices=("schema", "seed", "network", "urls"))
    printer.add_argument("--offices", type=int, default=40, help="number of offices")
    printer.add_argument("--hosts", help="host names for network and urls, where {} is an office's index from 0")
    printer.add_argument("--office-index", type=int, default=0, help="the office that the schema is for")
    printer.set_defaults(run=print_file)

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
