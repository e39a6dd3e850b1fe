"""Runs the clients of all offices in several processes, with one thread for each connection."""

import functools
import math
import multiprocessing
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from multiprocessing.synchronize import Event as ProcessEvent
from pathlib import Path
from typing import Literal

import psycopg2

from .cells import CellWriter
from .connection import RECONNECT_DELAY_SECONDS
from .merges import MergeWriter
from .operations import MixedWriter, TokenWriter, increment_held_counters, insert_backlog
from .reader import count_entries, sample_snapshots
from .record import RecordWriter
from .scanner import Scanner, delay_exclusive_locks
from .schema import build_subscriptions
from .shared_labels import SharedLabelWriter
from .shipments import ShipmentWriter
from .stream import ISOLATION_LEVELS, Stream

STREAMS_PER_CLIENT = 10000
EDIT_RATE_PER_CLIENT = 60
TOKEN_RATE_PER_CLIENT = 3
MAX_CLIENTS_PER_KIND = 20
MAX_CATCH_UP_SECONDS = 10
TABLE_TOKEN_RATE = 0.5
MAX_SCAN_RATE = 10
# A cell writer covers its rows about once in this time.
CELL_CYCLE_SECONDS = 30

# Only a pool's initializer can pass an event to a client process.
workload_ended: ProcessEvent


@dataclass(frozen=True)
class WorkloadOptions:
    """The rates are totals over all offices. backlog_office inserts backlog_rows more rows, at an even rate."""

    seed: int
    duration_seconds: float
    edit_rate: float
    token_rate: float
    cell_rate: float
    merge_rate: float
    cold_item_count: int
    process_count: int
    backlog_office: str | None = None
    backlog_rows: int = 0
    prepared_share: float = 0.0
    shared_label_rate: float = 0.0
    shipment_rate: float = 0.0
    partial_depot_count: int = 0


@dataclass(frozen=True)
class Client:
    index: int
    office: str
    url: str
    kind: Literal["mixed", "token", "table_token", "cell", "merge", "shared_label", "shipment", "backlog", "reader", "scanner", "lock_holder"]
    rate: float


def plan_clients(urls: dict[str, str], options: WorkloadOptions) -> list[Client]:
    clients: list[Client] = []
    for office, url in urls.items():
        clients.append(Client(len(clients), office, url, "reader", 0))
        clients.append(Client(len(clients), office, url, "lock_holder", 0))
        for kind, total_rate in (
            *[("scanner", min(len(urls), MAX_SCAN_RATE))] * len(ISOLATION_LEVELS),
            ("table_token", TABLE_TOKEN_RATE if options.token_rate else 0),
            ("cell", options.cell_rate),
            ("merge", options.merge_rate),
            ("shared_label", options.shared_label_rate),
            ("shipment", options.shipment_rate),
        ):
            if total_rate:
                clients.append(Client(len(clients), office, url, kind, total_rate / len(urls)))
        for kind, total_rate, rate_per_client in (
            ("mixed", options.edit_rate, EDIT_RATE_PER_CLIENT),
            ("token", options.token_rate, TOKEN_RATE_PER_CLIENT),
        ):
            office_rate = total_rate / len(urls)
            count = min(max(2, math.ceil(office_rate / rate_per_client)), MAX_CLIENTS_PER_KIND) if total_rate else 0
            for _ in range(count):
                clients.append(Client(len(clients), office, url, kind, office_rate / count))
    if options.backlog_office:
        if options.backlog_office not in urls or options.backlog_rows < 1:
            raise ValueError(f"a backlog needs a positive row count and one of the offices {', '.join(urls)}")
        rate = options.backlog_rows / options.duration_seconds
        clients.append(Client(len(clients), options.backlog_office, urls[options.backlog_office], "backlog", rate))
    return clients


