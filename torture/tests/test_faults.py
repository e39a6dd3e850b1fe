import tempfile
import unittest
from pathlib import Path

from ..failover import DURATION_SECONDS, add_failovers, overlaps
from ..fault_events import KINDS, FaultEvent, read_fault_events
from ..fault_plan import WEIGHTS, plan_faults
from ..host import read_schedule, select_host_faults
from ..schema import build_parents


def parse_fault_file(content: bytes) -> list[FaultEvent]:
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "faults.txt"
        path.write_bytes(content)
        return read_fault_events(path)


class FaultsTest(unittest.TestCase):
    def test_reads_byte_order_mark_crlf_and_comments(self) -> None:
        self.assertEqual(
            parse_fault_file(b"\xef\xbb\xbfhead kill 1 2\r\n\r\n# comment\r\nhub-1 restore 5 6.5 3\r\n"),
            [FaultEvent("head", "kill", 1, 2), FaultEvent("hub-1", "restore", 5, 6.5, 3)],
        )

    def test_names_invalid_line(self) -> None:
        for line in (b"head explode 1 2", b"head restore 1 2", b"head kill 2 1", b"head kill one 2"):
            with self.subTest(line), self.assertRaisesRegex(ValueError, "faults.txt:2: "):
                parse_fault_file(b"\n" + line)

    def test_seed_determines_plan_with_every_kind(self) -> None:
        plans = [plan_faults(build_parents(7), list(WEIGHTS), seed, 120, 4) for seed in (1, 1, 2)]
        self.assertEqual(plans[0], plans[1])
        self.assertNotEqual(plans[0], plans[2])
        self.assertEqual({fault.kind for fault in plans[0]}, set(WEIGHTS))

    def test_plan_keeps_one_copy(self) -> None:
        faults = plan_faults(build_parents(5), ["wipe"], 1, 150, 3)
        self.assertEqual(len({fault.office for fault in faults}), 4)

    def test_failovers_include_each_scenario_and_are_not_delayed(self) -> None:
        parents = build_parents(13)
        faults = add_failovers(plan_faults(parents, list(WEIGHTS), 1, 120, 4), parents, 1, 120)
        self.assertLessEqual({("restore", "down"), ("wipe", "down")}, {(fault.kind, fault.option) for fault in faults})
        self.assertLessEqual({"flapping_link", "parent_cut"}, {fault.kind for fault in faults})
        self.assertEqual([parents[fault.office] for fault in faults if fault.offset_seconds == 25], ["head", "head"])
        scenarios = [fault for fault in faults if fault.duration_seconds == DURATION_SECONDS]
        self.assertEqual([fault for fault in faults for other in scenarios if fault is not other and overlaps(fault, other)], [])

    def test_host_resumes_its_share_of_schedule(self) -> None:
        faults = read_schedule(Path(__file__).parents[1] / "forty_hosts.txt")
        self.assertEqual(
            [(fault.office, fault.kind) for fault in select_host_faults(faults, "head", 110)],
            [("depot-27", "move"), ("head", "restore"), ("head", "migration"), ("head", "pause")],
        )

    def test_outage_schedule_restarts_head_office_and_four_hubs_together(self) -> None:
        faults = read_schedule(Path(__file__).parents[1] / "forty_hosts_outage.txt")
        parents = build_parents(40)
        outages = [fault for fault in faults if parents[fault.office] in (None, "head") and fault.duration_seconds >= 120]
        self.assertEqual({fault.office for fault in outages}, {"head", "hub-1", "hub-2", "hub-3", "hub-4"})
        self.assertEqual({(fault.kind, fault.offset_seconds + fault.duration_seconds) for fault in outages}, {("kill", 240)})
        self.assertLessEqual({fault.kind for fault in faults}, set(KINDS))
        self.assertEqual([fault for fault in faults for other in faults if fault is not other and overlaps(fault, other)], [])

    def test_forty_offices_have_six_hubs(self) -> None:
        self.assertEqual(list(build_parents(40).values()).count("head"), 6)
