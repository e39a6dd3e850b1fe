from ..fault_events import FaultEvent
from ..record import QueryError, TokenRequest
from .record_case import RecordTestCase, create_record, create_transaction


class ErrorsTest(RecordTestCase):
    def assert_accepted(self, is_accepted: bool) -> None:
        self.assert_violated(*([] if is_accepted else ["no_client_error"]))

    def test_requires_disconnecting_fault_during_connection(self) -> None:
        for faults, is_accepted in (
            ([], False),
            ([FaultEvent("a", "kill", 21, 22)], True),
            ([FaultEvent("a", "kill", 1, 2)], False),
            ([FaultEvent("a", "kill", 42, 43)], False),
            ([FaultEvent("b", "kill", 21, 22)], False),
            ([FaultEvent("a", "cut", 21, 42)], False),
        ):
            for code in ("connection", "57P01", "57P02"):
                with self.subTest(faults=faults, code=code):
                    self.record.faults = faults
                    self.record.token_requests = [TokenRequest("a", 0, 40, 41, code, connected_at=20)]
                    self.assert_accepted(is_accepted)

    def test_requires_cause_of_cancellation(self) -> None:
        for kind, cause, is_accepted in (
            ("pause", "statement timeout", True),
            ("cut", "statement timeout", False),
            ("pause", "user request", False),
            ("clock_skew", "user request", True),
        ):
            with self.subTest(kind=kind, cause=cause):
                self.record.faults = [FaultEvent("a", kind, 10, 13)]
                self.record.query_errors = [QueryError("a", 11, 12, "57014", f"canceling statement due to {cause}")]
                self.assert_accepted(is_accepted)

    def test_accepts_only_errors_that_transaction_can_cause(self) -> None:
        for code, message, isolation_level, is_accepted in (
            ("40001", "could not serialize access", "REPEATABLE READ", True),
            ("40001", "could not serialize access", "READ COMMITTED", False),
            ("23505", 'violates unique constraint "label_code_key"', "READ COMMITTED", True),
            ("23505", '"label_pkey": The row with this key is provisionally evicted', "READ COMMITTED", True),
            ("23505", 'violates unique constraint "label_pkey"', "READ COMMITTED", False),
            ("RS001", "cannot write row 1 of counter", "READ COMMITTED", True),
            ("RS001", "cannot write row 1 of item", "READ COMMITTED", False),
            ("RS002", "timed out", "READ COMMITTED", False),
        ):
            with self.subTest(code=code, message=message, isolation_level=isolation_level):
                self.record = create_record()
                refused = create_transaction(2, 2, 6, outcome="refused")
                self.record.transactions.append(refused._replace(error=code, message=message, isolation_level=isolation_level))
                self.assert_accepted(is_accepted)

    def test_accepts_serialization_failure_only_of_serializable_reader(self) -> None:
        for cause, is_accepted in (("read/write dependencies among transactions", True), ("concurrent update", False)):
            with self.subTest(cause):
                self.record.query_errors = [QueryError("a", 11, 12, "40001", f"could not serialize access due to {cause}")]
                self.assert_accepted(is_accepted)

    def test_catches_refused_copy_long_after_rebuild(self) -> None:
        self.record.faults = [FaultEvent("a", "wipe", 10, 11)]
        self.add_surviving_transaction(5, 13)
        for sent_at, is_accepted in ((70, True), (80, False)):
            with self.subTest(sent_at):
                self.record.query_errors = [QueryError("a", sent_at, 81, "0A000", "COPY FROM not supported with row-level security")]
                self.assert_accepted(is_accepted)

    def test_catches_logged_agent_failure(self) -> None:
        self.record.agent_logs.failures.append("rowship: replication is halted")
        self.assert_violated("no_agent_failure")
