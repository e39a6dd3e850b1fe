#!/usr/bin/env python3
"""Drives the returning-depot scenario on offices that office.sh runs on separate hosts.

The hosts are the head office, the hubs and then the depots. The last depot is the one that returns.
  network  prints the network file;  schema and seed  print SQL
  backlog  writes both sides' backlogs, while you keep the last depot cut off
  record   runs live traffic and records delays, while you heal the link or inject a fault
  report   summarizes a record, given the Unix time of that event;  plot  draws it, with matplotlib
"""
import argparse
import bisect
import json
import multiprocessing
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg2

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from two_offices import INSERT, SCHEMA, UPDATE, run_pgbench, run_sql  # noqa: E402

TRANSACTION_ROW_COUNT = 100
LARGE_PRIME = 2_147_483_647
PROBE_RATE = 100
MARKER_INTERVAL_S = 0.25


def get_url(host: str) -> str:
    return f"postgresql://postgres@{host}:5432/postgres"


def connect(host: str) -> psycopg2.extensions.cursor:
    connection = psycopg2.connect(get_url(host))
    connection.autocommit = True
    return connection.cursor()


def print_network(arguments: argparse.Namespace) -> None:
    print("offices:")
    for index, host in enumerate(arguments.hosts):
        parent_index = 0 if index <= arguments.hubs else 1 + (len(arguments.hosts) - 1 - index) % arguments.hubs
        parent = f", parent: office-{parent_index}" if index else ""
        print(f'  office-{index}: {{id: {index + 1}, address: "{host}:7480"{parent}}}')
    print("tables:\n  shipment: {}\n  marker: {}")


