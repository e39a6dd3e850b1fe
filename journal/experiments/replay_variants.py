"""Times one office's catch-up of the heavy workload on chosen cores, with a new agent.

Usage: replay_variants.py create DIRECTORY BASE_PORT ROW_COUNT [cluster up options]
       replay_variants.py run DIRECTORY CHANGE_COUNT DEPOT_CORES HEAD_CORES [-JVM_OPTION | setting=value]...
Concurrent runs under one parent directory heal together if PARTY_COUNT is their number.
"""
import collections, glob, json, os, re, string, subprocess, sys, threading, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
import psycopg2

directory = Path(sys.argv[2])
inputs = Path(f'{directory}-input')


def run_rowship(*arguments, cores=None):
    prefix = ['taskset', '-c', cores] if cores else []
    subprocess.run([*prefix, 'bin/rowship', *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


def run_cluster(*arguments, cores=None):
    run_rowship('cluster', *arguments, '--directory', directory, cores=cores)


def open_cursor(office):
    connection = psycopg2.connect(json.loads((directory / 'cluster.json').read_text())['offices'][office]['admin_url'])
    connection.autocommit = True
    return connection.cursor()


def run_sql(cursor, *statements):
    for statement in statements:
        cursor.execute(statement)
    return cursor.fetchone()[0] if cursor.description else None


def list_server_pids(office):
    pid = (directory / office / 'postgres/postmaster.pid').read_text().split()[0]
    return [pid, *subprocess.getoutput(f'pgrep -P {pid}').split()]


def read_cpu_seconds():
    agent_pid = subprocess.check_output(['pgrep', '-f', f'run --directory {directory}/depot-1$'], text=True).strip()
    seconds = {}
    for pid in [agent_pid, *list_server_pids('depot-1')]:
        for task in map(Path, glob.glob(f'/proc/{pid}/task/*')):
            try:
                name = (task / ('comm' if pid == agent_pid else 'cmdline')).read_text()
                roles = {'Compiler': 'jit', 'VM Thread': 'gc', 'applier': 'scheduler', 'link': 'link', '': 'java'} if pid == agent_pid else {'walsender': 'sender', '': 'pg'}
                role = next(role for pattern, role in roles.items() if pattern in name)
                seconds[role, task] = int((task / 'schedstat').read_text().split()[0]) / 1e9
            except OSError:
                pass
    return seconds


def create_cluster(base_port, row_count, *options):
    run_rowship('bench', '--hosts', 'a,b', '--proxy-listen', 'c:1080', '--rows', row_count, '--write-files', inputs)
    config = inputs / 'network.yaml'
    config.write_text(re.sub(r' *address.*\n', '', config.read_text()))
    run_cluster('up', '--base-port', base_port, '--config', config, '--schema', inputs / 'schema.sql', '--seed', inputs / 'seed.sql',
                '--set', 'shared_buffers=3GB', '--set', 'max_wal_size=3GB', '--set', 'min_wal_size=1GB', *options)
    (inputs / 'row_count').write_text(row_count)


def write_backlog(round_index, change_count):
    row_count, delete_count = int((inputs / 'row_count').read_text()), change_count // 5
    first_deleted = round_index * delete_count
    first_remaining = first_deleted + delete_count
    template = string.Template(Path('cluster/src/main/resources/sql/freight_backlog.sql').read_text())
    scripts = [template.safe_substitute(
        update_count=3 * delete_count, delete_count=delete_count, transaction_rows=200, share_index=index, share_count=4,
        status='delivered', assignments=', destination_depot = (destination_depot + 1) % 40', has_hot_row='false',
        first_update=3 * first_deleted, first_insert=row_count + first_deleted + 1,
        updated_number=f'({first_remaining} + i % {row_count - first_remaining}) * 7416407 % {row_count} + 1',
        deleted_number=f'({first_deleted} + i) * 7416407 % {row_count} + 1').replace('$', '$$') for index in range(4)]
    settings = 'SET synchronous_commit = off; SET enable_seqscan = off; SET jit = off; SET plan_cache_mode = force_generic_plan'
    list(ThreadPoolExecutor(4).map(lambda script: run_sql(open_cursor('head'), settings, script), scripts))


def wait_for_marker(depot, number):
    while not run_sql(depot, f'SELECT count(*) FROM marker WHERE round = {number}'):
        time.sleep(0.02)


def measure_commits(latencies, stopped):
    cursor = open_cursor('depot-1')
    while not stopped.wait(0.005):
        start = time.time()
        run_sql(cursor, f'UPDATE customer SET revision = revision + 1 WHERE id = {len(latencies) + 1}')
        latencies.append(1000 * (time.time() - start))


def run_variant(change_count, depot_cores, head_cores, *options):
    head, depot = open_cursor('head'), open_cursor('depot-1')
    settings = ['wal_compression=lz4', *(option for option in options if option[0] != '-')]
    run_sql(depot, *(f'ALTER SYSTEM SET {setting}' for setting in settings), 'SELECT pg_reload_conf()')
    state_file = directory / '_cluster/state.json'
    state_file.write_text(json.dumps(json.loads(state_file.read_text()) | {'agent_java_options': [o for o in options if o[0] == '-']}))
    run_cluster('kill', 'depot-1', '--process', 'agent')
    run_cluster('start', 'depot-1', '--process', 'agent', cores=depot_cores)
    round_index = run_sql(head, 'SELECT count(*) / 2 FROM marker')
    run_sql(head, f'INSERT INTO marker VALUES ({2 * round_index}, 1)')
    wait_for_marker(depot, 2 * round_index)
    run_cluster('link', 'cut', 'depot-1')
    vacuum = ThreadPoolExecutor().submit(run_sql, depot, 'VACUUM ANALYZE shipment', 'CHECKPOINT', 'CREATE EXTENSION IF NOT EXISTS pg_prewarm',
        "SELECT pg_prewarm(oid) FROM pg_class WHERE relname ~ '^shipment' AND relkind IN ('r', 'i')")
    write_backlog(round_index, int(change_count))
    run_sql(head, f'INSERT INTO marker VALUES ({2 * round_index + 1}, 1)')
    vacuum.result()
    for pid in list_server_pids('depot-1'):
        subprocess.run(['taskset', '-pc', depot_cores, pid], capture_output=True)
    for pid in subprocess.check_output(['pgrep', '-f', f'{directory}/(head|_cluster/links.json)$'], text=True).split():
        subprocess.run(['taskset', '-apc', head_cores, pid], capture_output=True)
    (inputs / f'ready-{round_index}').touch()
    while len(list(directory.parent.glob(f'*-input/ready-{round_index}'))) < int(os.environ.get('PARTY_COUNT', 1)):
        time.sleep(0.05)
    time.sleep(2)
    start_cpu = read_cpu_seconds()
    log_end = run_sql(depot, 'SELECT coalesce(max(position), 0) FROM rowship.segment WHERE lane = 1')
    threading.Thread(target=run_cluster, args=('link', 'heal', 'depot-1')).start()
    while not run_sql(depot, f'SELECT max(position) > {log_end} + 20000 FROM rowship.segment WHERE lane = 1'):
        time.sleep(0.01)
    start, latencies, stopped = time.time(), [], threading.Event()
    threading.Thread(target=measure_commits, args=(latencies, stopped)).start()
    if 'PERF_FILE' in os.environ:
        subprocess.run(f'sleep 1; perf record -g -F 499 -o $PERF_FILE -p $(pgrep -d, -P {list_server_pids("depot-1")[0]}) -- sleep 3', shell=True)
    wait_for_marker(depot, 2 * round_index + 1)
    elapsed = time.time() - start
    stopped.set()
    cpu = collections.Counter()
    for key, seconds in read_cpu_seconds().items():
        cpu[key[0]] += seconds - start_cpu.get(key, 0)
    digest = "SELECT count(*) || ' ' || sum(hashint8(id + revision + destination_depot)) FROM shipment"
    assert run_sql(head, digest) == run_sql(depot, digest), 'the two copies differ'
    print(directory.name, f'{elapsed:.2f}s', *(f'{role} {seconds:.1f}' for role, seconds in sorted(cpu.items())),
          f'commit {sum(latencies) / len(latencies):.1f}/{sorted(latencies)[len(latencies) * 99 // 100]:.0f}ms', *options)


{'create': create_cluster, 'run': run_variant}[sys.argv[1]](*sys.argv[3:])
