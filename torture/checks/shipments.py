"""Each office has the shipments that it holds, with their conflicts, and no others."""

from collections import defaultdict
from collections.abc import Iterator

from ..record import Conflict, Contents
from ..schema import build_subscriptions, holds_shipment
from .conflicts import EditTree, check_item
from .history import History, Violation, Write


def group_conflicts(contents: Contents) -> dict[int, list[Conflict]]:
    conflicts = defaultdict(list)
    for conflict in contents.conflicts:
        if conflict.table == "shipment":
            conflicts[conflict.key].append(conflict)
    return conflicts


def is_survival_unknown(history: History, writes: list[Write]) -> bool:
    """Row recovery brings back a transaction's stream row, and loses its shipments that no surviving office held."""
    recovery_times = history.record.agent_logs.row_recovery_times
    return any(
        write.has_survived and history.find_disk_losses(write.transaction) and write.transaction.commit_sent_at < max(recovery_times)
        for write in (writes if recovery_times else [])
    )


def check_shipments(history: History) -> Iterator[Violation]:
    subscriptions = build_subscriptions(history.record.partial_depot_count)
    writes_by_key = history.group_writes_by_key("shipment")
    unknown_keys = {key for key, writes in writes_by_key.items() if is_survival_unknown(history, writes)}
    trees = {key: tree for key, writes in writes_by_key.items() if (tree := EditTree(writes)).survivors}
    full_ids = dict(next((rows.shipments for office, rows in history.record.contents.items() if office not in subscriptions), []))
    for office, contents in history.record.contents.items():
        stored_ids, conflicts = dict(contents.shipments), group_conflicts(contents)
        for key in stored_ids.keys() | conflicts.keys() | trees.keys() | full_ids.keys():
            is_present = key in stored_ids or key in conflicts
            if not holds_shipment(subscriptions.get(office), key):
                if is_present:
                    yield Violation("held_rows", f"{office} has shipment {key} or its conflict, but does not hold that key")
            elif stored_ids.get(key) != full_ids.get(key):
                yield Violation(
                    "held_rows", f"shipment {key} has edit {stored_ids.get(key)} at {office}, and {full_ids.get(key)} at a full office"
                )
            elif key not in trees:
                yield Violation("winner", f"{office} has shipment {key} or its conflict, but it has no saved edit")
            elif key not in unknown_keys:
                for promise, message in check_item(trees[key], stored_ids.get(key), conflicts.get(key, [])):
                    yield Violation(promise, f"shipment {key} at {office} {message}")