def write_rows(host: str, arguments: argparse.Namespace, first: int, count: int, client_count: int) -> None:
    """Updates positions first to first + count of this run's permutation of the rows."""
    client_share = count // client_count // TRANSACTION_ROW_COUNT * TRANSACTION_ROW_COUNT
    script = f"""\\set first {first} + :client_id * {client_share} + :done
\\set done :done + {TRANSACTION_ROW_COUNT}
{UPDATE} WHERE id = ANY (ARRAY(SELECT 1 + ((:first::bigint + i) * {LARGE_PRIME} + {arguments.seed * 1_000_003}) % {arguments.rows}
  FROM generate_series(0, {TRANSACTION_ROW_COUNT - 1}) i));
"""
    run_pgbench(get_url(host) + "?options=-csynchronous_commit%3Doff", script, "-D", "done=0", "-c", client_count,
                "-t", client_share // TRANSACTION_ROW_COUNT, "--max-tries=10")


def write_backlogs(arguments: argparse.Namespace) -> None:
    *others, depot = arguments.hosts
    first_missed = int(arguments.backlog_rows * (1 - arguments.conflict_share))
    share = arguments.missed_rows // len(others)
    run_sql(get_url(depot), "UPDATE shipment SET note = 'in the backlog' WHERE id = 0")
    with ThreadPoolExecutor(len(arguments.hosts)) as executor:
        futures = [executor.submit(write_rows, depot, arguments, 0, arguments.backlog_rows, 5)]
        futures += [executor.submit(write_rows, host, arguments, first_missed + index * share, share, 1)
                    for index, host in enumerate(others)]
        for future in futures:
            future.result()


def write_probes(host: str, end_time: float) -> list[tuple[int, float]]:
    """Commits on a fixed schedule, so a stall counts in every probe that it delays."""
    cursor, start_time, commits = connect(host), time.time(), []
    while time.time() < end_time - 3:
        time.sleep(max(0, start_time + len(commits) / PROBE_RATE - time.time()))
        value = time.time_ns()
        cursor.execute("UPDATE shipment SET note = %s WHERE id = 0", [str(value)])
        commits.append((value, time.time()))
    return commits


def read_probes(host: str, end_time: float, interval_s: float) -> list[tuple[int, float]]:
    cursor, observations = connect(host), [(0, 0.0)]
    while time.time() < end_time:
        cursor.execute("SELECT note FROM shipment WHERE id = 0")
        note = cursor.fetchone()[0]
        if note.isdigit() and int(note) > observations[-1][0]:
            observations.append((int(note), time.time()))
        time.sleep(interval_s)
    return observations


def track_markers(host: str, index: int, end_time: float) -> list[tuple[float, float]]:
    """Returns pairs of a time and the time up to which this office then had every office's edits."""
    cursor, samples = connect(host), []
    while time.time() < end_time:
        cursor.execute("UPDATE marker SET written_at = %s WHERE office_index = %s RETURNING (SELECT min(written_at) FROM marker)",
                       [time.time(), index])
        samples.append((time.time(), cursor.fetchone()[0]))
        time.sleep(MARKER_INTERVAL_S)
    return samples


def run_live_traffic(host: str, index: int, arguments: argparse.Namespace) -> float:
    script = f"\\set id 1 + permute(random_zipfian(1, {arguments.rows}, 1.01), {arguments.rows}, {1000 + index})\n{UPDATE} WHERE id = :id;\n"
    return run_pgbench(get_url(host), script, "-j", 1, "-R", arguments.rate / len(arguments.hosts), "-T", arguments.duration_s)


def record(arguments: argparse.Namespace) -> None:
    hosts, end_time = arguments.hosts, time.time() + arguments.duration_s
    with multiprocessing.Pool(5) as pool, ThreadPoolExecutor(2 * len(hosts)) as executor:
        # The probe starts under the returning depot's hub, so it shares every further link with the backlog.
        commits = pool.apply_async(write_probes, (hosts[-1 - arguments.hubs], end_time))
        observations = pool.apply_async(read_probes, (hosts[-2], end_time, 0.0005))
        relay_hosts = [hosts[1], hosts[0], hosts[2]] if arguments.reads_relays else []
        relays = [pool.apply_async(read_probes, (host, end_time, 0.003)) for host in relay_hosts]
        rates = [executor.submit(run_live_traffic, host, index, arguments) for index, host in enumerate(hosts)]
        markers = [executor.submit(track_markers, host, index, end_time) for index, host in enumerate(hosts)]
        arguments.file.write_text(json.dumps({"commits": commits.get(), "observations": observations.get(),
                                              "relays": [relay.get() for relay in relays],
                                              "rate": sum(rate.result() for rate in rates),
                                              "markers": [marker.result() for marker in markers]}))


def summarize_delays(delays: list[tuple[float, float]], start_time: float, end_time: float) -> dict:
    values = sorted(delay for commit_time, delay in delays if start_time <= commit_time < end_time)
    return {name: round(1000 * values[int(share * (len(values) - 1))], 1)
            for name, share in [("p50_ms", 0.5), ("p99_ms", 0.99), ("max_ms", 1)] if values}


def compute_delays(commits: list, observations: list) -> list[tuple[float, float]]:
    values, times = zip(*observations, (float("inf"), float("inf")))
    return [(commit_time, times[bisect.bisect_left(values, value)] - commit_time) for value, commit_time in commits]


def read_record(arguments: argparse.Namespace) -> tuple[dict, list[tuple[float, float]], list[float]]:
    """Returns the record, each probe's commit time and delay, and each office's catch-up seconds."""
    data, event_time = json.loads(arguments.file.read_text()), arguments.event_time
    delays = compute_delays(data["commits"], data["observations"])
    seconds = [next((at for at, oldest in samples if oldest >= event_time), float("inf")) - event_time for samples in data["markers"]]
    return data, delays, seconds


def plot(arguments: argparse.Namespace) -> None:
    from matplotlib import pyplot

    _, delays, seconds = read_record(arguments)
    figure, (top, bottom) = pyplot.subplots(2, sharex=True, figsize=(8, 4.5), layout="constrained")
    top.step([-20, *sorted(seconds)], range(len(seconds) + 1), where="post")
    top.set_ylabel("Offices caught up")
    bottom.plot([commit_time - arguments.event_time for commit_time, _ in delays], [1000 * delay for _, delay in delays], linewidth=0.6)
    bottom.set(xlabel="Seconds after the link heals", ylabel="Live delay, ms", ylim=(0, None))
    figure.savefig(arguments.file.with_suffix(".png"))


def report(arguments: argparse.Namespace) -> None:
    data, delays, seconds = read_record(arguments)
    event_time = arguments.event_time
    end_time = event_time + max(seconds)
    print(json.dumps({"catch_up_s": round(max(seconds), 1), "median_office_s": round(sorted(seconds)[len(seconds) // 2], 1),
                      "returning_depot_s": round(seconds[-1], 1), "head_s": round(seconds[0], 1),
                      "edits_per_s": round(data["rate"]), "before": summarize_delays(delays, delays[0][0] + 3, event_time),
                      "during": summarize_delays(delays, event_time, end_time), "after": summarize_delays(delays, end_time + 2, float("inf")),
                      "during_at_relays": [summarize_delays(compute_delays(data["commits"], relay), event_time, end_time) for relay in data["relays"]],
                      "max_ms_by_second": [summarize_delays(delays, event_time + second, event_time + second + 1).get("max_ms")
                                           for second in range(min(40, int(min(max(seconds), 40)) + 4))]}))


def main() -> None:
    actions = {
        "network": print_network, "backlog": write_backlogs, "record": record, "report": report, "plot": plot,
        "schema": lambda _: print(SCHEMA, "CREATE TABLE marker (office_index int PRIMARY KEY, written_at float8 NOT NULL);"),
        "seed": lambda arguments: print(f"DROP INDEX shipment_customer_id_idx; {INSERT} generate_series(0, {arguments.rows}) n;",
                                        "CREATE INDEX ON shipment (customer_id); VACUUM ANALYZE shipment;",
                                        f"INSERT INTO marker SELECT generate_series(0, {len(arguments.hosts) - 1}), 0;"),
    }
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("action", choices=actions)
    parser.add_argument("--hosts", nargs="+", default=[])
    parser.add_argument("--hubs", type=int, default=6)
    parser.add_argument("--rows", type=int, default=12_000_000)
    parser.add_argument("--backlog-rows", type=int, default=2_000_000)
    parser.add_argument("--missed-rows", type=int, default=2_000_000)
    parser.add_argument("--conflict-share", type=float, default=0.1)
    parser.add_argument("--seed", type=int, default=1, help="selects the backlog's rows")
    parser.add_argument("--rate", type=int, default=3000)
    parser.add_argument("--duration-s", type=int, default=60)
    parser.add_argument("--reads-relays", action="store_true", help="also records the probe's delay at the three offices on its path")
    parser.add_argument("--file", type=Path, default=Path("record.json"))
    parser.add_argument("--event-time", type=float)
    arguments = parser.parse_args()
    actions[arguments.action](arguments)


if __name__ == "__main__":
    main()
