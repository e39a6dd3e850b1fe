"""Replays one prepared backlog of the heavy workload again and again, into a restored copy of a depot.

Usage: replay_restored.py prepare DIRECTORY ROWSHIP BASE_PORT ROW_COUNT CHANGE_COUNT [heavy | wide | narrow]
       replay_restored.py run DIRECTORY ROWSHIP [-JVM_OPTION | setting=value | sql:STATEMENT | perf:FILE | alone]...
POSTGRES_BIN selects the server. The head office keeps running, and keeps its log.
With narrow, each change is in conflict. Only `rowship bench native` compares the copies afterwards.
"""
import collections, glob, json, os, re, string, subprocess, sys, threading, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
import psycopg2

directory, rowship = Path(sys.argv[2]), sys.argv[3]
depot_directory, saved_directory = directory / 'depot-1', Path(f'{directory}-saved')
postgres_bin = os.environ.get('POSTGRES_BIN', '/usr/lib/postgresql/15/bin')
WIDE_ASSIGNMENT = ', note = ' + ' || '.join(7 * ["encode(sha512(float8send(random())), 'hex')"])


def run_command(*arguments, **options):
    subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.DEVNULL, **options)


def run_cluster(*arguments):
    run_command(rowship, 'cluster', *arguments, '--directory', directory)


def run_pg_ctl(*arguments):
    run_command(f'{postgres_bin}/pg_ctl', '-D', depot_directory / 'postgres', '-l', depot_directory / 'postgres/log', *arguments, user='postgres', cwd='/')


def open_cursor(office):
    connection = psycopg2.connect(json.loads((directory / 'cluster.json').read_text())['offices'][office]['admin_url'])
    connection.autocommit = True
    return connection.cursor()


def run_sql(cursor, *statements):
    for statement in statements:
        cursor.execute(statement)
    return cursor.fetchall() if cursor.description else None


def read_cpu_seconds(agent_pid):
    postmaster_pid = (depot_directory / 'postgres/postmaster.pid').read_text().split()[0]
    agent_roles = {'Compiler': 'jit', 'VM Thread': 'gc', 'applier': 'sched', 'apply-worker': 'worker', 'link': 'link', '': 'java'}
    server_roles = {'walsender': 'sender', 'rowship': 'backends', 'postgres postgres': 'probe', 'autovacuum': 'vacuum', '': 'bg'}
    seconds = {}
    for pid in [agent_pid, *subprocess.getoutput(f'pgrep -P {postmaster_pid}').split()]:
        for task in map(Path, glob.glob(f'/proc/{pid}/task/*')):
            try:
                name = (task / ('comm' if pid == agent_pid else 'cmdline')).read_text()
                role = next(role for pattern, role in (agent_roles if pid == agent_pid else server_roles).items() if pattern in name)
                seconds[role, task] = int((task / 'schedstat').read_text().split()[0]) / 1e9
            except OSError:
                pass
    seconds['idle', 0] = sum(map(int, Path('/proc/stat').read_text().split()[4:6])) / 100
    seconds['steal', 0] = int(Path('/proc/stat').read_text().split()[8]) / 100
    return seconds


def prepare_backlog(base_port, row_count, change_count, workload='heavy'):
    inputs = Path(f'{directory}-input')
    run_command(os.environ.get('BENCH_ROWSHIP', rowship), 'bench', '--workload', workload, '--hosts', 'a,b', '--proxy-listen', 'c:1080', '--rows', row_count, '--write-files', inputs)
    config = inputs / 'network.yaml'
    config.write_text(re.sub(r' *address.*\n', '', config.read_text()))
    run_cluster('up', '--base-port', base_port, '--config', config, '--schema', inputs / 'schema.sql', '--seed', inputs / 'seed.sql', '--postgres-bin', postgres_bin,
                '--set', 'shared_buffers=1GB', '--set', 'max_wal_size=2GB', '--set', 'min_wal_size=1GB', '--set', 'wal_compression=lz4')
    head = open_cursor('head')
    run_sql(head, "UPDATE rowship.retention SET recent_log_bytes = pg_size_bytes('4GB')")
    run_cluster('link', 'cut', 'depot-1')
    row_count, delete_count = int(row_count), 0 if workload == 'narrow' else int(change_count) // 5
    template = string.Template(Path(os.environ.get('BACKLOG_SQL', 'cluster/src/main/resources/sql/freight_backlog.sql')).read_text())
    scripts = [template.safe_substitute(
        update_count=int(change_count) - 2 * delete_count, delete_count=delete_count, transaction_rows=50, share_index=index, share_count=4,
        status='delivered', extra_changes='', assignments=', destination_depot = (destination_depot + 1) % 40' + (WIDE_ASSIGNMENT if workload == 'wide' else ''), has_hot_row='false', updates_customer='false',
        first_update=0, first_insert=row_count + 1, updated_number=f'({delete_count} + i) * 7416407 % {row_count} + 1',
        deleted_number=f'i * 7416407 % {row_count} + 1').replace('$', '$$') for index in range(4)]
    settings = 'SET synchronous_commit = off; SET enable_seqscan = off; SET jit = off; SET plan_cache_mode = force_generic_plan'
    for office in ['depot-1', 'head'] if workload == 'narrow' else ['head']:
        list(ThreadPoolExecutor(4).map(lambda script: run_sql(open_cursor(office), settings, script), scripts))
    run_sql(head, 'INSERT INTO marker VALUES (1, 1)', 'VACUUM ANALYZE shipment')
    if workload != 'narrow':
        run_sql(head, 'SET session_replication_role = replica', 'TRUNCATE shipment', 'CHECKPOINT')
    run_sql(open_cursor('depot-1'), 'VACUUM ANALYZE', 'CREATE EXTENSION pg_prewarm', 'CREATE EXTENSION pg_stat_statements')
    run_cluster('kill', 'depot-1', '--process', 'agent')
    run_pg_ctl('stop')
    depot_directory.rename(saved_directory)
    print('prepared')


