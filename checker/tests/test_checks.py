import unittest
from itertools import product

from checker.checks import honesty, procedure
from checker.checks.findings import CHECKS, Findings
from checker.checks.history import History
from checker.checks.suite import check_record
from checker.checks.timing import outages
from checker.formats import Json
from checker.record import BadInput
from checker.scenario import Fault
from checker.tests.doctors import DOCTORS, guarded_times, quorum_signs, vote, votes
from checker.tests.sample import (
    VOUCH_US,
    Sample,
    block,
    evidence,
    get,
    post,
    report,
    verdicts,
)

THIRTY = [(0.0, frozenset(range(30)))]


def broken_by_a_cut(history: History, closed_ms: int) -> list[str]:
    """A bad block's dispute opens at an age of 30 s, and ends then without a quorum."""
    cut = {"logged_us": 0, "disputed_us": 30_000_000, "closed_us": closed_ms * 1000}
    reports = [evidence("checker", report(1, "unfinished", guarded=True))]
    history.verdicts = {(0, 2): verdicts()[2] | cut | {"reports": reports}}
    findings = Findings()
    procedure.check(history, findings)
    return findings.broken()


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

    def test_from_protocol_4_only_a_block_that_looks_bad_loses_part_of_its_window(self) -> None:
        cut = {"logged_us": 0, "disputed_us": 30_000_000, "closed_us": 55_000_000}
        objections = [evidence("checker", report(by, "invalid")) for by in (1, 2)]
        for version, count, broken in ((3, 1, []), (4, 1, ["window"]), (4, 2, [])):
            history, findings = History(Sample().record(), []), Findings()
            history.genesis = history.genesis | {"version": version}
            verdict = verdicts()[2] | cut | {"reports": objections[:count]}
            history.verdicts = {(verdict["shard"], verdict["slot"]): verdict}
            procedure.check(history, findings)
            self.assertEqual(findings.broken(), broken)

    def test_from_protocol_5_a_short_block_keeps_its_window_unless_too_many_abstain(self) -> None:
        cut = {"logged_us": 0, "disputed_us": 30_000_000, "closed_us": 55_000_000}
        for finding, others_us, broken in (
            ("valid", 3_000_000, ["window"]),
            ("valid", 3_000_001, []),
            ("unfinished", 3_000_000, []),
        ):
            history, findings = History(Sample().record(), []), Findings()
            history.genesis = history.genesis | {"version": 5}
            history.readings = [vote(by, others_us) | {"slot": 2} for by in (2, 3)]
            reports = [evidence("checker", report(1, finding, guarded=True))]
            history.verdicts = {(0, 2): verdicts()[2] | cut | {"reports": reports}}
            procedure.check(history, findings)
            self.assertEqual(findings.broken(), broken)

    def test_from_protocol_6_only_slow_heights_cut_a_bad_blocks_window_further(self) -> None:
        for version, seen_ms, closed_ms, broken in (
            (5, 46_000, 48_000, ["window"]),
            (6, 46_000, 48_000, []),
            (6, 46_001, 48_000, ["window"]),
            (6, 54_200, 54_999, ["window"]),
            (6, 35_000, 44_999, ["window"]),
        ):
            history = History(Sample().record(), [])
            history.genesis = history.genesis | {"version": version}
            history.statuses[0].answer["time_us"] = seen_ms * 1000
            self.assertEqual(broken_by_a_cut(history, closed_ms), broken)

    def test_an_upgrade_to_protocol_6_excuses_no_window_that_closed_before_it(self) -> None:
        for last_old_ms, broken in ((47_999, []), (48_000, ["window"])):
            history = History(Sample().record(), [])
            history.genesis = history.genesis | {"version": 5}
            *_, old, new = (it.verdict for it in history.sightings if "proof" in it.verdict)
            old["proof"]["finality"]["header"] |= {"version": 5, "time_us": last_old_ms * 1000}
            new["proof"]["finality"]["header"] |= {"version": 6, "time_us": 90_000_000}
            self.assertEqual(broken_by_a_cut(history, 48_000), broken)

    def test_quick_heights_that_were_seldom_seen_are_not_taken_for_a_slow_one(self) -> None:
        for heights, broken in ((5, []), (20, []), (21, ["window"]), (40, ["window"])):
            history = History(Sample().record(), [])
            history.genesis = history.genesis | {"version": 6}
            history.statuses[0].answer |= {"time_us": 40_000_000, "height": 100}
            history.statuses[1].answer |= {"time_us": 41_000_000, "height": 101}
            history.statuses[2].answer |= {"time_us": 50_000_000, "height": 100 + heights}
            self.assertEqual(broken_by_a_cut(history, 48_000), broken)

    def test_a_few_false_readings_excuse_no_short_window(self) -> None:
        cut = {"logged_us": 0, "disputed_us": 30_000_000, "closed_us": 55_000_000}
        for version, (liars, broken) in product((4, 5), ((2, ["window"]), (4, []))):
            sample, findings = Sample(), Findings()
            sample.setup.genesis["rules"]["validators"] = 12
            sample.setup.genesis["validators"] *= 3
            history = History(sample.record(), [])
            history.genesis = history.genesis | {"version": version}
            history.readings = [vote(by, 1, "invalid") | {"slot": 2} for by in range(1, liars + 1)]
            history.verdicts = {(0, 2): verdicts()[2] | cut}
            procedure.check(history, findings)
            with self.subTest(version=version, liars=liars):
                self.assertEqual(findings.broken(), broken)

    def test_from_protocol_5_an_honest_report_is_guarded(self) -> None:
        for version, broken in ((4, []), (5, ["honest-spared"])):
            history, findings = History(Sample().record(), []), Findings()
            history.genesis = history.genesis | {"version": version}
            honesty.check(history, findings)
            self.assertEqual(findings.broken(), broken)

    def test_votes_accept_a_block_by_their_margin_or_in_a_tie(self) -> None:
        for estimates_us in (
            (10**6, 2 * 10**6, 2 * 10**6),
            (1_500_000, 1_500_000, 3_000_000, 3_000_001),
        ):
            sample = Sample()
            votes(*estimates_us)(sample)
            self.assertEqual(check_record(sample.record(), []).broken(), [])

    def test_only_a_newcomer_may_vote_again_for_a_seat(self) -> None:
        for seat, height, broken in (
            (0, 65, []),
            (0, 64, ["counted-once"]),
            (1, 65, ["counted-once"]),
        ):
            sample, first = Sample(), vote(seat, 300_000) | {"slot": 3}
            sample.exchanges["feed"].answer["readings"] = [first, first | {"height": height}]
            self.assertEqual(check_record(sample.record(), []).broken(), broken)

    def test_a_band_is_as_wide_as_the_factor_and_begins_no_lower_than_the_floor(self) -> None:
        for times_us in ((300_000, 600_000), (1, 200_000), (1_500_000, 3_000_000)):
            sample = Sample()
            guarded_times(*times_us)(sample)
            self.assertNotIn("one-band", check_record(sample.record(), []).broken())

    def test_only_a_guarded_report_may_stop_at_any_depth(self) -> None:
        for guarded in (False, True):
            sample, shallow = Sample(), report(2, "unfinished", 1000, guarded=guarded)
            others = [each for each in verdicts()[1]["reports"] if each["validator"] != 2]
            quorum_signs(1, reports=[*others, evidence("escalation", shallow)])(sample)
            self.assertEqual("admission" not in check_record(sample.record(), []).broken(), guarded)

    def test_only_another_node_may_say_counted_again(self) -> None:
        for node, excused in ((0, False), (1, True)):
            sample = Sample()
            sample.exchanges["report again"].answer["status"] = "counted"
            sample.exchanges["report again"].node = node
            broken = check_record(sample.record(), []).broken()
            self.assertEqual("one-version" not in broken, excused)

    def test_a_report_may_be_sent_again_after_its_key_is_replaced_only_if_it_got_in(self) -> None:
        for first, again, broken in (
            ("counted", "repeat", []),
            ("counted", "counted", ["one-version"]),
            ("pending", "counted", ["replaced-key"]),
            ("late", "counted", ["replaced-key"]),
        ):
            sample, body = Sample(), report(0, "valid", slot=3)
            sample.exchanges |= {"first": post(101, body, first), "copy": post(109, body, again)}
            self.assertEqual(check_record(sample.record(), []).broken(), broken, first)

    def test_approvals_are_owed_only_where_every_report_was_read(self) -> None:
        for change in ({"complete": False}, {"next": 0}):
            sample = Sample()
            sample.exchanges["feed"].answer |= {"reports": []} | change
            self.assertEqual(check_record(sample.record(), []).broken(), [])


