"""Cases for the size of version vectors."""

import random
import sys

from harness import ITEM_SCHEMA, register_case, run_cases
from operator_tools import SmallCluster

HUB = "hub-1"
PAIR = ["head", HUB]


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
