"""Each saved transaction is at every office, exactly once, and the copies converge in time."""

import math
from collections import Counter
from collections.abc import Iterator

from .history import History, Violation, describe_transaction

CONVERGENCE_LIMIT_SECONDS = 120


def check_no_loss(history: History) -> Iterator[Violation]:
    """A transaction may be missing only if every disk that is known to have had it was lost."""
    required: dict[int, tuple[int, str]] = {}
    for stream_id, transactions in history.streams.items():
        for transaction in transactions:
            if transaction.outcome == "committed" and not history.find_disk_losses(transaction):
                required[stream_id] = (transaction.sequence, "its office's disk kept it")
    for snapshot in history.snapshots:
        if not history.find_disk_losses(snapshot):
            for stream_id, sequence, _ in snapshot.streams:
                if sequence > required.get(stream_id, (0,))[0]:
                    required[stream_id] = (sequence, f"{snapshot.office} had it at {snapshot.finished_at:.3f}")
    for receipt in history.receipts:
        if not history.find_disk_losses(receipt) and receipt.sequence > required.get(receipt.stream_id, (0,))[0]:
            required[receipt.stream_id] = (receipt.sequence, f"it had reached {receipt.office} at {receipt.finished_at:.3f}")
    for stream_id, sequence in history.final_sequences.items():
        if sequence > required.get(stream_id, (0,))[0]:
            required[stream_id] = (sequence, "another office has it")
    for office, contents in history.record.contents.items():
        sequences = dict(contents.streams)
        for stream_id, (sequence, reason) in required.items():
            if sequences.get(stream_id, 0) < sequence:
                yield Violation(
                    "no_loss",
                    f"{office} has stream {stream_id} up to {sequences.get(stream_id, 0)}, expected {sequence}: {reason}",
                )


def check_final_entries(history: History) -> Iterator[Violation]:
    """Each office has exactly the entries of the transactions that its stream rows count."""
    expected_totals: dict[tuple[int, int], tuple[int, int]] = {}
    for office, contents in history.record.contents.items():
        sequences = dict(contents.streams)
        totals = {stream_id: (count, id_sum) for stream_id, count, id_sum in contents.entries}
        for stream_id in sequences.keys() | totals.keys():
            sequence, transactions = sequences.get(stream_id, 0), history.streams.get(stream_id, [])
            if sequence > len(transactions):
                yield Violation("atomicity", f"{office} has transaction {sequence} of stream {stream_id}, which was refused")
                continue
            if (stream_id, sequence) not in expected_totals:
                expected_totals[stream_id, sequence] = (
                    sum(transaction.entry_count for transaction in transactions[:sequence]),
                    sum(transaction.entry_count * transaction.transaction_id for transaction in transactions[:sequence]),
                )
            actual, expected = totals.get(stream_id, (0, 0)), expected_totals[stream_id, sequence]
            if actual != expected:
                yield Violation(
                    "no_loss" if actual[0] < expected[0] else "atomicity",
                    f"{office} has the entry count and checksum {actual} of stream {stream_id}, expected {expected}",
                )


def check_exactly_once(history: History) -> Iterator[Violation]:
    writes = {write.edit.key: write for write in history.iterate_writes("event") if write.has_survived}
    for office, contents in history.record.contents.items():
        apply_counts = Counter(contents.events if contents.audit is None else (event_id for event_id, _ in contents.audit))
        for event_id in writes.keys() - set(contents.events):
            yield Violation("no_loss", f"{office} lacks the event of {describe_transaction(writes[event_id].transaction)}")
        for event_id in apply_counts.keys() | set(contents.events):
            if event_id not in writes:
                yield Violation("atomicity", f"{office} has event {event_id} without its transaction")
            elif apply_counts[event_id] != 1:
                is_echo = apply_counts[event_id] > 1 and writes[event_id].transaction.office == office
                yield Violation(
                    "no_echo" if is_echo else "exactly_once",
                    f"{office} wrote event {event_id} {apply_counts[event_id]} times, expected 1",
                )


def check_no_echo(history: History) -> Iterator[Violation]:
    """An office receives its own rows only after a disk loss, and a converged network writes nothing."""
    for office, contents in history.record.contents.items():
        for stream_id in contents.received_streams:
            last = history.streams.get(stream_id, [None])[-1]
            if last and last.office == office and not history.find_disk_losses(last):
                yield Violation("no_echo", f"{office} received rows of its own stream {stream_id} from a neighbor")
    for office in history.record.settlement.rewriting_offices:
        yield Violation("no_echo", f"{office} still wrote rows after all copies were equal")


def check_no_repair(history: History) -> Iterator[Violation]:
    """No fault damages rows, so a finding of anti-entropy is a replication error that the final contents no longer show."""
    for finding in history.record.agent_logs.findings:
        yield Violation("no_repair", finding)


def get_last_event_time(history: History) -> float:
    """Returns the end of the workload's last edit or fault."""
    record = history.record
    end_times = [fault.ended_at for fault in record.faults]
    end_times += [t.finished_at for t in record.transactions if t.finished_at < record.settlement.probe_started_at]
    return max(end_times, default=0.0)


def get_convergence_seconds(history: History) -> float | None:
    """Returns the time from the last edit or fault until the copies were equal."""
    converged_at = history.record.settlement.converged_at
    return None if converged_at is None else converged_at - get_last_event_time(history)


def summarize_catch_up(history: History) -> dict[str, object]:
    """Returns the seconds from the last edit or fault until offices had their last transaction, also without convergence."""
    times = history.record.settlement.last_change_times or {}
    offices = sorted(times, key=times.__getitem__)
    if not offices:
        return {}
    started_at = get_last_event_time(history)
    ranks = {"half": offices[(len(offices) - 1) // 2], "90%": offices[math.ceil(0.9 * len(offices)) - 1], "last": offices[-1]}
    return {name: round(max(0.0, times[office] - started_at), 1) for name, office in ranks.items()} | {"last_office": offices[-1]}


def check_convergence(history: History) -> Iterator[Violation]:
    seconds = get_convergence_seconds(history)
    if seconds is None:
        yield Violation("convergence", "the copies never became equal")
    elif seconds > CONVERGENCE_LIMIT_SECONDS:
        yield Violation("convergence", f"convergence took {seconds:.0f} s, expected at most {CONVERGENCE_LIMIT_SECONDS}")
    digests = history.record.settlement.digests
    most_common = Counter(digests.values()).most_common(1)[0][0]
    for office, digest in digests.items():
        if digest is None or office not in history.record.contents:
            yield Violation("convergence", f"{office} did not answer")
        elif most_common and digest != most_common:
            differences = [pair for pair in zip(digest.split(), most_common.split()) if pair[0] != pair[1]]
            yield Violation("convergence", f"{office} differs from most offices in (count/hash) {differences}")
