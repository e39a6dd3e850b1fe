"""Every concurrent edit is kept, and nothing else is reported as a conflict."""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterator
from itertools import pairwise

from ..fault_events import FaultEvent
from ..record import Conflict
from ..schema import SEED_EDIT_ID
from .history import History, Violation, Write, describe_transaction
from .shared_labels import is_shared_label

MAX_TRANSACTION_SECONDS = 2
EXPECTED_KINDS = {("label", "unique_violation"), *((table, "concurrent_edit") for table in ("item", "parcel", "tag", "shipment", "scan"))}


class EditTree:
    """The edits of one item, linked by the bases that the clients saw.

    A client cannot see which delete its insert replaces, so each earlier delete of the preceding version
    is a possible base. certain_heads and possible_heads bound the surviving edits that nothing replaced.
    """

    def __init__(self, writes: list[Write]) -> None:
        self.writes = {write.edit.edit_id: write for write in writes}
        self.by_version: dict[int | None, list[Write]] = defaultdict(list)
        for write in writes:
            self.by_version[write.edit.version].append(write)
        bases = {write.edit.edit_id: self._find_bases(write) for write in writes}
        self.survivors = {edit_id for edit_id, write in self.writes.items() if write.has_survived}
        self.possible_heads = self.survivors - {bases[i][0] for i in self.survivors if len(bases[i]) == 1}
        ancestors: set[int] = set()
        pending = [base for edit_id in self.survivors for base in bases[edit_id]]
        while pending:
            if (edit_id := pending.pop()) not in ancestors:
                ancestors.add(edit_id)
                pending += bases.get(edit_id, [])
        self.certain_heads = self.survivors - ancestors
        self.unknown_bases = ancestors - self.writes.keys() - {SEED_EDIT_ID}
        top_version = max((self.writes[edit_id].edit.version for edit_id in self.survivors), default=None)
        self.possible_winners = {i for i in self.possible_heads if self.writes[i].edit.version == top_version}

    def _find_bases(self, write: Write) -> list[int]:
        if write.edit.base_id is not None:
            return [write.edit.base_id]
        deletes = [
            other
            for other in self.by_version[write.edit.version - 1]
            if other.edit.operation == "delete" and other.transaction.commit_sent_at <= write.transaction.commit_sent_at
        ]
        own_deletes = [other for other in deletes if other.transaction is write.transaction]
        return [other.edit.edit_id for other in own_deletes or deletes]

    def count_deletes_by_office(self, edit_ids: set[int]) -> Counter[str]:
        return Counter(self.writes[i].transaction.office for i in edit_ids if self.writes[i].edit.operation == "delete")

    def has_rival(self, edit_id: int) -> bool:
        """An edit can lose only to a branch that has an edit of the same version, or across a lost edit."""
        return len(self.by_version[self.writes[edit_id].edit.version]) > 1 or len(self.survivors) < len(self.writes)

    def can_lose_to_delete(self, edit_id: int) -> bool:
        version = self.writes[edit_id].edit.version
        return self.has_rival(edit_id) and any(
            other_id != edit_id and other.edit.operation == "delete" and other.edit.version >= version
            for other_id, other in self.writes.items()
        )


def check_item(tree: EditTree, stored_id: int | None, conflicts: list[Conflict]) -> Iterator[tuple[str, str]]:
    """Yields the promise and the message of each violation for one item at one office."""
    winning_deletes = tree.count_deletes_by_office(tree.possible_winners) if stored_id is None else Counter()
    if stored_id not in tree.possible_winners and not winning_deletes:
        yield "winner", f"holds edit {stored_id}, expected one of {sorted(tree.possible_winners)}"
    open_conflicts = [conflict for conflict in conflicts if conflict.state == "open"]
    for edit_id in tree.certain_heads - {stored_id} - {conflict.edit_id for conflict in open_conflicts}:
        write = tree.writes[edit_id]
        if write.edit.operation != "delete":
            yield "conflict_logged", f"lacks edit {edit_id} of {describe_transaction(write.transaction)}"
    logged_deletes = Counter(conflict.office for conflict in open_conflicts if conflict.edit_id is None)
    resolved_deletes = Counter(c.office for c in conflicts if c.edit_id is None and c.state == "resolved")
    if resolved_deletes and resolved_deletes - tree.count_deletes_by_office(set(filter(tree.can_lose_to_delete, tree.survivors))):
        yield "no_false_conflict", f"has resolved conflicts for deletes of {dict(resolved_deletes)} without a winning delete"
    unlogged_deletes = tree.count_deletes_by_office(tree.certain_heads) - logged_deletes - resolved_deletes
    if unlogged_deletes.total() > 1 or unlogged_deletes - winning_deletes:
        yield "conflict_logged", f"lacks the deletes of {dict(unlogged_deletes)}"
    if false_deletes := logged_deletes - tree.count_deletes_by_office(tree.possible_heads):
        yield "no_false_conflict", f"has open conflicts for deletes of {dict(false_deletes)} that are no heads"
    for conflict in conflicts:
        if conflict.edit_id is None:
            continue
        if conflict.state == "open":
            is_valid = conflict.edit_id in tree.possible_heads and conflict.edit_id != stored_id
        else:
            is_valid = conflict.state == "superseded" and conflict.edit_id in tree.survivors and tree.has_rival(conflict.edit_id)
        if not is_valid:
            yield "no_false_conflict", f"logs edit {conflict.edit_id} as {conflict.state}"


