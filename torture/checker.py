"""Checks a record against every promise, and summarizes the run."""

from collections import Counter
from collections.abc import Collection

from .checks import conflicts, delivery, errors, merges, order, reads, shared_labels, shipments, token_latency, tokens
from .checks.history import History, Violation
from .schema import build_parents
from .token_timeouts import attribute_timeouts, summarize_timeouts

EXAMPLES_PER_PROMISE = 5


def find_violations(history: History, seeded_item_keys: Collection[int], counter_row_count: int) -> list[Violation]:
    return [
        *delivery.check_convergence(history),
        *delivery.check_no_loss(history),
        *delivery.check_final_entries(history),
        *delivery.check_exactly_once(history),
        *delivery.check_no_echo(history),
        *delivery.check_no_repair(history),
        *order.check_snapshots(history),
        *order.check_trigger_order(history),
        *reads.check_final_cells(history),
        *reads.check_scans(history, seeded_item_keys),
        *reads.check_freshness(history),
        *errors.check_errors(history),
        *errors.check_agent_failures(history),
        *tokens.check_single_writer(history),
        *tokens.check_retired_writers(history),
        *tokens.check_holds(history),
        *tokens.check_increments(history, counter_row_count),
        *tokens.check_editable(history, counter_row_count),
        *token_latency.check_timeout_causes(history),
        *conflicts.check_items(history, seeded_item_keys),
        *conflicts.check_labels(history),
        *shared_labels.check_shared_labels(history),
        *shipments.check_shipments(history),
        *conflicts.check_losing_offices(history),
        *conflicts.check_repeated_conflicts(history),
        *conflicts.check_unproven_edits(history),
        *merges.check_parcels(history),
        *merges.check_tags(history),
        *merges.check_resolutions(history),
    ]


def build_report(history: History, violations: list[Violation]) -> dict[str, object]:
    """Rates and counts cover the workload, without the final edit of each counter."""
    record = history.record
    transactions = [t for t in record.transactions if t.finished_at < record.settlement.probe_started_at]
    requests = [request for request in record.token_requests if request.sent_at < record.settlement.probe_started_at]
    committed = [transaction for transaction in transactions if transaction.outcome == "committed"]
    if not committed or not record.snapshots:
        raise ValueError("the record has no committed transaction or no snapshot, so it shows nothing")
    last_commit_at = max(t.finished_at for t in committed)
    started_at = min(t.connected_at for t in committed)
    seconds = last_commit_at - started_at
    edit_count = sum(1 + transaction.entry_count + len(transaction.edits) for transaction in committed)
    convergence_seconds = delivery.get_convergence_seconds(history)
    logged_conflicts = next(iter(record.contents.values())).conflicts if record.contents else []
    parents = build_parents(len(record.list_offices()))
    timeouts = attribute_timeouts(requests, parents, record.faults)
    messages: dict[str, list[str]] = {}
    for violation in violations:
        messages.setdefault(violation.promise, []).append(violation.message)
    return {
        "offices": len(record.list_offices()),
        "seconds": round(seconds),
        "faults": Counter(fault.kind for fault in record.faults),
        "faults_after_workload": Counter(fault.kind for fault in record.faults if fault.started_at > last_commit_at),
        "transactions": Counter(transaction.outcome for transaction in transactions),
        "prepared_transactions": Counter(transaction.outcome for transaction in transactions if transaction.is_prepared),
        "transaction_errors": Counter(transaction.error for transaction in transactions if transaction.error),
        "transactions_lost_with_disks": sum(not history.has_survived(transaction) for transaction in committed),
        "edits": edit_count,
        "edits_per_second": round(edit_count / seconds),
        "shared_label_edits": sum(edit.table == "shared_label" for transaction in committed for edit in transaction.edits),
        "shipment_edits": sum(edit.table == "shipment" for transaction in committed for edit in transaction.edits),
        "token_requests": Counter(request.error or "granted" for request in requests),
        "token_requests_per_second": round(len(requests) / seconds),
        "token_timeouts": summarize_timeouts(timeouts),
        "healthy_token_requests": token_latency.summarize_token_latency(token_latency.measure_token_latency(history, parents)),
        "table_token_holds": len(record.token_holds),
        "receipts": len(record.receipts),
        "snapshots": len(record.snapshots),
        "snapshots_across_exchanges": sum(bool(snapshot.scan and snapshot.scan.spans_exchange) for snapshot in record.snapshots),
        "snapshot_transfers": record.agent_logs.transfer_counts,
        "exchanges_after_setup": sum(time > started_at for time in record.agent_logs.exchange_start_times),
        "row_recoveries": len(record.agent_logs.row_recovery_times),
        "uplink_switches": record.agent_logs.switch_count,
        "resolved_conflicts": Counter(conflict.table for conflict in logged_conflicts if conflict.state == "resolved"),
        "open_conflicts": Counter(conflict.kind for conflict in logged_conflicts if conflict.state == "open"),
        "unproven_edits": max((len(contents.unproven_edits) for contents in record.contents.values()), default=0),
        "convergence_seconds": None if convergence_seconds is None else round(convergence_seconds, 1),
        "catch_up_seconds": delivery.summarize_catch_up(history),
        "violations": {
            promise: {"count": len(texts), "examples": texts[:EXAMPLES_PER_PROMISE]} for promise, texts in messages.items()
        },
    }
