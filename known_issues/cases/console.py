"""Cases for the values that the console shows, through its HTTP API."""

import json
import re
import sys
import urllib.request

from harness import assert_equal, assert_exercised, register_case, run_cases
from operator_tools import HUB_A, SmallCluster

PAIR = ["head", HUB_A]
SCHEMA = "CREATE TABLE parcel (id int PRIMARY KEY, note text, slots int[]);"
SEED = "INSERT INTO parcel VALUES (1, 'seed', '[0:1]={1,2}');"


def call_console(cluster, endpoint, body):
    """Sends body to the head office's console, and returns the decoded response."""
    directory = next((cluster.directory / "head").rglob("admin.token")).parent
    address = re.search(r'admin_listen:\s*"?([\d.:]+)', (directory / "office.yaml").read_text())[1]
    request = urllib.request.Request(
        f"http://{address}/api/v1/console/{endpoint}", json.dumps(body).encode(),
        {"Authorization": "Bearer " + (directory / "admin.token").read_text().strip()})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=120) as response:
        return json.load(response)


def create_conflict(cluster):
    """Returns the ID of a conflict whose winner has the note 'winner'."""
    cluster.cut_link(HUB_A)
    cluster.run_sql("head", "UPDATE parcel SET note = 'loser'")
    cluster.run_sql(HUB_A, "UPDATE parcel SET note = 'draft'", "UPDATE parcel SET note = 'winner'")
    cluster.heal_link(HUB_A)
    cluster.assert_converged()
    conflict_ids = cluster.run_sql("head", "SELECT conflict_id FROM rowship.conflict WHERE state = 'open' AND losing_office = 'head'")
    assert_exercised(len(conflict_ids) == 1, f"expected one open loser of head, got {conflict_ids}")
    return conflict_ids[0][0]


def get_winning_slots(cluster, conflict_id):
    columns = call_console(cluster, "conflict", conflict_id)["comparison"]["columns"]
    return next(column["winning_value"] for column in columns if column["name"] == "slots")


@register_case
def check_resolved_winner_array_bounds():
    """The console shows the same array bounds of a winner before and after the resolution."""
    with SmallCluster(PAIR, SCHEMA, ["parcel"], SEED) as cluster:
        conflict_id = create_conflict(cluster)
        assert_exercised(get_winning_slots(cluster, conflict_id) == "[0:1]={1,2}", "the open conflict lacks the array's bounds")
        cluster.run_sql("head", f"SELECT rowship.resolve_conflict({conflict_id}, 'loser')")
        assert_equal(get_winning_slots(cluster, conflict_id), "[0:1]={1,2}", "slots of the replaced winner")


@register_case
def check_preview_omits_json_null():
    """A preview lists a row whose JSON null the resolution's trigger replaces with NULL."""
    schema = SCHEMA + """
        CREATE TABLE label (id int PRIMARY KEY, layout jsonb);
        CREATE FUNCTION clear_layout() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN UPDATE public.label SET layout = NULL; RETURN NULL; END $$;
        CREATE TRIGGER clear_layout AFTER UPDATE ON parcel FOR EACH ROW
          WHEN (OLD.note = 'winner' AND NEW.note = 'loser') EXECUTE FUNCTION clear_layout();"""
    with SmallCluster(PAIR, schema, ["parcel", "label"], SEED + "INSERT INTO label VALUES (1, 'null');") as cluster:
        conflict_id = create_conflict(cluster)
        preview = call_console(cluster, "preview", {"conflict_id": conflict_id, "keep": "LOSER"})
        cluster.run_sql("head", f"SELECT rowship.resolve_conflict({conflict_id}, 'loser')")
        assert_exercised(cluster.get_value("head", "SELECT layout IS NULL FROM label"), "the trigger did not change label")
        assert_equal(preview["row_count"], 2, "rows in the preview")


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
