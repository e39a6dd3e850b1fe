#!/usr/bin/env python3
"""Runs `rowship bench`, and prints what slow local commits and slow live edits waited for in the catch-up.

Usage: catch_up_trace.py instrument                  adds timestamps to the checkout's sources
       catch_up_trace.py DIRECTORY CORES OPTION...   CORES is the core count of each office, or 0 for shared cores

TRACE_PHASE=live traces the phase before the outage instead. TRACE_THREADS=1 adds the agents' threads.
TRACE_ORIGINS=N spreads depot-2's edits over N origins, after which the copies' stamps differ. TRACE_VARIANTS=N compares the
periods of StageTrace.getVariant(), for which an experiment adds its own switch. TRACE_LOAD=N adds N edits/s in transactions of
50 rows, after which the totals are wrong.
"""
import bisect
import collections
import json
import os
import re
import shutil
import subprocess
import sys
import threading
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SOURCES = ROOT / "product/src/main/java/org/rowship"
SLOW_COMMIT_MS = 15
LOAD_ROW_COUNT = 50
TRACE_CLASS = """package org.rowship.storage.log;
import java.io.*;
import java.util.*;
import org.rowship.core.change.*;
import org.rowship.core.version.*;
import org.rowship.core.segment.Segment;
public final class StageTrace {
  private static final int CHANNEL = Integer.getInteger("trace.channel", -1);
  private static final java.util.Queue<String> LINES = new java.util.concurrent.ConcurrentLinkedQueue<>();
  static {
    Thread writer = new Thread(() -> {
      try (Writer file = new FileWriter(System.getProperty("trace.directory", "/tmp") + "/stages-" + ProcessHandle.current().pid())) {
        for (; ; Thread.sleep(500)) {
          for (String line; (line = LINES.poll()) != null; ) file.write(line);
          file.flush();
        }
      } catch (Exception e) { throw new IllegalStateException(e); }
    });
    writer.setDaemon(true);
    writer.start();
  }
  private static final int ORIGIN_COUNT = Integer.getInteger("trace.origins", 0);
  private static final int VARIANT_COUNT = Integer.getInteger("trace.variants", 1);
  private static final long[] COUNTERS = new long[ORIGIN_COUNT];
  private static final Map<ChangeId, ChangeId> MOVED_IDS = new HashMap<>();
  /** For an experiment's own switch. All processes change it together. */
  public static int getVariant() { return (int) (System.currentTimeMillis() / 3000 % VARIANT_COUNT); }
  public static void recordValue(String name, long value) { LINES.add(name + " " + value + " " + System.currentTimeMillis() * 1000 + "\\n"); }
  /** Moves the wide rows of live traffic to invented origins, as if many depots had edited them. */
  public static Segment splitOrigins(LogWriter writer, Segment segment) {
    if (ORIGIN_COUNT == 0 || segment.getChannel() != CHANNEL || segment.chunkedPayload() != null) return segment;
    Map<Integer, List<Change>> groups = new TreeMap<>();
    List<Change> kept = new ArrayList<>();
    for (Change c : segment.decodeBlock()) {
      if (c.values() != null && c.values().length < 60) { kept.add(c); continue; }
      int index = Math.floorMod(c.key().hashCode(), ORIGIN_COUNT);
      ChangeId id = new ChangeId(((100L + index) << 48) + 12345678901L * (index + 1), ++COUNTERS[index] + 1), base = MOVED_IDS.remove(c.base());
      MOVED_IDS.put(c.id(), id);
      Stamp stamp = new Stamp(id, c.stamp().version(), c.stamp().editedAtMicros(), c.stamp().tokenHolder(), c.stamp().tokenEpoch());
      groups.computeIfAbsent(index, key -> new ArrayList<>()).add(new Change(c.key(), c.schemaVersionId(), c.values(), stamp, base == null ? c.base() : base, c.kind()));
    }
    writer.append(CHANNEL, List.of(), groups.values().stream().map(g -> Segment.ofChanges(g.get(0).id().origin(), Segment.collectCounters(g), g)).toList());
    return Segment.ofChanges(segment.origin(), segment.counters(), kept);
  }
  public static void record(String stage, Segment segment, long agoNanos) {
    if (segment.getChannel() != CHANNEL || segment.rowCount() == 0 || segment.chunkedPayload() != null) return;
    java.time.Instant now = java.time.Instant.now();
    LINES.add(stage + " " + segment.counters().getMax() + " " + (now.getEpochSecond() * 1000000 + (now.getNano() - agoNanos) / 1000) + "\\n");
    if (stage.equals("captured")) {
      LINES.add("edited " + segment.counters().getMax() + " " + (946684800000000L + segment.decodeBlock().get(0).stamp().editedAtMicros()) + "\\n");
    }
  }
}
"""
TRACE = "org.rowship.storage.log.StageTrace"
RECORD = TRACE + ".record"
# Each statement is inserted after the first match of its pattern.
HOOKS = [
    ("replication/capture/SegmentAssembler", r"List\.of\(\), List\.of\(segment\)\);", f'{RECORD}("captured", segment, 0);'),
    ("replication/capture/SegmentAssembler", r"isConstrained\(committed\)\)\);", f"segment = {TRACE}.splitOrigins(writer, segment);"),
    ("../../../../../../cluster/src/main/java/org/rowship/cluster/bench/LiveWriter", r"commits\.add\(.*;", f'{TRACE}.recordValue("commit-" + office.name(), System.nanoTime() - startNanos);'),
    ("storage/log/LogWriter", r"log\.publish\(.*;", f'entries.forEach(e -> {RECORD}("logged", e.segment(), 0));'),
    ("replication/ship/Shipper", r"void sendSegment\(Segment segment.*\{", f'{RECORD}("sent", segment, 0);'),
    ("replication/ship/PeerSession", r"shipper\.recordReceived\(data\.segment\(\)\);",
     f'{RECORD}("arrived", data.segment(), ticker.read() - arrivedAtNanos); {RECORD}("handled", data.segment(), 0);'),
    ("replication/apply/Applier", r"running\.add\(batch\);", f'scheduled.getEntries().forEach(e -> {RECORD}("scheduled", e.segment(), 0));'),
    ("replication/apply/Applier", r"batch\.releaseSuccessors\(failure == null\);",
     f'if (failure == null) scheduled.getEntries().forEach(e -> {{ {RECORD}("applied", e.segment(), 0); if (!scheduled.isLive()) {TRACE}.recordValue("rows", e.segment().rowCount()); }});'),
]
ACTIVITY = r"""SELECT string_agg(concat_ws(',', pid, (usename = 'app' AND query !~ '^SELECT')::int::text, coalesce(extract(epoch FROM query_start), 0),
coalesce(round(extract(epoch FROM now() - query_start) * 1000), 0), coalesce(wait_event_type || ':' || wait_event, 'cpu')), ' ')
FROM (SELECT pid, coalesce(usename, '') usename, coalesce(query, '') query, query_start, wait_event_type, wait_event, state FROM pg_stat_activity) a
WHERE state = 'active' AND usename = 'app' OR wait_event ~ '^WAL' \watch 0.005
"""


