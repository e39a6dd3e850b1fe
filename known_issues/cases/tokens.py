"""Cases for token transfers."""

import sys

from harness import ITEM_SCHEMA, assert_equal, register_case, run_cases
from known import HUB_A, TWO_OFFICES, SmallCluster, build_seed_sql


def run_call_under_check(condition):
    with SmallCluster(TWO_OFFICES, ITEM_SCHEMA, ["item"], build_seed_sql(1), ["item"]) as cluster:
        for office in TWO_OFFICES:
            cluster.run_sql(office, f"ALTER TABLE item ADD CHECK ({condition}) NOT VALID")
        assert_equal(cluster.try_sql(HUB_A, """CALL rowship.acquire_token('item', '{"id": 1}', '10 s')"""), None, "the call's error")


@register_case
def check_token_of_violating_row():
    """An office can acquire the token of a row that violates a `NOT VALID` check."""
    run_call_under_check("value <> 'seed'")


@register_case
def check_token_of_violating_row_control():
    """The same if the row satisfies the check."""
    run_call_under_check("value <> ''")


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
