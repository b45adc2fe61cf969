"""P7 and the new R4, on the verdicts that protocol 1 used to give."""

import unittest

from checker.checks.answers import Rejection, Taken, take_liar
from checker.checks.findings import Findings
from checker.checks.procedure import _check_sample
from checker.checks.rule import judge
from checker.checks.suite import check_record
from checker.formats import Json
from checker.tests.sample import (
    HANDOVER_US,
    RULES,
    VOUCH_US,
    Sample,
    change_of_era,
    evidence,
    report,
    verdicts,
)

Told = tuple[str, str, int]
"""A role, a finding and an estimate."""

OVERLONG: list[Told] = [
    ("backer", "valid", VOUCH_US),
    ("checker", "valid", 4_000_000),
    ("escalation", "valid", 4_000_000),
]
OBJECTED: list[Told] = [
    ("backer", "valid", 300_000),
    ("checker", "invalid", 300_000),
    ("escalation", "valid", 300_000),
]


def reports_of(told: list[Told], slot: int = 1) -> list[Json]:
    return [
        evidence(role, report(validator, finding, time_us, slot))
        for validator, (role, finding, time_us) in enumerate(told)
    ]


def old_network(disputes: dict[int, list[Told]], truth: str, work_ms: float) -> Sample:
    """A network of protocol 1, which has judged these slots rightly by its own rule."""
    final = [verdict | {"penalties": None, "reason": None} for verdict in verdicts()]
    for slot, told in disputes.items():
        reports = reports_of(told, slot)
        final[slot] |= judge(RULES, reports, 1) | {"reports": reports}
    sample = Sample(final)
    block = {"shard": 0, "truth": truth, "work_ms": work_ms, "submitted_s": 2}
    sample.blocks = [block | {"slot": slot} for slot in disputes]
    return sample


def add_event(sample: Sample, kind: Json, members: list[int], at_s: int = 1) -> None:
    name = f"group {len(sample.setup.groups)}"
    sample.setup.groups[name] = members
    at, until = {"secs": at_s, "nanos": 0}, {"secs": 19, "nanos": 0}
    sample.setup.scenario["events"].append({"at": at, "until": until, "group": name, "kind": kind})


def wrong_answers(sample: Sample) -> int:
    return len(check_record(sample.record(), []).failures["right-answer"])


class OldBehaviour(unittest.TestCase):
    def test_an_overlong_block_accepted_with_exactly_a_quorum_up(self) -> None:
        for work_ms, wrong in ((4000, 1), (3999, 0)):
            sample = old_network({1: OVERLONG}, "slow", work_ms)
            self.assertEqual(sample.final[1]["decision"], "accept")
            self.assertEqual(wrong_answers(sample), wrong)

    def test_that_acceptance_follows_the_old_rule_and_breaks_the_new(self) -> None:
        old = old_network({1: OVERLONG}, "slow", 4000)
        new = Sample([verdict | {"penalties": []} for verdict in old.final])
        self.assertNotIn("rule", check_record(old.record(), []).broken())
        self.assertIn("rule", check_record(new.record(), []).broken())

    def test_a_block_passes_undisputed_on_approvals_past_overrun(self) -> None:
        forms: list[tuple[Json, bool]] = [(None, True), ([], False)]
        for penalties, is_admitted in forms:
            first, *rest = verdicts()
            sample = Sample([first | {"penalties": penalties}, *rest])
            sample.exchanges["feed"].answer["reports"][1]["estimate_us"] = 6_000_000
            sample.blocks.append(sample.blocks[0] | {"slot": 0, "truth": "slow", "work_ms": 6000})
            broken = check_record(sample.record(), []).broken()
            self.assertEqual(broken, ["admission"] * (not is_admitted) + ["right-answer"])

    def test_supporters_stand_in_for_vouchers_only_if_more_than_can_lie(self) -> None:
        cases: list[tuple[Json, int, bool]] = [([], 2, True), ([], 1, False), (None, 2, False)]
        for penalties, supporters, is_backed in cases:
            first, *rest = verdicts()
            sample = Sample([first | {"penalties": penalties}, *rest])
            for index, each in enumerate(sample.exchanges["feed"].answer["reports"]):
                each["estimate_us"] = 1_400_000 if index < supporters else 1_400_001
            broken = check_record(sample.record(), []).broken()
            self.assertEqual("approvals" not in broken, is_backed)

    def test_one_objector_rejects_good_blocks_again_and_again(self) -> None:
        for slots, wrong in (([1], 0), ([1, 2], 1)):
            sample = old_network(dict.fromkeys(slots, OBJECTED), "good", 300)
            add_event(sample, "false-invalid", [1])
            self.assertEqual(wrong_answers(sample), wrong)

    def test_a_wild_approval_rejects_a_good_block(self) -> None:
        told = [OBJECTED[0], ("checker", "valid", 30_000_000), OBJECTED[2]]
        sample = old_network({1: told}, "good", 300)
        add_event(sample, {"misreport": {"factor": 100}}, [1])
        self.assertEqual(wrong_answers(sample), 1)

    def test_censors_starve_a_good_block_of_reports(self) -> None:
        sample = old_network({1: OBJECTED[:1]}, "good", 300)
        add_event(sample, "censor", [3])
        self.assertEqual(wrong_answers(sample), 1)


