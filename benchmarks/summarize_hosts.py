#!/usr/bin/env python3
"""Prints where the time of one catch-up of `rowship bench --hosts` went.

Usage: summarize_hosts.py RESULT_FILE SAMPLE_FILE...
RESULT_FILE has one run's JSON. The sample files are from sample_host.py, in the order of --hosts, and may be gzipped.
The hosts' clocks must agree.
"""
import collections
import gzip
import json
import math
import statistics
import sys
from dataclasses import dataclass
from pathlib import Path

# Later rows on the backlog's channel are live edits that queued behind it.
RECEIVED_SHARE = 0.995


@dataclass
class Office:
    name: str
    samples: list[dict]
    first_row_s: float
    received_s: float
    applied_s: float
    commit_latency: dict


def get_percentile(values: list[float], share: float) -> float:
    return sorted(values)[math.ceil(len(values) * share) - 1]


def read_office(result: dict, sample_path: str, heal_time: float, backlog_row_count: int) -> Office:
    applied_s = result["usage"]["seconds"]
    with (gzip.open if sample_path.endswith(".gz") else open)(sample_path, "rt") as lines:
        samples = [json.loads(line) for line in lines if line.endswith("\n")]
    for sample in samples:
        sample["time"] -= heal_time
    samples = [sample for sample in samples if -0.25 <= sample["time"] <= applied_s + 0.25]

    def count_logged_rows(sample: dict, channel: str) -> int:
        return sample["logged_rows"].get(channel, 0) - samples[0]["logged_rows"].get(channel, 0)

    backlog_channel = max(samples[-1]["logged_rows"], key=lambda channel: count_logged_rows(samples[-1], channel))

    def find_arrival(row_count: float) -> float:
        return next((sample["time"] for sample in samples if count_logged_rows(sample, backlog_channel) >= row_count), applied_s)

    return Office(result["name"], samples, find_arrival(1000), find_arrival(backlog_row_count * RECEIVED_SHARE), applied_s, result["commit_latency"])


def sum_core_seconds(office: Office) -> collections.Counter:
    """Splits the host's core time until the office was current. Idle time is named for what the applier lacked."""
    totals = collections.Counter()
    for before, after in zip(office.samples, office.samples[1:]):
        host = {key: value - before["host"][key] for key, value in after["host"].items()}
        roles = collections.Counter()
        for key, seconds in after["cpu"].items():
            roles[key.split(":")[0]] += seconds - before["cpu"].get(key, seconds)
        totals.update({f"computing: {role}": seconds for role, seconds in roles.items()})
        totals["computing: kernel and other processes"] += host["user"] + host["nice"] + host["system"] - sum(roles.values())
        totals["sending and receiving: interrupts"] += host["irq"] + host["softirq"]
        totals["on disk: idle with I/O pending"] += host["iowait"]
        totals["waiting: for the hypervisor"] += host["steal"]
        busy_backend_count = sum(count for key, count in after["waits"].items() if key.startswith("backends"))
        if after["time"] < office.first_row_s:
            totals["waiting: for the first row"] += host["idle"]
        elif after["time"] < office.received_s and busy_backend_count < 2:
            totals["waiting: for rows from the link"] += host["idle"]
        else:
            totals["waiting: for the agent, commit order or locks"] += host["idle"]
    return totals


def print_shares(title: str, totals: collections.Counter, divisor: float, unit: str) -> None:
    print(f"\n| {title} | {unit} |\n|---|---|")
    for key, value in totals.most_common(14):
        print(f"| {key} | {value / divisor:.2f} |")


def main() -> None:
    result = json.loads(Path(sys.argv[1]).read_text())
    offices = [
        read_office(office, path, result["heal_epoch_seconds"], result["options"]["backlog_row_count"])
        for office, path in zip(result["during"]["offices"], sys.argv[2:], strict=True)
        if office["name"] != "depot-1"
    ]
    offices.sort(key=lambda office: office.applied_s)
    print("| Phase, seconds after the heal | Half | 90% | Last |\n|---|---|---|---|")
    for title, field in (("First row logged", "first_row_s"), ("Backlog logged", "received_s"), ("Backlog applied", "applied_s")):
        values = [getattr(office, field) for office in offices]
        print(f"| {title} | " + " | ".join(f"{get_percentile(values, share):.1f}" for share in (0.5, 0.9, 1)) + " |")
    for key in ("p50_ms", "p99_ms"):
        values = [office.commit_latency[key] for office in offices if office.commit_latency["probe_count"]]
        print(f"Local commit {key}: {statistics.median(values):.1f} at the median office, {max(values):.1f} at the worst")

    early_offices = offices[: math.ceil(len(offices) * 0.9)]
    totals, threads, waits = collections.Counter(), collections.Counter(), collections.Counter()
    for office in early_offices:
        totals.update(sum_core_seconds(office))
        first, last = office.samples[0]["cpu"], office.samples[-1]["cpu"]
        threads.update({key: seconds - first.get(key, 0) for key, seconds in last.items() if key.startswith("agent")})
        for sample in office.samples:
            waits.update(sample["waits"])
    print_shares("Core time of the first 90%", totals, sum(totals.values()) / 100, "Percent")
    print_shares("Agent threads", threads, len(early_offices), "Core-seconds an office")
    print_shares("Connections by state", waits, sum(len(office.samples) for office in early_offices), "Mean count")

    print("\n| Office | Logged, s | Applied, s | Backends, core-s | Agent | Applications | Other | Idle | I/O | Stolen | Disk busy, s |\n" + "|---" * 11 + "|")
    for office in offices:
        own = sum_core_seconds(office)
        parts = [own[f"computing: {role}"] for role in ("backends", "agent", "applications")]
        idle = [sum(v for k, v in own.items() if k.startswith("waiting")) - own["waiting: for the hypervisor"], own["on disk: idle with I/O pending"], own["waiting: for the hypervisor"]]
        disk_s = office.samples[-1]["host"]["disk_busy_s"] - office.samples[0]["host"]["disk_busy_s"]
        columns = [office.received_s, office.applied_s, *parts, sum(own.values()) - sum(parts) - sum(idle), *idle, disk_s]
        print(f"| {office.name} | " + " | ".join(f"{value:.0f}" for value in columns) + " |")


if __name__ == "__main__":
    main()
