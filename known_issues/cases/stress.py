"""Regression cases for stress: work that exhausts an agent's heap or stalls replication."""

import sys
import time

from harness import Cluster, assert_true, register_case, run_cases

HEAD, HUB = "head", "hub-1"


class TwoOfficeCluster(Cluster):
    def __init__(self, *arguments, **keyword_arguments):
        super().__init__(*arguments, **keyword_arguments)
        self.offices = [HEAD, HUB]


def run_update_of_import(index_sql):
    schema = f"CREATE TABLE scan (id bigint, scanned_at timestamptz, state text, gate int DEFAULT 0, PRIMARY KEY (id, scanned_at, gate)); {index_sql}"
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
    """An update of 50,000 rows with one timestamp converges within 2 minutes, although an index has two of the three key columns."""
    return run_update_of_import("CREATE INDEX ON scan (scanned_at, gate);")


@register_case
def check_secondary_index_probe_control():
    """It converges without that index."""
    return run_update_of_import("")


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
