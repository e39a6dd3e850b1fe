#!/usr/bin/python3
"""Cases for the operator's procedures."""

import sys
import time

from harness import assert_true, format_line, register_case, run_cases, wait_until
from operations_network import Network

TWO_OFFICES = {"head": None, "depot-1": "head"}
SCHEMA = """
CREATE TABLE item (id bigint PRIMARY KEY, value text);
CREATE TABLE rate (id int PRIMARY KEY, amount int);
CREATE TABLE invoice (id int PRIMARY KEY, value text);
INSERT INTO item SELECT id, 'seed' FROM generate_series(1, 5) id;
INSERT INTO rate SELECT id, 0 FROM generate_series(1, 5) id;
"""
TABLES = {"item": {}, "rate": {"token": True}}


def acquire_rate(office, rate_id=1):
    office.run_sql(f"""CALL rowship.acquire_token('rate', '{{"id": {rate_id}}}')""")


def run_retirement(is_interrupted):
    with Network(TWO_OFFICES, SCHEMA, TABLES) as network:
        head, depot = network["head"], network["depot-1"]
        acquire_rate(depot, 1)
        acquire_rate(depot, 2)
        update = "UPDATE rate SET amount = amount + 1 WHERE id = 2"
        with depot.server.open_connection() as connection:
            connection.autocommit = False
            connection.cursor().execute("UPDATE rate SET amount = 1 WHERE id = 1")
            process = head.start_command("office", "retire", "depot-1")
            wait_until(lambda: depot.try_sql(update), "the refusal of protected writes")
            if is_interrupted:
                process.terminate()
            connection.commit()
        process.communicate()
        deadline = time.monotonic() + 75
        while depot.try_sql(update) and depot.run_command("status", check=False).returncode == 0:
            assert_true(time.monotonic() < deadline, f"status exits with 0 at depot-1, and with {head.run_command('status', check=False).returncode} "
                                                     f"at head, while depot-1 refuses its rows: {format_line(depot.try_sql(update), 130)}")
            time.sleep(5)
        return "depot-1 writes again, or status reports it"


@register_case
def check_interrupted_retire_unreported():
    """After `office retire` is interrupted, the office writes its protected rows again, or `status` there reports that it cannot."""
    return run_retirement(is_interrupted=True)


@register_case
def check_interrupted_retire_unreported_control():
    """`status` at the office reports a complete retirement."""
    return run_retirement(is_interrupted=False)


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