def slashed_for(finding: str, time_us: int, role: str = "checker") -> Sample:
    """Validator 0 is slashed on the invalid block for this report."""
    reports = [evidence(role, report(0, finding, time_us)), *verdicts()[1]["reports"][1:]]
    sample = Sample()
    quorum_signs(1, reports=reports)(sample)
    return sample


def is_excused(sample: Sample, lie: Json = None, start_s: int = 0, unstaked: bool = False) -> bool:
    if lie:
        sample.setup.groups["liars"] = [0]
        at = {"secs": start_s, "nanos": 0}
        event = {"at": at, "until": None, "group": "liars", "kind": lie, "unstaked": unstaked}
        sample.setup.scenario["events"].append(event)
    return "honest-spared" not in check_record(sample.record(), []).broken()


class Lies(unittest.TestCase):
    def test_only_the_planned_vouch_is_a_lie_whatever_its_role(self) -> None:
        for role, lie in product(("backer", "escalation"), (None, "cover-up")):
            times = (VOUCH_US, VOUCH_US + 1, VOUCH_US + 1000, VOUCH_US - 1000)
            excused = [is_excused(slashed_for("valid", time, role), lie) for time in times]
            self.assertEqual(excused, [True, False, False, False])

    def test_without_claims_a_vouch_needs_the_mark_and_their_range(self) -> None:
        for time_us, excused in (
            (499_777, True),
            (498_777, False),
            (600_778, False),
            (1_000_777, False),
        ):
            sample = slashed_for("valid", time_us, "backer")
            sample.claims = []
            self.assertEqual(is_excused(sample), excused)

    def test_a_group_excuses_only_its_made_up_report_while_its_event_is_on(self) -> None:
        for lie, finding, time_us in (
            ("false-timeouts", "timeout", 12_000_000),
            ("false-invalid", "invalid", 300_000),
            ("equivocate", "timeout", 12_000_000),
            ("equivocate", "valid", 500_000),
        ):
            for extra_us, start_s, excused in ((0, 0, True), (1, 0, False), (0, 3, False)):
                with self.subTest(lie=lie, extra_us=extra_us, start_s=start_s):
                    sample = slashed_for(finding, time_us + extra_us)
                    sample.blocks[0]["truth"] = "good"
                    self.assertEqual(is_excused(sample, lie, start_s), excused)

    def test_an_event_that_lies_only_in_readings_excuses_no_report(self) -> None:
        lie = {"misreport": {"factor": 3}}
        self.assertFalse(is_excused(slashed_for("valid", 900_000), lie, unstaked=True))

    def test_a_scaled_report_is_a_lie_but_not_on_the_checkers_own_block(self) -> None:
        for factor, is_ours, excused in ((3, False, True), (1, False, False), (3, True, False)):
            sample = slashed_for("valid", 900_000)
            if is_ours:
                sample.blocks, sample.exchanges["ours"] = [], post(1, block(1), "counted")
            self.assertEqual(is_excused(sample, {"misreport": {"factor": factor}}), excused)


