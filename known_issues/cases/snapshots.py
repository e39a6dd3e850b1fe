"""Cases for the log's chunks and the size of version vectors."""

import random
import sys

from harness import ITEM_SCHEMA, ScenarioNotExercised, build_random_text_sql, register_case, run_cases, wait_until
from operator_tools import SmallCluster

HUB = "hub-1"
PAIR = ["head", HUB]


def run_damaged_chunk_case(damages_chunk):
    with SmallCluster(PAIR, ITEM_SCHEMA, ["item"]) as cluster:
        cluster.assert_converged()
        with cluster.open_connection(HUB) as maintenance:
            maintenance.cursor().execute("BEGIN; LOCK TABLE item")
            cluster.run_sql("head", f"INSERT INTO item SELECT g, {build_random_text_sql(2048, 'g')} FROM generate_series(1, 1000) g")
            wait_until(lambda: cluster.get_value(HUB, "SELECT count(parcel_id) FROM rowship.segment", is_admin=True),
                       "the transaction in the log of hub-1", 120, ScenarioNotExercised)
            cluster.run_command("cluster", "kill", HUB, "--process", "agent")
            maintenance.cursor().execute("ROLLBACK")
        if damages_chunk:
            cluster.run_sql(HUB, r"UPDATE rowship.part SET bytes = overlay(bytes PLACING '\xffffffff' FROM 1) WHERE part_index = 0", is_admin=True)
        cluster.run_command("cluster", "start", HUB)
        cluster.assert_converged(30)


@register_case
def check_damaged_unapplied_chunk():
    """An office requests a transaction again if its disk has damaged it before it was applied."""
    run_damaged_chunk_case(True)


@register_case
def check_damaged_unapplied_chunk_control():
    """The same without the damage."""
    run_damaged_chunk_case(False)


def encode_unsigned(*values):
    encoded = bytearray()
    for value in values:
        while value > 0x7f:
            encoded.append(value & 0x7f | 0x80)
            value >>= 7
        encoded.append(value)
    return bytes(encoded)


def run_database_starts_case(start_count):
    generator = random.Random(1)
    origins = sorted({(1 + index % 40) << 48 | generator.getrandbits(48) for index in range(start_count)})
    # Each origin has two bounds, the second as a difference.
    version_vector = encode_unsigned(len(origins)) + b"".join(
        encode_unsigned(origin, 2, 1, generator.randrange(100, 20_000_000_000)) for origin in origins)
    with SmallCluster(PAIR, ITEM_SCHEMA, ["item"]) as cluster:
        cluster.assert_converged()
        for office in PAIR:
            cluster.run_command("cluster", "kill", office, "--process", "agent")
            cluster.run_sql(office, f"INSERT INTO rowship.knowledge SELECT unnest('{{applied,floor}}'::text[]), decode('{version_vector.hex()}', 'hex')",
                            is_admin=True)
        for office in PAIR:
            cluster.run_command("cluster", "start", office)
        cluster.run_command("wait", "--timeout", "60s")


@register_case
def check_many_database_starts():
    """`rowship wait` succeeds after 500,000 database starts."""
    run_database_starts_case(500_000)


@register_case
def check_many_database_starts_control():
    """The same after 100,000."""
    run_database_starts_case(100_000)


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