def instrument() -> None:
    (SOURCES / "storage/log/StageTrace.java").write_text(TRACE_CLASS)
    for name, pattern, statement in HOOKS:
        path = SOURCES / f"{name}.java"
        text, count = re.subn(pattern, lambda match: match.group(0) + statement, path.read_text(), count=1)
        if count == 0:
            sys.exit(f"{name} has no match of {pattern}")
        path.write_text(text)


def read_pid(directory: Path, office: str, kind: str) -> int:
    return int((directory / f"_cluster/run/{office}-{kind}.pid").read_text().split()[0])


def pin_offices(directory: Path, offices: list, core_count: int, bench_pid: int) -> None:
    cores = sorted(os.sched_getaffinity(0))

    def pin_process(pid, selected) -> None:
        subprocess.run(["taskset", "-apc", ",".join(map(str, selected)), str(pid)], capture_output=True)

    for index, office in enumerate(offices):
        postmaster = int((directory / office / "postgres/postmaster.pid").read_text().split()[0])
        selected = cores[index * core_count : (index + 1) * core_count]
        pin_process(postmaster, selected)
        children = subprocess.run(["pgrep", "-P", str(postmaster)], capture_output=True, text=True).stdout.split()
        for pid in [read_pid(directory, office, "agent"), *children]:
            pin_process(pid, selected)
    for pid in (bench_pid, os.getpid(), (directory / "_cluster/run/links.pid").read_text().split()[0]):
        pin_process(pid, cores[len(offices) * core_count :])


