"""Ends single backends of a PostgreSQL server on this host."""

import os
import random
import signal
import time

import psycopg2

from .connection import open_cursor

# A terminated backend ends one session. A killed one makes the server reset its shared memory and recover.
SIGNALS = {"terminate_backend": signal.SIGTERM, "kill_backend": signal.SIGKILL}
MEAN_GAP_SECONDS = {"terminate_backend": 1.0, "kill_backend": 5.0}
AGENT_PROBABILITY = 0.8
BACKENDS_SQL = "SELECT pid FROM pg_stat_activity WHERE application_name = %s AND pid <> pg_backend_pid() ORDER BY pid"


def signal_backends(admin_url: str, kind: str, duration_seconds: float, generator: random.Random) -> int:
    """Signals random backends of the agent and the clients during duration_seconds, and returns their count."""
    deadline = time.monotonic() + duration_seconds
    signal_count = 0
    while True:
        application_name = "rowship-agent" if generator.random() < AGENT_PROBABILITY else "torture"
        try:
            cursor = open_cursor(admin_url)
            try:
                cursor.execute(BACKENDS_SQL, (application_name,))
                if rows := cursor.fetchall():
                    os.kill(generator.choice(rows)[0], SIGNALS[kind])
                    signal_count += 1
            finally:
                cursor.connection.close()
        except (psycopg2.Error, ProcessLookupError):  # The server is recovering, or the backend has exited.
            pass
        time.sleep(max(0.0, min(generator.expovariate(1 / MEAN_GAP_SECONDS[kind]), deadline - time.monotonic())))
        if time.monotonic() >= deadline:
            return signal_count
