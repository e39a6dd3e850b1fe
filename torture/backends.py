"""Ends, suspends or blocks single backends of a PostgreSQL server on this host."""

import contextlib
import os
import random
import signal
import time

import psycopg2

from .connection import connect_cursor

# A terminated backend ends one session. A killed one makes the server reset its shared memory and recover.
SIGNALS = {"terminate_backend": signal.SIGTERM, "kill_backend": signal.SIGKILL}
MEAN_GAP_SECONDS = {"terminate_backend": 1.0, "kill_backend": 5.0}
AGENT_PROBABILITY = 0.8
BACKENDS_SQL = "SELECT pid FROM pg_stat_activity WHERE application_name = %s AND pid <> pg_backend_pid() ORDER BY pid"
STANDBY_WAIT_SECONDS = 2
WAITING_BACKENDS_SQL = "SELECT pid FROM pg_stat_activity WHERE query = 'COMMIT' AND wait_event = 'SyncRep'"


def signal_backends(admin_url: str, kind: str, duration_seconds: float, generator: random.Random) -> int:
    """Signals random backends of the agent and the clients during duration_seconds, and returns their count."""
    deadline = time.monotonic() + duration_seconds
    signal_count = 0
    while True:
        application_name = "rowship-agent" if generator.random() < AGENT_PROBABILITY else "torture"
        try:
            with connect_cursor(admin_url) as cursor:
                cursor.execute(BACKENDS_SQL, (application_name,))
                if rows := cursor.fetchall():
                    os.kill(generator.choice(rows)[0], SIGNALS[kind])
                    signal_count += 1
        except (psycopg2.Error, ProcessLookupError):  # The server is recovering, or the backend has exited.
            pass
        time.sleep(max(0.0, min(generator.expovariate(1 / MEAN_GAP_SECONDS[kind]), deadline - time.monotonic())))
        if time.monotonic() >= deadline:
            return signal_count


def hold_commits(admin_url: str, duration_seconds: float) -> int:
    """Keeps commits flushed but invisible for duration_seconds, and returns their count.

    All commits wait for an absent synchronous standby. Every second waiting backend is then suspended, and the
    standby is removed, so that the other sessions continue.
    """
    try:
        with connect_cursor(admin_url) as cursor, contextlib.ExitStack() as resumptions:

            def set_standby_names(names: str) -> None:
                cursor.execute("ALTER SYSTEM SET synchronous_standby_names = %s", (names,))
                cursor.execute("SELECT pg_reload_conf()")

            cursor.execute("SET synchronous_commit = local")
            set_standby_names("absent")
            time.sleep(STANDBY_WAIT_SECONDS)
            cursor.execute(WAITING_BACKENDS_SQL)
            process_ids = [row[0] for row in cursor.fetchall()[::2]]
            for process_id in process_ids:
                os.kill(process_id, signal.SIGSTOP)
                resumptions.callback(os.kill, process_id, signal.SIGCONT)
            set_standby_names("")
            time.sleep(max(0.0, duration_seconds - STANDBY_WAIT_SECONDS))
            return len(process_ids)
    except psycopg2.OperationalError:  # The server is still recovering from the previous fault.
        return 0


def hold_row_locks(admin_url: str, duration_seconds: float, generator: random.Random) -> int:
    """Blocks the changes of one other office for duration_seconds, and returns the number of locked rows."""
    with contextlib.suppress(psycopg2.Error), connect_cursor(admin_url) as cursor:
        cursor.execute("BEGIN; SELECT DISTINCT _origin >> 48 FROM stream EXCEPT SELECT rowship.next_key() >> 51 ORDER BY 1")
        if office_ids := cursor.fetchall():
            cursor.execute("SELECT FROM stream WHERE _origin >> 48 = %s FOR UPDATE SKIP LOCKED", generator.choice(office_ids))
            time.sleep(duration_seconds)
            return cursor.rowcount
    return 0
