"""Records of a network that adds and vacates seats."""

import unittest
from math import inf

from checker import eras
from checker.checks.history import History, outline
from checker.checks.suite import check_record
from checker.checks.timing import outages
from checker.formats import Json
from checker.scenario import Fault
from checker.tests.sample import (
    CLAIMS_US,
    Sample,
    block,
    evidence,
    finalized,
    get,
    identity,
    post,
    proved,
    report,
    verdicts,
)

ERA_US = 40_000_000
Step = tuple[list[Json], tuple[int, ...]]
"""A handover's changes and signers."""


def adding(*seats: int) -> list[Json]:
    bodies = ({"validator": it, "identity": identity(it), "address": "new:1"} for it in seats)
    return [{"add-seat": body} for body in bodies]


def vacating(*seats: int) -> list[Json]:
    return [{"vacate-seat": {"validator": seat}} for seat in seats]


GROWTH: Step = adding(4, 5), (0, 1, 3)
SHRINKING: Step = vacating(1, 2), (0, 1, 4, 5)


def sample_after(steps: list[Step], signers: tuple[int, ...], **dispute: Json) -> Sample:
    """A record with one dispute, which `signers` prove after these handovers."""
    final = verdicts()[:2]
    final[1] |= dispute
    verdict, handovers = proved(final, 1), []
    header = verdict["proof"]["finality"]["header"]
    for era, (changes, by) in enumerate(steps):
        height, view, zeros = 64 * (era + 1), era * eras.ERA_VIEWS + 64, "00" * 32
        snapshot = eras.snapshot(height, bytes(32), eras.changes_digest(changes), zeros)
        last = {"height": height, "view": view, "time_us": ERA_US * (era + 1), "snapshot": snapshot}
        parts = {"view": view, "changes": changes, "stakes": zeros, "state": zeros}
        handovers.append(finalized(header | last, by) | parts)
    latest = {"height": 1000, "view": len(steps) * eras.ERA_VIEWS + 1, "time_us": 9 * ERA_US}
    verdict["proof"] |= {"finality": finalized(header | latest, signers), "handovers": handovers}
    sample = Sample()
    sample.claims[0] |= {"claims_us": CLAIMS_US * 2}
    sample.exchanges, sample.events = {"read": get(0, 11, "/v1/verdicts/0/1", verdict)}, []
    return sample


def broken(steps: list[Step], signers: tuple[int, ...], **dispute: Json) -> list[str]:
    return check_record(sample_after(steps, signers, **dispute).record(), []).broken()


def life(logged_us: int) -> Json:
    return {"logged_us": logged_us, "disputed_us": logged_us + 1, "closed_us": logged_us + 2}


def reports_with(*witnesses: int) -> list[Json]:
    added = (evidence("escalation", report(seat, "invalid")) for seat in witnesses)
    return [*verdicts()[1]["reports"], *added]


class Shards(unittest.TestCase):
    def test_only_a_retirement_excuses_a_refused_block(self) -> None:
        retirement: Step = [{"retire-shard": {"shard": 0}}], (0, 1, 3)
        for steps, is_late in (([retirement], False), ([], True)):
            sample = sample_after(steps, (0, 1, 3))
            later = get(0, 200, "/v1/verdicts/0/1", sample.exchanges["read"].answer)
            sample.exchanges |= {"refused": post(12, block(77), 422), "later": later}
            self.assertEqual("deadline" in check_record(sample.record(), []).broken(), is_late)


class Certificates(unittest.TestCase):
    def test_the_old_quorum_proves_nothing_after_growth(self) -> None:
        self.assertEqual(broken([GROWTH], (0, 1, 4, 5)), [])
        self.assertEqual(broken([GROWTH], (0, 1, 3)), ["certificate"])
        self.assertEqual(broken([GROWTH, (vacating(2), (0, 1, 3))], (0, 1, 4, 5)), ["handover"])

    def test_a_smaller_quorum_does_after_shrinking_unless_it_has_a_leaver(self) -> None:
        self.assertEqual(broken([GROWTH, SHRINKING], (0, 4, 5)), [])
        self.assertEqual(broken([GROWTH, SHRINKING], (0, 1, 5)), ["certificate"])
        self.assertEqual(broken([GROWTH, SHRINKING], (0, 1, 4, 5)), ["certificate"])

    def test_those_who_stay_must_be_a_quorum_of_both_sets(self) -> None:
        self.assertEqual(broken([(adding(4, 5, 6), (0, 1, 3))], (0, 1, 4, 5, 6)), ["handover"])
        self.assertEqual(broken([GROWTH, (vacating(1, 2, 3), SHRINKING[1])], (0, 4)), ["handover"])


class Disputes(unittest.TestCase):
    def test_a_block_is_judged_by_the_set_in_which_it_was_logged(self) -> None:
        signers, before, after = (0, 1, 4, 5), life(ERA_US), life(ERA_US + 1)
        self.assertEqual(broken([GROWTH], signers, **before), [])
        self.assertEqual(broken([GROWTH], signers, reports=reports_with(4), **after), [])
        self.assertIn("rule", broken([GROWTH], signers, **after))
        early = broken([GROWTH], signers, reports=reports_with(4), **before)
        self.assertIn("report-signature", early)

    def test_a_newcomer_answers_for_an_older_block_that_was_first_seen_as_an_event(self) -> None:
        grown = life(ERA_US) | {"extension": eras.GROWN, "reports": reports_with(4)}
        history = History(sample_after([GROWTH], (0, 1, 4, 5), **grown).record(), [])
        [whole] = history.disputes()
        self.assertEqual(history.operator(whole, 4), (4, 1))
        self.assertEqual(history.operator(outline(whole), 4), (4, 1))

    def test_a_leaver_has_no_say_in_later_blocks(self) -> None:
        late = broken([GROWTH, SHRINKING], (0, 4, 5), **life(2 * ERA_US + 1))
        self.assertEqual(late, ["report-signature"])

    def test_a_leaver_that_has_not_reported_drops_out_of_an_open_block(self) -> None:
        reports = [each for each in reports_with(4, 5) if each["validator"] not in (1, 2)]
        for closed_us, is_right in ((2 * ERA_US, False), (2 * ERA_US + 1, True)):
            moments = life(ERA_US + 1) | {"closed_us": closed_us}
            found = broken([GROWTH, SHRINKING], (0, 4, 5), reports=reports, **moments)
            self.assertEqual(not found, is_right, found)

    def test_only_those_with_seats_can_make_an_outage(self) -> None:
        seatings = [(-inf, frozenset(range(4))), (10, frozenset(range(6)))]
        seatings += [(20, frozenset(range(1, 6))), (30, frozenset([0, 1, 3, 4, 5]))]
        crash = Fault("crash", 5, 40, frozenset([1, 2]))
        self.assertEqual(outages(seatings, [crash]), [(5, 10), (20, 30)])
