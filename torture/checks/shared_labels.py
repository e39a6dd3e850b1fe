"""An edit of a shared label leaves the table and the log only if a client saw it and replaced it."""

from collections.abc import Iterator

from ..record import Conflict
from .history import History, Violation, Write, describe_transaction


def is_shared_label(conflict: Conflict) -> bool:
    return conflict.table == "label" and conflict.key < 0


def has_later_edit(writes: list[Write], earlier: Write) -> bool:
    return any(write is not earlier and write.transaction.finished_at > earlier.transaction.commit_sent_at for write in writes)


def check_shared_labels(history: History) -> Iterator[Violation]:
    """An insert names no base, so an evicted row that it replaces must stay in the log as superseded."""
    saved_rows: dict[int, Write] = {}
    replaced_ids, possibly_replaced_ids, possibly_superseded_ids = set(), set(), set()
    for writes in history.group_writes_by_key("shared_label").values():
        survivors = [write for write in writes if write.has_survived]
        inserts = [write for write in writes if write.edit.operation == "insert"]
        saved_rows |= {write.edit.edit_id: write for write in survivors if write.edit.operation != "delete"}
        replaced_ids |= {write.edit.base_id for write in survivors}
        # A surviving edit can descend from one that was lost with its disk.
        possibly_replaced_ids |= {write.edit.base_id for write in writes if not write.has_survived and has_later_edit(survivors, write)}
        possibly_superseded_ids |= {write.edit.edit_id for write in survivors if has_later_edit(inserts, write)}
    head_ids = saved_rows.keys() - replaced_ids
    required_ids = head_ids - possibly_replaced_ids
    lacking_offices: dict[int, list[str]] = {}
    for office, contents in history.record.contents.items():
        stored_codes = {edit_id: code for key, edit_id, code in contents.labels if key < 0}
        conflicts = [conflict for conflict in contents.conflicts if is_shared_label(conflict) and conflict.edit_id is not None]
        open_ids = {conflict.edit_id for conflict in conflicts if conflict.state == "open"}
        superseded_ids = {conflict.edit_id for conflict in conflicts if conflict.state == "superseded"}
        for edit_id in required_ids - stored_codes.keys() - open_ids - (superseded_ids & possibly_superseded_ids):
            lacking_offices.setdefault(edit_id, []).append(office)
        for edit_id in stored_codes.keys() - head_ids:
            yield Violation("winner", f"{office} holds the shared label edit {edit_id}, which was replaced or never saved")
        for edit_id in (open_ids - head_ids) | (open_ids & stored_codes.keys()):
            yield Violation("no_false_conflict", f"{office} logs the shared label edit {edit_id}, which is stored, replaced or never saved")
        evicted_ids = {conflict.edit_id for conflict in conflicts if (conflict.kind, conflict.state) == ("unique_violation", "open")}
        for edit_id in evicted_ids & head_ids:
            if saved_rows[edit_id].edit.value not in stored_codes.values():
                yield Violation("no_false_conflict", f"{office} logs the shared label edit {edit_id}, which collides with no row")
    for edit_id, offices in lacking_offices.items():
        write = saved_rows[edit_id]
        yield Violation(
            "no_loss" if len(offices) == len(history.record.contents) else "conflict_logged",
            f"edit {edit_id} of the shared label {write.edit.key}, from {describe_transaction(write.transaction)},"
            f" is in neither the table nor the log of {', '.join(offices)}",
        )
