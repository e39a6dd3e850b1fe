"""A migration's concurrent refresh that only another office reaches."""

import sys

from harness import assert_equal, register_case, run_cases
from operator_tools import SmallCluster

SCRIPT = """DO $$ BEGIN IF to_regclass('item_report') IS NOT NULL THEN REFRESH MATERIALIZED VIEW CONCURRENTLY item_report; END IF; END $$;
ALTER TABLE item ADD note text"""
VIEWS = """CREATE MATERIALIZED VIEW item_detail AS SELECT id FROM item WITH NO DATA;
CREATE MATERIALIZED VIEW item_report AS SELECT id FROM {} WITH NO DATA; CREATE UNIQUE INDEX ON item_report (id)"""


def run_refresh(source_name):
    with SmallCluster(["head", "hub-1"], "CREATE TABLE item (id int PRIMARY KEY)", ["item"], "INSERT INTO item VALUES (1)") as cluster:
        cluster.run_sql("hub-1", VIEWS.format(source_name))
        result = cluster.run_command("schema", "apply", cluster.write_file("migration.sql", SCRIPT), "--assume-current", check=False)
        if result.returncode == 0:
            cluster.assert_converged(15)
            assert_equal(cluster.run_sql("hub-1", "TABLE item_report"), [(1,)], "rows of item_report")


@register_case
def check_refresh_of_nested_view():
    """The migration is refused, or the office populates a view that reads another unpopulated view."""
    return run_refresh("item_detail")


@register_case
def check_refresh_of_nested_view_control():
    """The same if the view reads a table."""
    return run_refresh("item")


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