def start_load(trace_directory: Path, url: str, target_url: str) -> subprocess.Popen:
    """Adds rows that the backlog does not change, and updates them."""
    client_count, stride, first_id = 4, 1000, 10**9
    columns = "customer_id, origin_depot, destination_depot, status, weight_kg, price, updated_at, note"
    insert = f"INSERT INTO shipment (id, tracking_code, {columns}) SELECT {first_id} + row_number() OVER (), 'L' || tracking_code, {columns} FROM shipment LIMIT {stride * LOAD_ROW_COUNT}"
    subprocess.run(["psql", "-qX", url, "-c", insert], check=True)
    # Edits of invented origins would overtake the insert, and wait for its locks.
    while not subprocess.check_output(["psql", "-AtX", target_url, "-c", f"SELECT 1 FROM shipment WHERE id = {first_id + 1}"]).strip():
        time.sleep(0.1)
    script = trace_directory / "load.sql"
    script.write_text(
        f"\\set first random(0, {stride // client_count - 1}) * {client_count} + :client_id + {first_id + 1}\n"
        "UPDATE shipment SET status = 'status ' || revision % 5, updated_at = now(), revision = revision + 1"
        f" WHERE id = ANY (ARRAY(SELECT :first + {stride} * generate_series(0, {LOAD_ROW_COUNT - 1})));\n")
    rate = int(os.environ["TRACE_LOAD"]) / LOAD_ROW_COUNT
    return subprocess.Popen(["pgbench", "-n", "-Mprepared", f"-c{client_count}", f"-R{rate}", "-P5", "-T600", f"-f{script}", url], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)


def read_threads(pid: int) -> dict:
    threads = {}
    for task in Path(f"/proc/{pid}/task").iterdir():
        try:
            threads[task.name] = ((task / "comm").read_text().strip(), *map(int, (task / "schedstat").read_text().split()))
        except OSError:
            pass
    return threads


def format_threads(before: dict, after: dict, seconds: float) -> str:
    totals = collections.defaultdict(lambda: [0, 0])
    for key, (name, running, queued, _) in after.items():
        start = before.get(key, (name, 0, 0, 0))
        totals[re.sub(r"[-\d]+$", "", name)][0] += (running - start[1]) / 1e7 / seconds
        totals[re.sub(r"[-\d]+$", "", name)][1] += (queued - start[2]) / 1e7 / seconds
    return " ".join(f"{name}:{running:.0f}/{queued:.0f}" for name, (running, queued) in sorted(totals.items(), key=lambda item: -item[1][0])[:9])


