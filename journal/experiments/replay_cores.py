"""Repeats a catch-up between two running offices, and prints what each thread and connection did.

Usage: replay_cores.py ROWSHIP WORKLOAD ROW_COUNT CHANGE_COUNT TRANSACTION_ROWS VARIANT...
A variant that starts with - restarts the depot's agent with those JVM options. Any other is written to $TMPDIR/rowship-variant,
for an experimental build to read, and is followed by one catch-up.
"""
import collections, json, os, re, string, subprocess, sys, tempfile, threading, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
import psycopg2

rowship, workload, *numbers = sys.argv[1:6]
row_count, change_count, transaction_rows = map(int, numbers)
root = Path(tempfile.mkdtemp())
directory = root / 'cluster'
WIDE_ASSIGNMENT = ', note = ' + ' || '.join(7 * ["encode(sha512(float8send(random())), 'hex')"])


def run_rowship(*arguments):
    subprocess.run([rowship, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def run_cluster(*arguments):
    run_rowship('cluster', *arguments, '--directory', directory)


def open_cursor(office):
    connection = psycopg2.connect(json.loads((directory / 'cluster.json').read_text())['offices'][office]['admin_url'])
    connection.autocommit = True
    return connection.cursor()


def run_sql(cursor, *statements):
    for statement in statements:
        cursor.execute(statement)
    return cursor.fetchall() if cursor.description else None


def read_cpu_seconds():
    postmaster_pid = (directory / 'depot-1/postgres/postmaster.pid').read_text().split()[0]
    seconds = {}
    for pid in subprocess.getoutput(f'pgrep -P {postmaster_pid}; pgrep -f "Main run.*{directory}"').split():
        try:
            command = Path(f'/proc/{pid}/cmdline').read_text()
            for task in Path(f'/proc/{pid}/task').iterdir():
                role = ('WS' if 'walsender' in command else 'PG') if command.startswith('postgres') else (
                    ('' if 'depot-1' in command else 'h:') + re.sub(r'apply-|[- ].*\n|\n', '', (task / 'comm').read_text()))
                seconds[task] = role, int((task / 'schedstat').read_text().split()[0]) / 1e9
        except OSError:
            pass
    return seconds


def write_backlog(run_index):
    delete_count = change_count // 5 if workload in ('heavy', 'wide') else 0
    update_count = change_count - 2 * delete_count
    assignments = '' if workload == 'light' else ', destination_depot = (destination_depot + 1) % 40'
    template = string.Template(Path('cluster/src/main/resources/sql/freight_backlog.sql').read_text())
    scripts = [template.safe_substitute(
        update_count=update_count, delete_count=delete_count, transaction_rows=transaction_rows, share_index=index, share_count=8, status='delivered',
        extra_changes='', assignments=assignments + (WIDE_ASSIGNMENT if workload == 'wide' else ''), has_hot_row='false', updates_customer='false',
        first_update=0, first_insert=row_count + 1 + run_index * delete_count,
        updated_number=f'({row_count - update_count} + i) * 7416407 % {row_count} + 1',
        deleted_number=f'({run_index * delete_count} + i) * 7416407 % {row_count} + 1').replace('$', '$$') for index in range(8)]
    settings = 'SET synchronous_commit = off; SET enable_seqscan = off; SET jit = off; SET plan_cache_mode = force_generic_plan'
    list(ThreadPoolExecutor(8).map(lambda script: run_sql(open_cursor('head'), settings, script), scripts))


def measure_catch_up(run_index, variant):
    Path(tempfile.gettempdir(), 'rowship-variant').write_text(variant)
    head, depot = open_cursor('head'), open_cursor('depot-1')
    row_total = 'SELECT coalesce(max(row_total), 0) FROM (SELECT row_total FROM rowship.segment WHERE lane = 1 ORDER BY position DESC LIMIT 1) s'
    run_cluster('link', 'cut', 'depot-1')
    (head_start,), (depot_start,) = run_sql(head, row_total) + run_sql(depot, row_total)
    vacuum = threading.Thread(target=run_sql, args=(depot, 'VACUUM ANALYZE shipment', 'CHECKPOINT'))
    vacuum.start()
    write_backlog(run_index)
    run_sql(head, f'INSERT INTO marker VALUES ({run_index}, 1)')
    while run_sql(head, row_total)[0][0] - head_start <= change_count:
        time.sleep(0.05)
    run_sql(head, 'CHECKPOINT')
    vacuum.join()
    start_cpu = read_cpu_seconds()
    threading.Thread(target=run_cluster, args=('link', 'heal', 'depot-1')).start()
    while run_sql(depot, row_total)[0][0] == depot_start:
        time.sleep(0.005)
    start, logged_seconds, waits, sample_count = time.time(), 0, collections.Counter(), 0
    while not run_sql(depot, f'SELECT 1 FROM marker WHERE round = {run_index}'):
        if run_sql(depot, row_total)[0][0] - depot_start <= change_count:
            logged_seconds = time.time() - start
        waits.update(event for event, in run_sql(depot, """SELECT coalesce(wait_event, 'cpu') FROM pg_stat_get_activity(NULL)
            WHERE xact_start IS NOT NULL AND application_name = 'rowship-agent'"""))
        sample_count += 1
        time.sleep(0.01)
    elapsed, cpu = time.time() - start, collections.Counter()
    # A pooled thread changes its name with its task.
    for task, (role, seconds) in read_cpu_seconds().items():
        cpu[role] += seconds - start_cpu.get(task, (role, 0))[1]
    print(f'{variant} {elapsed:.2f} L{logged_seconds:.1f}', *(f'{role[:4]}{seconds:.1f}' for role, seconds in cpu.most_common(9) if seconds > 0.15),
          '|', *(f'{event[:7]}{count / sample_count:.1f}' for event, count in waits.most_common(4)), flush=True)


root.chmod(0o777)
run_rowship('bench', '--workload', workload, '--hosts', 'a,b', '--proxy-listen', 'c:1080', '--rows', row_count, '--write-files', root / 'input')
config = root / 'input/network.yaml'
config.write_text(re.sub(r' *address.*\n', '', config.read_text()))
run_cluster('up', '--config', config, '--schema', root / 'input/schema.sql', '--seed', root / 'input/seed.sql',
            *(f'--set={setting}' for setting in os.environ.get('SETTINGS', 'shared_buffers=8GB max_wal_size=16GB min_wal_size=8GB wal_compression=lz4').split()))
agent = None
try:
    for office in 'head', 'depot-1':
        run_sql(open_cursor(office), 'UPDATE rowship.anti_entropy SET run_interval = NULL')
    for run_index, variant in enumerate(sys.argv[6:]):
        if variant[0] != '-':
            measure_catch_up(run_index, variant)
            continue
        agent.terminate() or agent.wait() if agent else run_cluster('kill', 'depot-1', '--process', 'agent')
        agent = subprocess.Popen([rowship, 'run', '--directory', directory / 'depot-1'], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
                                 env=os.environ | {'ROWSHIP_JAVA_OPTIONS': variant})
finally:
    if agent:
        agent.terminate()
        agent.wait()
    run_cluster('down')
    subprocess.run(['rm', '-r', root])
