"""Prints a receiver's CPU time and WAL for updates of rows with a jsonb document of about 6 kB. Usage: document_updates.py ROWSHIP"""
import json, subprocess, sys, tempfile, time
from pathlib import Path

ROW_COUNT = 10000
DOCUMENT = "(SELECT jsonb_object_agg('key_' || k, 'value ' || left(md5(random()::text || id), 8) || ' of the document') FROM generate_series(1, 150) k)"
root = Path(tempfile.mkdtemp())


def run_cluster(*arguments):
    subprocess.run([sys.argv[1], 'cluster', *arguments, f'--directory={root}/cluster'], check=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def run_sql(office, statement):
    url = json.loads((root / 'cluster/cluster.json').read_text())['offices'][office]['admin_url']
    return subprocess.check_output(['psql', '-qAt', url, '-c', statement], text=True).strip()


def read_usage():
    pids = run_sql('depot', "SELECT pid FROM pg_stat_activity WHERE application_name = 'rowship-agent' AND backend_type = 'client backend'").split()
    return {pid: int(Path(f'/proc/{pid}/schedstat').read_text().split()[0]) for pid in pids}, int(run_sql('depot', "SELECT pg_current_wal_insert_lsn() - '0/0'"))


def measure_update(table, assignments, revision):
    start_nanos, start_lsn = read_usage()
    run_sql('head', f'''DO $$ BEGIN FOR n IN 0..{ROW_COUNT // 100 - 1} LOOP
        UPDATE {table} SET revision = {revision}{assignments} WHERE id BETWEEN 100 * n AND 100 * n + 99; COMMIT; END LOOP; END $$''')
    while run_sql('depot', f'SELECT revision FROM {table} WHERE id = {ROW_COUNT - 1}') != str(revision):
        time.sleep(0.3)
    nanos, lsn = read_usage()
    return f'{sum(value - start_nanos.get(pid, 0) for pid, value in nanos.items()) / 1000 / ROW_COUNT:.0f} us {(lsn - start_lsn) // ROW_COUNT} B'


root.chmod(0o777)
(root / 'config').write_text('offices:\n  head: {id: 1}\n  depot: {id: 2, parent: head}\ntables:\n  document: {}\n  indexed: {}\n')
(root / 'schema').write_text('''CREATE TABLE document (id int PRIMARY KEY, revision int, body jsonb) WITH (fillfactor = 50);
    CREATE TABLE indexed (LIKE document INCLUDING ALL) WITH (fillfactor = 50); CREATE INDEX ON indexed USING gin (body jsonb_path_ops)''')
(root / 'seed').write_text(f'INSERT INTO document SELECT id, 0, {DOCUMENT} FROM generate_series(0, {ROW_COUNT - 1}) id; INSERT INTO indexed TABLE document')
run_cluster('up', f'--config={root}/config', f'--schema={root}/schema', f'--seed={root}/seed', '--set=shared_buffers=1GB', '--set=max_wal_size=8GB')
try:
    print('unchanged:', measure_update('document', '', 1), '| unchanged, GIN index:', measure_update('indexed', '', 1),
          '| changed:', measure_update('document', ", body = body || '{\"key_1\": 1}'", 2))
finally:
    run_cluster('down')
    subprocess.run(['rm', '-r', root])