def run_writer(
    client: Client, run_operation: Callable[[Stream], int], prepared_share: float, writer: RecordWriter, stopped: threading.Event
) -> None:
    """Calls run_operation at client.rate units of work a second, on a new stream after each failure."""
    stream_id = client.index * STREAMS_PER_CLIENT
    due_at = time.time() + random.Random(client.index).random() * max(1, 1 / client.rate)
    while not stopped.is_set():
        try:
            stream = Stream(client.office, client.url, stream_id + 1, writer, prepared_share)
        except psycopg2.Error:
            time.sleep(RECONNECT_DELAY_SECONDS)
            continue
        stream_id += 1
        while stream.is_open() and not stopped.wait(max(0.0, due_at - time.time())):
            due_at = max(due_at, time.time() - MAX_CATCH_UP_SECONDS) + run_operation(stream) / client.rate
        stream.close()


def run_client(client: Client, options: WorkloadOptions, started_at: float, writer: RecordWriter, stopped: threading.Event) -> None:
    generator = random.Random(f"{options.seed}/{client.index}")
    if client.kind == "reader":
        sample_snapshots(client.office, client.url, count_entries, writer, stopped)
    elif client.kind == "scanner":
        scanner = Scanner(generator, ISOLATION_LEVELS[client.index % len(ISOLATION_LEVELS)], 1 / client.rate, started_at)
        sample_snapshots(client.office, client.url, scanner.read_snapshot, writer, stopped)
    elif client.kind == "lock_holder":
        delay_exclusive_locks(client.url, stopped)
    else:
        run_writer(client, create_operation(client, options, generator, started_at), options.prepared_share, writer, stopped)


def create_operation(client: Client, options: WorkloadOptions, generator: random.Random, started_at: float) -> Callable[[Stream], int]:
    if client.kind == "table_token":
        return functools.partial(increment_held_counters, generator)
    if client.kind == "cell":
        return CellWriter(generator, max(100, round(client.rate * CELL_CYCLE_SECONDS / 2))).run_transaction
    if client.kind == "merge":
        return MergeWriter(generator, started_at).run_transaction
    if client.kind == "shared_label":
        return SharedLabelWriter(generator, started_at).run_transaction
    if client.kind == "shipment":
        return ShipmentWriter(generator, started_at, build_subscriptions(options.partial_depot_count).get(client.office)).run_transaction
    if client.kind == "mixed":
        return MixedWriter(generator, started_at, options.cold_item_count).run_transaction
    return TokenWriter(generator).run_request if client.kind == "token" else insert_backlog


def initialize_process(ended: ProcessEvent) -> None:
    global workload_ended
    workload_ended = ended


def run_process(clients: list[Client], options: WorkloadOptions, started_at: float, record_directory: Path) -> None:
    """The backlog has a fixed size, so its client stops after duration_seconds."""
    writer = RecordWriter(record_directory, f"clients-{clients[0].index}")
    stopped, backlog_stopped = threading.Event(), threading.Event()
    try:
        with ThreadPoolExecutor(len(clients)) as threads:
            results = threads.map(
                lambda client: run_client(client, options, started_at, writer, backlog_stopped if client.kind == "backlog" else stopped), clients
            )
            workload_ended.wait(max(0.0, started_at + options.duration_seconds - time.time()))
            backlog_stopped.set()
            workload_ended.wait()
            stopped.set()
            list(results)
    finally:
        writer.close()


def run_workload(
    clients: list[Client], options: WorkloadOptions, record_directory: Path, started_at: float, run_faults: Callable[[], None] = lambda: None
) -> None:
    """Lasts for duration_seconds, and until run_faults returns, so that a slow machine moves no fault behind the workload.

    Returns when every client has an answer or a connection failure, so a paused server delays it. run_faults can start further clients.
    """
    process_count = min(options.process_count, len(clients))
    run = functools.partial(run_process, options=options, started_at=started_at, record_directory=record_directory)
    context = multiprocessing.get_context("spawn")
    ended = context.Event()
    with ProcessPoolExecutor(process_count, context, initialize_process, (ended,)) as processes:
        results = processes.map(run, [clients[index::process_count] for index in range(process_count)])
        try:
            run_faults()
            time.sleep(max(0.0, started_at + options.duration_seconds - time.time()))
        finally:
            ended.set()
        list(results)
