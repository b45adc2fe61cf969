"""P7: each verdict against the truth about its block, as docs/promises.md words it."""

from typing import NamedTuple

from checker import formats, scenario
from checker.checks.findings import Findings
from checker.checks.history import History
from checker.checks.lies import Lies
from checker.checks.rule import is_objection
from checker.eras import Operator
from checker.formats import Json, Place
from checker.scenario import Fault

GOOD_SHARE_OF_BACK_LIMIT = 0.8
MOST_REFERENCE_SHIFT = 1.7
# From this margin on, the sampling bound is below one in a million.
SURE_MARGIN = 22
BENCH_TERM_US = 3_600_000_000


class Rejection(NamedTuple):
    closed_us: int
    culprits: list[Operator]


Taken = dict[Operator, Rejection]


class Truths:
    """What a block's verdict must be, and who was faulty in its life."""

    def __init__(self, history: History) -> None:
        self._history = history
        self.blocks, self.lies = history.known_blocks(), Lies(history)
        self._faults = history.faults + history.declared
        self._liars = [fault for fault in history.faults if fault.is_dishonest()]
        for place, verdict in history.verdicts.items():
            if place in self.blocks and self.blocks[place]["truth"] != "good":
                told = (r for r in verdict["reports"] if self.lies.is_lie(verdict, r))
                backers = frozenset(report["validator"] for report in told)
                self._liars.append(Fault("cover-up", *self._life(place), backers))
        moved = any(fault.start == 0 and fault.kind == "co-scale" for fault in history.faults)
        pinned = history.genesis.get("reference_probe_ns") is not None
        self._shift = MOST_REFERENCE_SHIFT if moved and not pinned else 1.0

    def _life(self, place: Place) -> tuple[float, float]:
        return self.blocks[place]["submitted_s"], self._history.first_seen[place].source.received

    def is_good(self, block: Json, rules: Json) -> bool:
        longest_us = GOOD_SHARE_OF_BACK_LIMIT * rules["back_limit_us"] / self._shift
        is_sound = block["truth"] in ("good", "slow")
        return bool(is_sound and block["work_ms"] * 1000 <= longest_us)

    def is_bad(self, block: Json, rules: Json) -> bool:
        shortest_us = rules["overrun_us"] * 4 // 3 * self._shift
        return bool(block["truth"] == "invalid" or block["work_ms"] * 1000 >= shortest_us)

    def may_slip_through(self, block: Json, verdict: Json) -> bool:
        """The sampling bound needs a margin beyond the liars, and at most n - q of them."""
        active = [f for f in self._history.faults if f.covers(block["submitted_s"])]
        liars = scenario.members(active, ("cover-up", "equivocate"))
        liars |= scenario.members([f for f in active if f.factor < 1], ("misreport",))
        rules = self._history.eras.rules_of(verdict)
        backers, checkers = rules["backers"], rules["checkers"]
        is_chancy = backers + checkers < SURE_MARGIN and len(liars) >= checkers
        return len(liars) > rules["validators"] // 3 or (is_chancy and not verdict["disputed"])

    def is_past_budget(self, place: Place) -> bool:
        """Whether liars and the missing were ever over n - q in its life, while a quorum was up."""
        start, end = self._life(place)
        liars = {v for f in self._liars if f.start <= end and start < f.end for v in f.members}
        edges = {edge for f in self._faults for edge in (f.start, f.end) if start < edge < end}
        seatings = self._history.seatings
        edges |= {moment for moment, _ in seatings if start < moment < end}
        judges = self._history.eras.judges_of(self._history.verdicts[place])
        for moment in (start, *edges):
            active = [fault for fault in self._faults if fault.covers(moment)]
            seats = scenario.seated_at(seatings, moment)
            has_quorum = scenario.is_quorum(scenario.largest_island(seats, active), seats)
            up = scenario.largest_island(seats | judges, active)
            honest = up - liars - {v for f in active if f.disables() for v in f.members}
            if has_quorum and not scenario.is_quorum(honest, judges):
                return True
        return False

    def culprits(self, verdict: Json) -> list[Operator]:
        """The liars that leave P3 no choice: backers who are slashed, and objectors who are not."""
        rules = self._history.eras.rules_of(verdict)
        return [
            self._history.operator(verdict, report["validator"])
            for report in verdict["reports"]
            if self.lies.is_lie(verdict, report)
            and (
                report["role"] == "backer"
                if report["validator"] in verdict["slashed"]
                else is_objection(rules, report, formats.protocol(verdict))
            )
        ]


def take_liar(rejection: Rejection, taken: Taken) -> bool:
    """Finds it a liar that has forced none in the hour before. They must come in order of time."""
    for liar, earlier in list(taken.items()):
        if earlier.closed_us + BENCH_TERM_US <= rejection.closed_us:
            del taken[liar]
    return _match(rejection, taken, set())


def _match(rejection: Rejection, taken: Taken, tried: set[Operator]) -> bool:
    """Moves earlier rejections to their other culprits if it must."""
    for liar in rejection.culprits:
        if liar not in tried:
            tried.add(liar)
            if liar not in taken or _match(taken[liar], taken, tried):
                taken[liar] = rejection
                return True
    return False


def check(history: History, findings: Findings) -> None:
    truths = Truths(history)
    taken: Taken = {}
    for place, verdict in sorted(history.verdicts.items(), key=lambda item: item[1]["sequence"]):
        if (block := truths.blocks.get(place)) is None:
            continue
        accepted, rules = verdict["decision"] == "accept", history.eras.rules_of(verdict)
        if truths.is_bad(block, rules):
            holds = not accepted or truths.may_slip_through(block, verdict)
        elif truths.is_good(block, rules):
            holds = (
                accepted
                or formats.is_orphan(verdict)
                or truths.is_past_budget(place)
                or take_liar(Rejection(verdict["closed_us"], truths.culprits(verdict)), taken)
            )
        else:
            continue
        findings.expect(
            "right-answer",
            holds,
            f"{place} is {block['truth']}, of {block['work_ms']:g} ms, due at "
            f"{block['submitted_s']:.1f} s: {verdict['decision']}, {verdict.get('reason')}, "
            f"{len(verdict['reports'])} reports, liars to blame {truths.culprits(verdict)}",
        )