class CommitSampler:
    """Samples the wait events of the applications' statements. A wait for the WAL lock is named by its holder's."""

    def __init__(self, url: str):
        self.process = subprocess.Popen(["stdbuf", "-oL", "psql", "-AtX", url], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        self.process.stdin.write(ACTIVITY)
        self.process.stdin.close()
        self.samples = collections.defaultdict(list)
        threading.Thread(target=self.read_samples, daemon=True).start()

    def read_samples(self) -> None:
        for line in self.process.stdout:
            rows = [row.split(",") for row in line.split()]
            holder = next((row[4][3:] for row in rows if row[4].startswith("IO:WAL") and row[4] != "IO:WALRead"), "cpu")
            for pid, is_application, start, age_ms, event in rows:
                if is_application == "1":
                    self.samples[pid, start].append((float(age_ms), holder if event == "LWLock:WALWrite" else event.removeprefix("IO:")))

    def summarize(self) -> str:
        slow = [samples for samples in list(self.samples.values()) if samples[-1][0] >= SLOW_COMMIT_MS]
        events = collections.Counter(event for samples in slow for _, event in samples)
        return f"{len(slow)} slow: " + " ".join(f"{event} {100 * count // events.total()}%" for event, count in events.most_common(5))


def read_events(trace_directory: Path, pid: int) -> dict:
    events = collections.defaultdict(list)
    for line in (trace_directory / f"stages-{pid}").read_text().split("\n")[:-1]:
        name, value, micros = line.split()
        events[name].append((int(value), int(micros)))
    return events


def summarize_variants(trace_directory: Path, pids: dict, bench_pid: int, traces: list, start_s: float, end_s: float) -> None:
    """Omits the first 0.5 s of each period, and the end of the catch-up, when some offices are done."""
    variant_count = int(os.environ["TRACE_VARIANTS"])
    rows = [[event for event in read_events(trace_directory, pids[office])["rows"] if event[1] > start_s * 1e6] for office in ("head", "depot-2")]
    end_s = min([end_s] + [micros / 1e6 for events in rows if len(events) > 100 for micros in [events[len(events) * 97 // 100][1]]])
    commits = read_events(trace_directory, bench_pid)["commit-depot-2"]
    for variant in range(variant_count):

        def select_values(events) -> list:
            return sorted(value for value, micros in events if start_s + 1 < micros / 1e6 < end_s and micros // 3e6 % variant_count == variant and micros % 3e6 > 5e5)

        def format_values(values: list) -> str:
            return "/".join(f"{values[len(values) * percent // 100]:.1f}" for percent in (50, 90, 99)) if values else "-"

        seconds = max(1, len(select_values((0, step * 10000) for step in range(int(start_s * 100), int(end_s * 100))))) / 100
        live = format_values(select_values((trace[-1] - trace[0], trace[0] * 1000) for trace in traces))
        commit = format_values([nanos / 1e6 for nanos in select_values(commits)])
        print(f"variant {variant}: {seconds:.0f} s, rows/s {[round(sum(select_values(events)) / seconds) for events in rows]}, live {live}, commit {commit}")


def summarize_stages(trace_directory: Path, path_pids: list, start_s: float, end_s: float, traces: list) -> str:
    """Follows the oldest edit of each segment. Returns each stage's mean in ms: of all, and of the slowest 3%."""
    stages = []
    for index, pid in enumerate(path_pids):
        events = read_events(trace_directory, pid)
        names = ["edited", "captured", "logged"] if index == 0 else ["arrived", "handled", "logged"]
        stages += [(name, sorted(events[name])) for name in names + (["scheduled", "applied"] if index == len(path_pids) - 1 else ["sent"])]
    for counter, micros in stages[0][1]:
        indexes = [bisect.bisect_left(events, (counter, 0)) for _, events in stages]
        if start_s <= micros / 1e6 < end_s and all(index < len(events) for index, (_, events) in zip(indexes, stages)):
            traces.append([events[index][1] / 1000 for index, (_, events) in zip(indexes, stages)])
    traces.sort(key=lambda trace: trace[-1] - trace[0])
    slowest = traces[-max(1, len(traces) * 3 // 100) :]

    def compute_mean(selected: list, index: int) -> float:
        return sum(trace[index] - trace[index - 1] for trace in selected) / max(1, len(selected))

    return " ".join(f"{stages[index][0]} {compute_mean(traces, index):.0f}/{compute_mean(slowest, index):.0f}" for index in range(1, len(stages)))


def summarize_pauses(path: Path, start_s: float, end_s: float) -> str:
    pauses = [(float(ms), kind) for at, kind, ms in re.findall(r"\[(\d+)ms\].*Pause (\w+).* ([\d.]+)ms", path.read_text()) if start_s <= int(at) / 1000 < end_s]
    full_count = sum(kind == "Full" for _, kind in pauses)
    return f"gc {len(pauses)} ({full_count} full) {sum(ms for ms, _ in pauses):.0f}ms max {max(pauses, default=(0,))[0]:.0f}"


def format_phase(phase: dict) -> str:
    latency = phase["latency"]
    offices = [office for office in phase["offices"] if office["commit_latency"]["probe_count"]]
    commits = " ".join(f"{office['commit_latency']['mean_ms']:.1f}/{office['commit_latency']['p99_ms']:.0f}" for office in offices[-4:])
    cores = " ".join("+".join(f"{cpu / office['usage']['seconds']:.2f}" for cpu in map(office["usage"]["cpu_seconds"].get, ("agent", "backends", "wal_sender"))) for office in (phase["offices"][0], phase["offices"][-1]))
    return f"{phase['edits_per_second']:.0f}/s live {latency['p50_ms']:.0f}/{latency['p99_ms']:.0f} commits {commits} cores {cores}"


def main() -> None:
    if sys.argv[1] == "instrument":
        return instrument()
    trace_directory, core_count, options = Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3:]
    directory = trace_directory / "cluster"
    trace_directory.mkdir(parents=True)
    office_count = int(options[options.index("--offices") + 1])
    path = {2: ["head", "depot-1"], 3: ["depot-2", "head"]}.get(office_count, ["depot-2", "hub-2", "head", "hub-1", "depot-3"])
    channel = {2: 1, 3: 3}.get(office_count, 5)
    java_options = [f"-Dtrace.channel={channel}", f"-Dtrace.directory={trace_directory}", f"-Xlog:gc:file={trace_directory}/gc-%p:tm"]
    java_options += [f"-Dtrace.{name}={os.environ[f'TRACE_{name.upper()}']}" for name in ("origins", "variants") if f"TRACE_{name.upper()}" in os.environ]
    os.environ["ROWSHIP_JAVA_OPTIONS"] = f"-Dtrace.directory={trace_directory}"
    java_options += [f"-XX:ActiveProcessorCount={core_count}"] if core_count else []
    bench = subprocess.Popen(
        [ROOT / "bin/rowship", "bench", "--json", f"--directory={directory}", *options, *(f"--agent-java-option={option}" for option in java_options)],
        stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    first_line, last_line = ("Measuring", "Cutting") if os.environ.get("TRACE_PHASE") == "live" else ("Healing", "Every office has caught up")
    lines, report = [], []
    for line in bench.stderr:
        lines.append(line)
        if line.startswith("Web console"):
            offices = json.loads((directory / "cluster.json").read_text())["offices"]
            pids = {office: read_pid(directory, office, "agent") for office in offices}
            if core_count:
                pin_offices(directory, list(offices), core_count, bench.pid)
        elif line.startswith("Warming") and "TRACE_LOAD" in os.environ:
            load = start_load(trace_directory, offices[path[0]]["url"], offices[path[-1]]["url"])
        elif line.startswith(first_line):
            start_s = time.time()
            threads = {office: read_threads(pids[office]) for office in path}
            sampler = CommitSampler(offices["depot-2" if office_count > 2 else "head"]["admin_url"])
        elif line.startswith(last_line):
            end_s = time.time()
            sampler.process.terminate()
            if "TRACE_LOAD" in os.environ:
                load.terminate()
                rates = [float(rate) * LOAD_ROW_COUNT for rate in re.findall(r"([\d.]+) tps", load.stderr.read())]
                report.append(f"load rows/s: {[round(rate) for rate in rates[-4:]]}")
            report.append("commits: " + sampler.summarize())
            for office in path if os.environ.get("TRACE_THREADS") else []:
                report.append(f"{office} cpu/queued%: " + format_threads(threads[office], read_threads(pids[office]), end_s - start_s))
    output = bench.stdout.read()
    if bench.wait() != 0 and not output.startswith("{"):
        sys.exit("".join(lines[-8:]) + output[-600:])
    result = json.loads(output)
    print(f"catch-up {result['catch_up_seconds']:.1f} s, problems {str(result['problems'])[:100]}")
    print("before:", format_phase(result["before"]))
    print("during:", format_phase(result["during"]), *report, sep="\n")
    if (trace_directory / f"stages-{pids['head']}").exists():
        traces = []
        print("stages:", summarize_stages(trace_directory, [pids[office] for office in path], start_s, end_s, traces))
        if "TRACE_VARIANTS" in os.environ:
            summarize_variants(trace_directory, pids, bench.pid, traces, start_s, end_s)
    print("; ".join(summarize_pauses(trace_directory / f"gc-{pids[office]}", start_s, end_s) for office in path))
    shutil.rmtree(trace_directory)


if __name__ == "__main__":
    main()