def check_items(history: History, seeded_keys: Collection[int]) -> Iterator[Violation]:
    trees = {key: EditTree(writes) for key, writes in history.group_writes_by_key("item").items()}
    trees = {key: tree for key, tree in trees.items() if tree.survivors}
    for key, tree in trees.items():
        if tree.unknown_bases:
            yield Violation("atomicity", f"clients saw the refused edits {sorted(tree.unknown_bases)} of item {key}")
    cold_count, edited_cold_keys = history.record.cold_item_count, [key for key in trees if key < 0]
    expected_totals = (cold_count - len(edited_cold_keys), -cold_count * (cold_count + 1) // 2 - sum(edited_cold_keys))
    for office, contents in history.record.contents.items():
        if (totals := tuple(contents.cold_items)) != expected_totals:
            yield Violation("no_loss", f"{office} has the count and key sum {totals} of cold items, expected {expected_totals}")
        stored_ids = dict(contents.items)
        conflicts = defaultdict(list)
        for conflict in contents.conflicts:
            if is_shared_label(conflict) and conflict.kind == "concurrent_edit":
                continue
            if (conflict.table, conflict.kind) not in EXPECTED_KINDS or (
                conflict.table == "item" and conflict.key not in trees
            ):
                yield Violation("no_false_conflict", f"{office} logs {conflict}")
            elif conflict.table == "item":
                conflicts[conflict.key].append(conflict)
        for key in (stored_ids.keys() | seeded_keys) - trees.keys():
            if stored_ids.get(key) != (SEED_EDIT_ID if key in seeded_keys else None):
                yield Violation("winner", f"item {key} at {office} holds edit {stored_ids.get(key)}, but has no saved edit")
        for key, tree in trees.items():
            for promise, message in check_item(tree, stored_ids.get(key), conflicts[key]):
                yield Violation(promise, f"item {key} at {office} {message}")


def check_losing_offices(history: History) -> Iterator[Violation]:
    """Each logged edit names the row and the office that it was saved at."""
    writes = {write.edit.edit_id: write for table in ("item", "label", "shared_label") for write in history.iterate_writes(table)}
    for office, contents in history.record.contents.items():
        for conflict in contents.conflicts:
            write = writes.get(conflict.edit_id)
            if write and (conflict.key, conflict.office) != (write.edit.key, write.transaction.office):
                yield Violation(
                    "conflict_logged",
                    f"{office} logs {conflict}, expected key {write.edit.key} and office {write.transaction.office}",
                )


def check_repeated_conflicts(history: History) -> Iterator[Violation]:
    """A published copy of an edit has a new conflict ID, so only the edit's ID, or else its time, identifies it.

    An evicted row that then loses to a concurrent edit of its key has two conflicts, of which the eviction is superseded.
    The record has no key for a row with a composite key, but check_items allows such a row only an unproven edit.
    """
    for office, contents in history.record.contents.items():
        entries: dict[tuple, list[Conflict]] = defaultdict(list)
        for conflict in contents.conflicts + contents.unproven_edits:
            if conflict.key is not None:
                edit = (conflict.office, conflict.edited_at) if conflict.edit_id is None else conflict.edit_id
                is_past_eviction = (conflict.kind, conflict.state) == ("unique_violation", "superseded")
                entries[conflict.table, conflict.key, edit, is_past_eviction].append(conflict)
        for conflicts in entries.values():
            if len(conflicts) > 1:
                yield Violation("no_repeated_conflict", f"{office} logs one edit {len(conflicts)} times: {conflicts}")


def check_unproven_edits(history: History) -> Iterator[Violation]:
    """Only the last edits in a backup may be unproven. An entry is never overwritten, so it proves all edits before it."""
    edit_times: dict[FaultEvent, list[float]] = defaultdict(list)
    restores = [fault for fault in history.record.faults if fault.kind == "restore"]
    for office, time in {(edit.office, edit.edited_at) for contents in history.record.contents.values() for edit in contents.unproven_edits}:
        for restore in restores:
            if restore.office == office and restore.backup_time - MAX_TRANSACTION_SECONDS < time < restore.started_at:
                edit_times[restore].append(time)
                break
        else:
            yield Violation("no_false_conflict", f"{office} published its edit of {time:.3f}, which ends no backup")
    for restore, times in edit_times.items():
        first_time, last_time = min(times), max(times)
        for transactions in history.streams.values():
            for previous, transaction in pairwise(transactions):
                is_between = first_time < previous.finished_at and transaction.finished_at < last_time
                if is_between and transaction.office == restore.office and transaction.entry_count:
                    yield Violation("no_false_conflict", f"edits before {describe_transaction(transaction)} count as unproven")


def check_labels(history: History) -> Iterator[Violation]:
    """Each label's last edit is in the table, or is logged while another row has its code."""
    last_edits = {write.edit.key: write.edit for write in history.iterate_writes("label") if write.has_survived}
    codes = {edit.edit_id: edit.value for edit in last_edits.values() if edit.operation != "delete"}
    for office, contents in history.record.contents.items():
        stored_ids = {edit_id for key, edit_id, _ in contents.labels if key >= 0}
        stored_codes = {code for _, _, code in contents.labels}
        logged_ids = {c.edit_id for c in contents.conflicts if c.table == "label" and not is_shared_label(c) and c.state == "open"}
        for edit_id in codes.keys() - stored_ids - logged_ids:
            yield Violation("conflict_logged", f"label edit {edit_id} is in neither the table nor the log of {office}")
        for edit_id in stored_ids - codes.keys():
            yield Violation("winner", f"{office} holds label edit {edit_id}, which is not the last saved edit of its row")
        for edit_id in logged_ids:
            if edit_id in stored_ids or codes.get(edit_id) not in stored_codes:
                yield Violation("no_false_conflict", f"{office} logs label edit {edit_id}, which collides with no row")