class Outages(unittest.TestCase):
    def test_exactly_a_quorum_is_no_outage_and_one_fewer_is(self) -> None:
        third = Fault("crash", 10, 60, frozenset(range(10)))
        one_more = Fault("pause", 35, 47, frozenset([10]))
        self.assertEqual(outages(THIRTY, [third]), [])
        self.assertEqual(outages(THIRTY, [third, one_more]), [(35, 47)])

    def test_either_side_of_a_partition_may_be_the_quorum(self) -> None:
        for size, expected in ((10, []), (11, [(1, 2)]), (19, [(1, 2)]), (20, [])):
            cut = Fault("partition", 1, 2, frozenset(range(size)))
            self.assertEqual(outages(THIRTY, [cut]), expected)

    def test_two_sites_that_lose_each_other_are_joined_by_any_third(self) -> None:
        cut = Fault("partition", 1, 9, frozenset(range(14)), opposite=frozenset(range(14, 28)))
        for bridges_down, expected in (([28], []), ([28, 29], [(3, 4)])):
            crash = Fault("crash", 3, 4, frozenset(bridges_down))
            self.assertEqual(outages(THIRTY, [cut, crash]), expected)

    def test_a_declared_outage_excuses_delay_and_forbids_progress(self) -> None:
        sample = Sample()
        sample.setup.scenario["events"] = []
        self.assertEqual(check_record(sample.record(), [(20, 100)]).broken(), [])
        self.assertEqual(check_record(sample.record(), [(20, 110)]).broken(), ["needs-quorum"])

    def test_silent_nodes_count_as_down_only_if_they_are_declared_so(self) -> None:
        sample = Sample()
        sample.setup.scenario["events"] = []
        sample.setup.apis[3] = "http://beta:7801"
        for node, at in product((2, 3), (20, 99)):
            sample.exchanges[f"{node} {at}"] = get(node, at, "/v1/status", "lost", status=None)
        for down, broken in (([], ["deadline"]), ([2], ["deadline"]), ([2, 3], [])):
            downtime = Fault("crash", 20, 100, frozenset(down))
            self.assertEqual(check_record(sample.record(), [], [downtime]).broken(), broken)
