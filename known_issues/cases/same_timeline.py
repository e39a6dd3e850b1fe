"""Cases for a database URL that is switched to a copy of the server while the old one runs."""

import sys

from harness import ITEM_SCHEMA, assert_true, find_free_ports, register_case, run_cases
from known import HUB_A, SmallCluster, build_seed_sql, create_base_backup, get_item_value, update_items
from restores import TcpProxy, get_hub_port, start_hub_server


def run_switch(is_promoted):
    with SmallCluster(("head",), ITEM_SCHEMA, ["item"], build_seed_sql(1)) as cluster:
        cluster.join_office(HUB_A)
        primary_port = get_hub_port(cluster)
        proxy = TcpProxy(primary_port)
        settings_file = cluster.added_directories[HUB_A] / "office.yaml"
        settings_file.write_text(settings_file.read_text().replace(f":{primary_port}/", f":{proxy.port}/"))
        cluster.start_added_agent(HUB_A)
        cluster.assert_converged()
        copy_directory, copy_port = create_base_backup(cluster, HUB_A, "copy"), find_free_ports(1)[0]
        if is_promoted:
            cluster.run_server_program("touch", copy_directory / "standby.signal")
        start_hub_server(cluster, copy_directory, copy_port)
        if is_promoted:
            cluster.run_server_program(cluster.postgres_bin / "pg_ctl", "-D", copy_directory, "promote")
        proxy.target_port = copy_port
        cluster.urls[HUB_A] = {key: url.replace(f":{primary_port}/", f":{copy_port}/") for key, url in cluster.urls[HUB_A].items()}
        update_items(cluster, HUB_A, "switched", [1])
        exit_codes = [cluster.run_command("wait", "--timeout", "60s", check=False).returncode for _ in range(3)]
        assert_true(exit_codes[-1] != 0 or get_item_value(cluster, "head", 1) == "switched",
                    f"`wait` exited with {exit_codes} although the head office lacks the new server's edit")
        return f"`wait` exited with {exit_codes}"


@register_case
def check_switch_to_same_timeline():
    """`wait` passes only with the edits of a restored base backup to which the URL leads, although the old server still runs."""
    return run_switch(is_promoted=False)


@register_case
def check_switch_to_same_timeline_control():
    """The same if the copy is promoted."""
    return run_switch(is_promoted=True)


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
