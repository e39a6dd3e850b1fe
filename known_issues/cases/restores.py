"""Cases for an office whose database server is replaced: by a standby, a base backup or a dump."""

import contextlib
import shutil
import socket
import sys
import threading
import urllib.parse

from harness import ITEM_SCHEMA, CheckFailed, assert_true, find_free_ports, register_case, run_cases
from known import (
    HUB_A, SmallCluster, build_seed_sql, create_base_backup, get_item_value, poll_condition, require_condition, update_items)


class TcpProxy:
    """A change of target_port affects only new connections."""

    def __init__(self, target_port):
        self.target_port, self.port = target_port, find_free_ports(1)[0]
        self.listener = socket.create_server(("127.0.0.1", self.port))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            with contextlib.suppress(OSError):
                server = socket.create_connection(("127.0.0.1", self.target_port))
                for sockets in ((client, server), (server, client)):
                    threading.Thread(target=self.copy_bytes, args=sockets, daemon=True).start()

    @staticmethod
    def copy_bytes(source, target):
        with contextlib.suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


def get_hub_port(cluster):
    return urllib.parse.urlsplit(cluster.urls[HUB_A]["url"]).port


def start_hub_server(cluster, data_directory, port):
    with open(data_directory / "postgresql.conf", "a") as configuration_file:
        configuration_file.write(f"port = {port}\n")
    cluster.start_server(data_directory, cluster.postgres_bin)


def stop_hub_server(cluster):
    cluster.run_server_program(cluster.postgres_bin / "pg_ctl", "-D", cluster.root / f"{HUB_A}-postgres", "-m", "immediate", "stop")


def join_hub(cluster):
    cluster.join_office(HUB_A)
    cluster.start_added_agent(HUB_A)
    cluster.assert_converged()


def run_promotion(refuses_agent, restarts_on_old_primary=False):
    with SmallCluster(("head",), ITEM_SCHEMA, ["item"], build_seed_sql(1)) as cluster:
        cluster.join_office(HUB_A)
        primary_port = get_hub_port(cluster)
        proxy = TcpProxy(primary_port)
        settings_file = cluster.added_directories[HUB_A] / "office.yaml"
        settings_file.write_text(settings_file.read_text().replace(f":{primary_port}/", f":{proxy.port}/"))
        cluster.start_added_agent(HUB_A)
        cluster.assert_converged()
        standby_directory, standby_port = create_base_backup(cluster, HUB_A, "standby"), find_free_ports(1)[0]
        cluster.run_server_program("touch", standby_directory / "standby.signal")
        start_hub_server(cluster, standby_directory, standby_port)
        cluster.run_server_program(cluster.postgres_bin / "pg_ctl", "-D", standby_directory, "promote")
        if refuses_agent:
            standby_url = cluster.urls[HUB_A]["admin_url"].replace(f":{primary_port}/", f":{standby_port}/")
            agent_role = cluster.get_value(HUB_A, "SELECT relowner::regrole::text FROM pg_class WHERE oid = 'rowship.local_state'::regclass")
            cluster.run_client_program("psql", standby_url, "-c", f"ALTER ROLE {agent_role} CONNECTION LIMIT 0")
        proxy.target_port = standby_port
        cluster.urls[HUB_A] = {key: url.replace(f":{primary_port}/", f":{standby_port}/") for key, url in cluster.urls[HUB_A].items()}
        if restarts_on_old_primary:
            cluster.assert_converged()
            cluster.kill_added_agent(HUB_A)
            proxy.target_port = primary_port
            cluster.start_added_agent(HUB_A)
        update_items(cluster, HUB_A, "promoted", [1])
        has_passed = cluster.run_command("wait", "--timeout", "60s", check=False).returncode == 0
        assert_true(not has_passed or get_item_value(cluster, "head", 1) == "promoted",
                    "`wait` passed although the head office lacks the new primary's edit")


@register_case
def check_promotion_beside_running_primary():
    """`wait` passes only with a promoted standby's edits, although it refuses the agent and the old primary still runs."""
    run_promotion(refuses_agent=True)


@register_case
def check_promotion_beside_running_primary_control():
    """The same if the new primary accepts the agent."""
    run_promotion(refuses_agent=False)


@register_case
def check_agent_restart_on_old_primary():
    """`wait` passes only with a promoted standby's edits, although the agent restarts while its URL leads to the old primary."""
    run_promotion(refuses_agent=False, restarts_on_old_primary=True)


@register_case
def check_backup_before_rebuild():
    """The agent logs in to a base backup from before its office's rebuild."""
    with SmallCluster(("head",), ITEM_SCHEMA, ["item"], build_seed_sql(1)) as cluster:
        join_hub(cluster)
        backup_directory, directory = create_base_backup(cluster, HUB_A, "backup"), cluster.added_directories[HUB_A]
        cluster.kill_added_agent(HUB_A)
        stop_hub_server(cluster)
        for path in (directory, cluster.root / f"{HUB_A}-postgres"):
            shutil.rmtree(path)
        (cluster.root / f"{HUB_A}.invitation").unlink()
        cluster.offices.remove(HUB_A)
        join_hub(cluster)
        cluster.kill_added_agent(HUB_A)
        stop_hub_server(cluster)
        start_hub_server(cluster, backup_directory, get_hub_port(cluster))
        update_items(cluster, "head", "later", [1])
        cluster.start_added_agent(HUB_A)
        if not poll_condition(lambda: get_item_value(cluster, HUB_A, 1) == "later", 20):
            cluster.kill_added_agent(HUB_A)
            invitation_file = cluster.root / "second.invitation"
            cluster.run_command("office", "invite", HUB_A, "--output", invitation_file)
            cluster.run_command("join", "--invitation", invitation_file, "--keep-database", directory=directory,
                                environment={"ROWSHIP_DATABASE": cluster.urls[HUB_A]["admin_url"]})
            cluster.start_added_agent(HUB_A)
            require_condition(lambda: get_item_value(cluster, HUB_A, 1) == "later", "the later edit after `join --keep-database`", 90)
            assert_true(False, "the restored office replicated only after `join --keep-database`")


@register_case
def check_dump_with_orphan():
    """An office that is restored from a dump with an orphan enforces its foreign key."""
    schema = ITEM_SCHEMA + "CREATE TABLE shipment (id int PRIMARY KEY, item_id bigint REFERENCES item);"
    with SmallCluster(("head",), schema, ["item", "shipment"], build_seed_sql(1)) as cluster:
        join_hub(cluster)
        cluster.kill_added_agent(HUB_A)
        cluster.run_sql("head", "DELETE FROM item")
        cluster.run_sql(HUB_A, "INSERT INTO shipment VALUES (1, 1)")
        cluster.start_added_agent(HUB_A)
        cluster.assert_converged()
        cluster.kill_added_agent(HUB_A)
        admin_url, dump_file = cluster.urls[HUB_A]["admin_url"], cluster.root / "hub.dump"
        cluster.run_client_program("pg_dump", admin_url, "-Fc", "-f", dump_file)
        with contextlib.suppress(CheckFailed):
            cluster.run_client_program("pg_restore", admin_url, "--clean", "--create", "-d", "postgres", dump_file)
        cluster.start_added_agent(HUB_A)
        cluster.assert_converged()
        assert_true(cluster.try_sql(HUB_A, "INSERT INTO shipment VALUES (2, 999)"),
                    "the restored office accepts a shipment of an item that never existed")


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