class Excuses(unittest.TestCase):
    def test_an_honest_objection_forces_nothing(self) -> None:
        self.assertEqual(wrong_answers(old_network({1: OBJECTED}, "good", 300)), 1)

    def test_slow_or_lossy_links_excuse_no_rejection(self) -> None:
        sample = old_network({1: OBJECTED[:1]}, "good", 300)
        add_event(sample, {"lag": {"delay": {"secs": 2, "nanos": 0}, "loss": 0.6}}, [0, 1, 2, 3])
        self.assertEqual(wrong_answers(sample), 1)

    def test_liars_and_the_missing_count_together_and_once(self) -> None:
        for paused, at_s, wrong in ((2, 1, 0), (3, 1, 1), (2, 15, 1)):
            sample = old_network({1: OBJECTED[:1]}, "good", 300)
            add_event(sample, "withhold", [3])
            add_event(sample, "pause", [paused], at_s)
            self.assertEqual(wrong_answers(sample), wrong)

    def test_only_a_lie_from_the_start_moves_the_reference(self) -> None:
        for work_ms, at_s, wrong in ((480, 0, 0), (470, 0, 1), (480, 1, 1)):
            sample = old_network({1: OBJECTED[:1]}, "good", work_ms)
            add_event(sample, {"co-scale": {"factor": 3}}, [3], at_s)
            self.assertEqual(wrong_answers(sample), wrong)

    def test_a_rejection_with_two_culprits_leaves_either_for_another(self) -> None:
        taken: Taken = {}
        cases: list[list[int]] = [[1, 2], [1], [2], [], [2, 3]]
        placed = [take_liar(Rejection(0, [(seat, 0) for seat in seats]), taken) for seats in cases]
        self.assertEqual(placed, [True, True, False, False, True])

    def test_a_liars_hour_begins_with_its_rejection(self) -> None:
        taken: Taken = {}
        times_s = (3599, 3601, 7198, 7199)
        placed = [take_liar(Rejection(at_s * 10**6, [(1, 0)]), taken) for at_s in times_s]
        self.assertEqual(placed, [True, False, False, True])

    def test_the_missing_do_not_move_the_reference(self) -> None:
        sample = old_network({1: OBJECTED[:1]}, "good", 800)
        add_event(sample, "pause", [3], 0)
        self.assertEqual(wrong_answers(sample), 1)

    def test_a_block_is_good_by_the_rules_under_which_it_was_logged(self) -> None:
        for logged_us, wrong in ((HANDOVER_US, 0), (HANDOVER_US + 1, 1)):
            final = verdicts()
            final[2] |= {"logged_us": logged_us}
            sample = Sample(final)
            sample.exchanges |= change_of_era(
                final, [{"rules": RULES | {"back_limit_us": 1_200_000}}]
            )
            sample.blocks.append(sample.blocks[0] | {"slot": 2, "truth": "good", "work_ms": 900})
            self.assertEqual(wrong_answers(sample), wrong)

    def test_a_rubber_stamp_is_a_lie_only_as_planned_and_a_co_scalers_report_is_none(self) -> None:
        cases: list[tuple[Json, int, bool]] = [
            ("rubber-stamp", 99_777, True),
            ("rubber-stamp", 100_000, False),
            ({"co-scale": {"factor": 3}}, 100_000, False),
        ]
        honest: Told = ("escalation", "valid", 700_000)
        for kind, time_us, is_excused in cases:
            told = [("backer", "valid", 700_000), ("checker", "valid", time_us), honest, honest]
            sample = old_network({1: told}, "good", 700)
            self.assertEqual(sample.final[1]["slashed"], [1])
            add_event(sample, kind, [1])
            broken = check_record(sample.record(), []).broken()
            self.assertEqual("honest-spared" not in broken, is_excused)

    def test_a_backer_may_be_over_the_limit_only_to_make_up_the_number(self) -> None:
        for second_role, is_admitted in (("escalation", True), ("backer", False)):
            told = [("backer", "valid", 1_100_000), (second_role, "valid", 900_000), OBJECTED[1]]
            final = verdicts()
            final[1] |= {"reports": reports_of(told)}
            broken = check_record(Sample(final).record(), []).broken()
            self.assertEqual("admission" not in broken, is_admitted)

    def test_over_a_third_of_vouches_need_no_margin_after_a_wait(self) -> None:
        cases = [(4, 1_000_000, 12, True), (4, 1_000_000, 11, False), (4, 1_000_001, 12, False)]
        for protocol, second_us, waited_s, is_enough in [*cases, (3, 1_000_000, 12, False)]:
            first = verdicts()[0]
            first |= {"penalties": [], "closed_us": first["logged_us"] + waited_s * 1_000_000}
            findings = Findings()
            told = [("checker", "valid", 300_000), ("checker", "valid", second_us)]
            _check_sample(RULES | {"checkers": 2}, protocol, first, reports_of(told), findings)
            self.assertEqual("approvals" not in findings.broken(), is_enough)
