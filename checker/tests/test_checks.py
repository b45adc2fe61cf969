import unittest

from checker.checks.findings import CHECKS
from checker.checks.suite import check_record
from checker.checks.timing import outages
from checker.record import BadInput
from checker.scenario import Fault
from checker.tests.doctors import DOCTORS, quorum_signs
from checker.tests.sample import Sample, evidence, get, report, status, verdicts


class Checks(unittest.TestCase):
    def test_the_sample_passes_and_exercises_every_check(self) -> None:
        findings = check_record(Sample().record(), [])
        self.assertEqual(findings.failures, {})
        self.assertEqual(findings.unexercised(), [])

    def test_every_check_fails_on_its_doctored_records(self) -> None:
        self.assertEqual(DOCTORS.keys(), CHECKS.keys())
        for check, doctors in DOCTORS.items():
            for name, doctor in doctors.items():
                with self.subTest(check=check, record=name):
                    sample = Sample()
                    doctor(sample)
                    self.assertIn(check, check_record(sample.record(), []).broken())

    def test_a_record_without_verdicts_is_refused(self) -> None:
        sample = Sample()
        sample.exchanges = {"unready": get(0, 1, "/v1/verdicts/0/0", {}, status=503)}
        sample.events = []
        with self.assertRaisesRegex(BadInput, "no node served a verdict"):
            check_record(sample.record(), [])

    def test_a_lie_excuses_a_slash_only_while_its_event_is_on(self) -> None:
        for start, excused in ((0, True), (3, False)):
            sample = Sample()
            sample.blocks[0]["truth"] = "good"
            sample.setup.groups["liars"] = [0]
            at = {"secs": start, "nanos": 0}
            event = {"at": at, "until": None, "group": "liars", "kind": "equivocate"}
            sample.setup.scenario["events"].append(event)
            broken = check_record(sample.record(), []).broken()
            self.assertEqual("honest-spared" not in broken, excused)

    def test_only_another_node_may_say_counted_again(self) -> None:
        for node, excused in ((0, False), (1, True)):
            sample = Sample()
            sample.exchanges["report again"].answer["status"] = "counted"
            sample.exchanges["report again"].node = node
            broken = check_record(sample.record(), []).broken()
            self.assertEqual("one-version" not in broken, excused)

    def test_a_vouch_in_another_role_is_a_lie_only_if_it_is_marked(self) -> None:
        for time_us, excused in ((300_777, True), (300_778, False), (1_000_777, False)):
            sample = Sample()
            vouch = evidence("escalation", report(0, "valid", time_us))
            quorum_signs(1, reports=[vouch, *verdicts()[1]["reports"][1:]])(sample)
            broken = check_record(sample.record(), []).broken()
            self.assertEqual("honest-spared" not in broken, excused)


class Outages(unittest.TestCase):
    def test_exactly_a_quorum_is_no_outage_and_one_fewer_is(self) -> None:
        third = Fault("crash", 10, 60, frozenset(range(10)))
        one_more = Fault("pause", 35, 47, frozenset([10]))
        self.assertEqual(outages(30, 20, [third]), [])
        self.assertEqual(outages(30, 20, [third, one_more]), [(35, 47)])

    def test_either_side_of_a_partition_may_be_the_quorum(self) -> None:
        for size, expected in ((10, []), (11, [(1, 2)]), (19, [(1, 2)]), (20, [])):
            cut = Fault("partition", 1, 2, frozenset(range(size)))
            self.assertEqual(outages(30, 20, [cut]), expected)

    def test_a_declared_outage_excuses_delay_and_forbids_progress(self) -> None:
        sample = Sample()
        sample.setup.scenario["events"] = []
        self.assertEqual(check_record(sample.record(), [(20, 100)]).broken(), [])
        self.assertEqual(check_record(sample.record(), [(20, 110)]).broken(), ["needs-quorum"])

    def test_silent_nodes_count_as_down_only_on_many_machines(self) -> None:
        sample = Sample()
        sample.setup.scenario["events"] = []
        for node in (2, 3):
            sample.exchanges[f"before {node}"] = status(node, 19, 3, uptime_s=30)
            sample.exchanges[f"silent {node}"] = get(node, 50, "/v1/status", "lost", status=None)
        self.assertEqual(check_record(sample.record(), []).broken(), ["deadline"])
        sample.setup.apis[3] = "http://beta:7801"
        self.assertEqual(check_record(sample.record(), []).broken(), [])
