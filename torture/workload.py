"""Runs the clients of all offices in several processes, with one thread for each connection."""

import functools
import math
import multiprocessing
import random
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import psycopg2

from .connection import RECONNECT_DELAY_SECONDS
from .operations import MixedWriter, TokenWriter, insert_backlog
from .reader import sample_snapshots
from .record import RecordWriter
from .stream import Stream

STREAMS_PER_CLIENT = 10000
EDIT_RATE_PER_CLIENT = 60
TOKEN_RATE_PER_CLIENT = 3
MAX_CLIENTS_PER_KIND = 20
MAX_CATCH_UP_SECONDS = 10


@dataclass(frozen=True)
class WorkloadOptions:
    """The rates are totals over all offices. backlog_office inserts backlog_rows more rows, at an even rate."""

    seed: int
    duration_seconds: float
    edit_rate: float
    token_rate: float
    process_count: int
    backlog_office: str | None = None
    backlog_rows: int = 0


@dataclass(frozen=True)
class Client:
    index: int
    office: str
    url: str
    kind: Literal["mixed", "token", "backlog", "reader"]
    rate: float


def plan_clients(urls: dict[str, str], options: WorkloadOptions) -> list[Client]:
    clients: list[Client] = []
    for office, url in urls.items():
        clients.append(Client(len(clients), office, url, "reader", 0))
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


def run_writer(client: Client, run_operation: Callable[[Stream], int], writer: RecordWriter, deadline: float) -> None:
    """Calls run_operation at client.rate units of work a second, on a new stream after each failure."""
    stream_id = client.index * STREAMS_PER_CLIENT
    due_at = time.time() + client.index % 100 / 100
    while time.time() < deadline:
        try:
            stream = Stream(client.office, client.url, stream_id + 1, writer)
        except psycopg2.Error:
            time.sleep(RECONNECT_DELAY_SECONDS)
            continue
        stream_id += 1
        while stream.is_open() and max(due_at, time.time()) < deadline:
            time.sleep(max(0.0, due_at - time.time()))
            due_at = max(due_at, time.time() - MAX_CATCH_UP_SECONDS) + run_operation(stream) / client.rate
        stream.close()
        if due_at >= deadline:
            return


def run_client(client: Client, options: WorkloadOptions, started_at: float, writer: RecordWriter) -> None:
    deadline = started_at + options.duration_seconds
    generator = random.Random(f"{options.seed}/{client.index}")
    if client.kind == "reader":
        sample_snapshots(client.office, client.url, writer, deadline)
    elif client.kind == "mixed":
        run_writer(client, MixedWriter(generator, started_at).run_transaction, writer, deadline)
    elif client.kind == "token":
        run_writer(client, TokenWriter(generator).run_request, writer, deadline)
    else:
        run_writer(client, insert_backlog, writer, deadline)


def run_process(clients: list[Client], options: WorkloadOptions, started_at: float, record_directory: Path) -> None:
    writer = RecordWriter(record_directory, f"clients-{clients[0].index}")
    try:
        with ThreadPoolExecutor(len(clients)) as threads:
            list(threads.map(lambda client: run_client(client, options, started_at, writer), clients))
    finally:
        writer.close()


def run_workload(urls: dict[str, str], options: WorkloadOptions, record_directory: Path) -> None:
    """Returns when every client has an answer or a connection failure, so a paused server delays it."""
    clients = plan_clients(urls, options)
    record_directory.mkdir(parents=True)
    process_count = min(options.process_count, len(clients))
    run = functools.partial(run_process, options=options, started_at=time.time(), record_directory=record_directory)
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as processes:
        list(processes.map(run, [clients[index::process_count] for index in range(process_count)]))
