"""Regression cases for stress: work that exhausts an agent's heap or stalls replication."""

import sys
import time

from harness import ITEM_SCHEMA, Cluster, assert_true, build_random_text_sql, register_case, run_cases, wait_until

HEAD, HUB = "head", "hub-1"


class TwoOfficeCluster(Cluster):
    def __init__(self, *arguments, **keyword_arguments):
        super().__init__(*arguments, **keyword_arguments)
        self.offices = [HEAD, HUB]


def run_update_of_import(index_sql):
    schema = f"CREATE TABLE scan (id bigint, scanned_at timestamptz, state text, PRIMARY KEY (id, scanned_at)); {index_sql}"
    seed = "INSERT INTO scan SELECT g, timestamptz '2026-01-01' + g * interval '1 s', 'done' FROM generate_series(1, 600000) g;"
    with TwoOfficeCluster(schema, ["scan"], seed) as cluster:
        for office in cluster.offices:
            cluster.run_sql(office, "VACUUM ANALYZE scan")
        # The import is below autovacuum's threshold for an analyze, which is 10% of the table.
        cluster.run_sql(HEAD, "INSERT INTO scan SELECT -g, now(), 'new' FROM generate_series(1, 50000) g")
        cluster.assert_converged()
        cluster.run_sql(HEAD, "UPDATE scan SET state = 'done' WHERE state = 'new'")
        start_time = time.monotonic()
        cluster.assert_converged(120)
        elapsed_seconds = time.monotonic() - start_time
        # A fast machine can do the quadratic work in time. An idle backend reports its statistics within 10 s.
        time.sleep(11)
        entry_count = cluster.get_value(HUB, "SELECT sum(idx_tup_read) FROM pg_stat_user_indexes WHERE relname = 'scan'", is_admin=True)
        assert_true(entry_count < 50_000_000, f"{HUB} read {entry_count} index entries to update 50,000 rows")
        return f"convergence in {elapsed_seconds:.1f} s; {entry_count} index entries read"


@register_case
def check_secondary_index_probe():
    """An update of 50,000 rows with one timestamp converges within 2 minutes, although that key column has its own index."""
    return run_update_of_import("CREATE INDEX ON scan (scanned_at);")


@register_case
def check_secondary_index_probe_control():
    """It converges without that index."""
    return run_update_of_import("")


def run_log_retention(transaction_count):
    limit_bytes, row_count = 1_000_000, 40_000
    with TwoOfficeCluster(ITEM_SCHEMA, ["item"]) as cluster:
        for office in cluster.offices:
            cluster.run_sql(office, f"UPDATE rowship.retention SET recent_log_bytes = {limit_bytes}", is_admin=True)
        cluster.run_sql(HEAD, *[f"INSERT INTO item (value) SELECT {build_random_text_sql(1024, f'g + {row_count * index}')} "
                                f"FROM generate_series(1, {row_count // transaction_count}) g" for index in range(transaction_count)])
        cluster.run_sql(HEAD, "INSERT INTO item (value) VALUES ('later')")
        cluster.assert_converged()
        # The manual allows 4 MB more for each office that writes.
        wait_until(lambda: all(cluster.get_value(office, "SELECT coalesce(sum(length(bytes)), 0) FROM rowship.part", is_admin=True)
                               <= limit_bytes + (4 << 20) for office in cluster.offices),
                   f"20 MB of delivered segments to shrink to recent_log_bytes = {limit_bytes}", 60)
        return "the delivered segments were deleted"


@register_case
def check_recent_log_limit():
    """A delivered transaction that is larger than recent_log_bytes leaves the log."""
    return run_log_retention(1)


@register_case
def check_recent_log_limit_control():
    """The same rows leave the log if they are 40 transactions."""
    return run_log_retention(40)


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