def sample_waits(latencies, waits, stopped):
    cursor = open_cursor('depot-1')
    while not stopped.wait(0.02):
        start = time.time()
        run_sql(cursor, "INSERT INTO audit DEFAULT VALUES")
        latencies.append(1000 * (time.time() - start))
        if len(latencies) % 4 == 0:
            waits.update(event for event, in run_sql(cursor, "SELECT coalesce(wait_event, 'cpu') FROM pg_stat_get_activity(NULL) WHERE xact_start IS NOT NULL AND application_name = 'rowship-agent'"))


def run_variant(*options):
    run_command('rm', '-rf', depot_directory)
    run_command('cp', '-a', saved_directory, depot_directory)
    settings = ['shared_buffers=4GB', 'max_wal_size=9GB', 'wal_compression=lz4', 'shared_preload_libraries=pg_stat_statements']
    (depot_directory / 'postgres/postgresql.auto.conf').write_text('\n'.join(settings + [option for option in options if re.match(r'\w+=', option)]) + '\n')
    run_pg_ctl('start')
    depot = open_cursor('depot-1')
    run_sql(depot, "SELECT pg_prewarm(oid) FROM pg_class WHERE relname ~ '^shipment' AND relkind IN ('r', 'i')")
    if 'alone' in options:
        run_command('sync', '-f', directory)
        url = json.loads((directory / 'cluster.json').read_text())['offices']['depot-1']['admin_url']
        print(*options, subprocess.getoutput(f'bash {Path(__file__).parent}/postgres_alone.sh {url}'), '|')
        run_pg_ctl('stop', '-m', 'immediate')
        return
    agent = subprocess.Popen([rowship, 'run', '--directory', depot_directory], stdout=open(f'{directory}.log', 'w'), stderr=subprocess.STDOUT,
                             env=os.environ | {'ROWSHIP_JAVA_OPTIONS': ' '.join(option for option in options if option[0] == '-')})
    try:
        run_command('sync', '-f', directory)
        time.sleep(3)
        # The restore requests a comparison, which an ordinary catch-up does not have.
        for cursor in depot, open_cursor('head'):
            run_sql(cursor, 'UPDATE rowship.anti_entropy SET run_interval = NULL; DELETE FROM rowship.comparison_request')
        variant_cursor = open_cursor('depot-1')
        run_sql(variant_cursor, *(option[4:] for option in options if option.startswith('sql:')))
        (log_end, wal_start), = run_sql(depot, 'SELECT pg_stat_statements_reset()', 'SELECT coalesce(max(position), 0), pg_current_wal_lsn() FROM rowship.segment WHERE lane = 1')
        start_cpu = read_cpu_seconds(agent.pid)
        threading.Thread(target=run_cluster, args=('link', 'heal', 'depot-1')).start()
        while not run_sql(depot, f'SELECT 1 FROM rowship.segment WHERE lane = 1 AND position > {log_end} + 20000 LIMIT 1'):
            assert agent.poll() is None, 'the agent has ended'
            time.sleep(0.01)
        start_cpu['idle', 0] = read_cpu_seconds(agent.pid)['idle', 0]
        start, latencies, waits, stopped = time.time(), [], collections.Counter(), threading.Event()
        sampler = threading.Thread(target=sample_waits, args=(latencies, waits, stopped))
        sampler.start()
        profilers = [subprocess.Popen(['perf', 'record', '-q', '-C', ','.join(map(str, os.sched_getaffinity(0))), '-F', '1999', '-o', option[5:]]) for option in options if option.startswith('perf:')]
        while not run_sql(depot, 'SELECT 1 FROM marker'):
            time.sleep(0.03)
        elapsed = time.time() - start
        cpu = collections.Counter()
        for key, seconds in read_cpu_seconds(agent.pid).items():
            cpu[key[0]] += seconds - start_cpu.get(key, 0)
        stopped.set()
        sampler.join()
        for profiler in profilers:
            profiler.send_signal(2)
        print(Path(rowship).parts[-3], *(option[:60] for option in options), f'{elapsed:.2f}s |', *(f'{role} {seconds:.1f}' for role, seconds in sorted(cpu.items())),
              f'commit {sum(latencies) / len(latencies):.1f}/{sorted(latencies)[len(latencies) * 99 // 100]:.0f}ms',
              'rss', re.search(r'VmHWM:\s*(\d+)', Path(f'/proc/{agent.pid}/status').read_text())[1], 'wal', run_sql(depot, f"SELECT pg_size_pretty(pg_current_wal_lsn() - '{wal_start}')")[0][0],
              '|', *(f'{event} {4 * count / len(latencies):.2f}' for event, count in waits.most_common(6)))
        if profilers:
            for row in run_sql(depot, "SELECT calls, round(total_exec_time), rows, wal_records, left(query, 70) FROM pg_stat_statements ORDER BY 2 DESC LIMIT 10"):
                print('  ', *row)
    finally:
        agent.terminate()
        agent.wait()
        run_cluster('link', 'cut', 'depot-1')
        run_pg_ctl('stop', '-m', 'immediate')
        run_command('rm', '-rf', depot_directory)


{'prepare': prepare_backlog, 'run': run_variant}[sys.argv[1]](*sys.argv[4:])
