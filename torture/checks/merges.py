"""A merge function keeps both sides' edits, equal deletes are logged as resolved, and equal inserts stay open."""

from collections import Counter
from collections.abc import Iterator

from .history import History, Violation


def check_parcels(history: History) -> Iterator[Violation]:
    """A row can also count an edit that was lost with its disks, if a successor of that edit survived."""
    writes_by_key = history.group_writes_by_key("parcel")
    for office, contents in history.record.contents.items():
        rows = {key: values for key, *values in contents.parcels}
        for key in rows.keys() | writes_by_key.keys():
            edit_ids, total, movement_count = rows.get(key, ([], 0, 0))
            writes = writes_by_key.get(key, [])
            surviving_ids = {write.edit.edit_id for write in writes if write.has_survived}
            prefix = f"parcel {key} at {office}"
            if missing_ids := surviving_ids - set(edit_ids):
                yield Violation("merged", f"{prefix} lacks the edits {sorted(missing_ids)}")
            elif refused_ids := set(edit_ids) - {write.edit.edit_id for write in writes}:
                yield Violation("atomicity", f"{prefix} has the refused edits {sorted(refused_ids)}")
            elif not len(surviving_ids) == movement_count <= total <= len(edit_ids):
                yield Violation(
                    "merged", f"{prefix} has the total {total} and {movement_count} movements, expected {len(surviving_ids)}"
                )


def check_tags(history: History) -> Iterator[Violation]:
    """All edits of a tag are concurrent and equal, so all but one are losers."""
    edit_counts = Counter(write.edit.key for write in history.iterate_writes("tag") if write.has_survived)
    for office, contents in history.record.contents.items():
        if wrong_keys := edit_counts.keys() ^ set(contents.edited_tags):
            yield Violation("winner", f"the tags {sorted(wrong_keys)} at {office} do not match the saved edits")
        loser_counts = Counter(conflict.key for conflict in contents.conflicts if conflict.table == "tag")
        for key in edit_counts.keys() | loser_counts.keys():
            if loser_counts[key] != (expected_count := max(0, edit_counts[key] - 1)):
                promise = "conflict_logged" if loser_counts[key] < expected_count else "no_false_conflict"
                yield Violation(promise, f"{office} logs {loser_counts[key]} losers of tag {key}, expected {expected_count}")


def check_resolutions(history: History) -> Iterator[Violation]:
    """Deleted tags have negative keys, and inserted tags the others. A head office with release 0.3.0 resolves equal inserts."""
    upgrade_times = [fault.ended_at for fault in history.record.faults if (fault.office, fault.kind) == ("head", "upgrade")]
    for office, contents in history.record.contents.items():
        for conflict in contents.conflicts:
            is_equal_insert = conflict.table == "tag" and conflict.key >= 0
            if is_equal_insert and conflict.resolved_at and any(conflict.resolved_at < time for time in upgrade_times):
                continue
            if conflict.table in ("parcel", "tag") and (conflict.state == "open") != is_equal_insert:
                yield Violation("merged", f"{office} logs {conflict}, expected {'an' if is_equal_insert else 'no'} open conflict")
