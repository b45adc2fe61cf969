"""Verdicts against the scenario's truth: who may be slashed, and what that takes."""

from collections import defaultdict, deque
from collections.abc import Iterator
from fractions import Fraction
from itertools import takewhile
from statistics import median

from checker import formats
from checker.checks.findings import Findings
from checker.checks.history import History
from checker.checks.lies import Lies
from checker.checks.rule import span
from checker.eras import Operator
from checker.formats import Json, Place


def check(history: History, findings: Findings) -> None:
    lies, planned = Lies(history), history.known_blocks()
    for verdict in history.disputes():
        block = planned.get(formats.place(verdict))
        for report in verdict["reports"]:
            if block and not lies.is_lie(verdict, report):
                findings.expect(
                    "honest-spared",
                    report["validator"] not in verdict["slashed"],
                    f"validator {report['validator']} is slashed on {formats.place(verdict)}, a "
                    f"{block['truth']} block: {report['finding']}, {report['estimate_us']} us",
                )
                _check_guard(history, block, report, findings)
    for seen in history.first_seen.values():
        is_open = history.eras.was_open(seen.verdict["shard"], seen.verdict["logged_us"])
        flaw = f"{formats.place(seen.verdict)} was logged while its shard was not open"
        findings.expect("open-shard", is_open, flaw)
    _check_losses(history, findings)
    _check_stakes(history, findings)


def _check_guard(history: History, block: Json, report: Json, findings: Findings) -> None:
    """A lane that has lost its guard would otherwise show only once it is slashed."""
    validator = report["validator"]
    may_lie = any(it.is_dishonest() and validator in it.members for it in history.faults)
    if history.genesis["version"] >= 5 and not may_lie:
        flaw = f"honest validator {validator} has signed a plain report on {formats.place(block)}"
        findings.expect("honest-spared", formats.is_guarded(report), flaw)


def _check_losses(history: History, findings: Findings) -> None:
    """What verdicts say that each slash took, as far as the record has every verdict."""
    by_sequence = {seen.verdict["sequence"]: seen.verdict for seen in history.first_seen.values()}
    stakes, payments = dict[Operator, int](), deque(history.eras.payments)
    percents = dict(_penalties(history))
    for sequence in takewhile(lambda s: s in by_sequence, range(len(by_sequence))):
        verdict = by_sequence[sequence]
        block = formats.place(verdict)
        if verdict["slashed"] and block not in history.verdicts:
            return
        while payments and payments[0].time_us < verdict["closed_us"]:
            paid = payments.popleft()
            before = stakes.get(paid.operator, history.eras.first_stake(paid.operator))
            stakes[paid.operator] = max(0, before + paid.amount)
        penalties = history.verdicts.get(block, {}).get("penalties") or []
        stated = {penalty["validator"]: penalty["lost"] for penalty in penalties}
        for validator in verdict["slashed"]:
            if (block, validator) not in percents:
                continue
            operator = history.operator(verdict, validator)
            stakes.setdefault(operator, history.eras.first_stake(operator))
            due = Fraction(stakes[operator] * percents[block, validator], 100)
            lost = stated.get(validator, int(due))
            if validator in stated:
                flaw = f"{block} says that {validator} lost {lost} of {stakes[operator]}"
                findings.expect("stakes", abs(lost - due) <= 1, flaw)
            stakes[operator] -= lost


def _check_stakes(history: History, findings: Findings) -> None:
    counts = {
        status.answer["height"]: status.answer["verdict_count"]
        for status in history.statuses
        if status.answer["ready"]
    }
    by_sequence = {seen.verdict["sequence"]: seen.verdict for seen in history.first_seen.values()}
    penalties = dict(_penalties(history))
    for exchange in history.answered("/v1/validators"):
        count = counts.get(exchange.answer["height"])
        if count is None or not all(sequence in by_sequence for sequence in range(count)):
            continue
        slashers: defaultdict[Operator, list[Json]] = defaultdict(list)
        for sequence in range(count):
            for validator in by_sequence[sequence]["slashed"]:
                operator = history.operator(by_sequence[sequence], validator)
                slashers[operator].append(by_sequence[sequence])
        for entry in exchange.answer["validators"]:
            seat = entry["validator"]
            operator = seat, history.eras.operator_after(exchange.answer["height"], seat)
            lost = [penalties.get((formats.place(it), seat)) for it in slashers[operator]]
            slashes = zip(slashers[operator], lost, strict=True)
            steps = [(verdict["closed_us"], percent or 0, 0) for verdict, percent in slashes]
            for paid in history.eras.payments:
                if paid.operator == operator and paid.height <= exchange.answer["height"]:
                    steps.append((paid.time_us, 0, paid.amount))
            left = _left_of(history.eras.first_stake(operator), steps)
            findings.expect(
                "stakes",
                entry["slashes"] == len(lost) and _is_what_is_left(entry["stake"], left, lost),
                f"{exchange}: {entry} after verdicts that took {lost} percent",
            )


def _penalties(history: History) -> Iterator[tuple[tuple[Place, int], int]]:
    """The percentage that each slash takes. The median report is never beyond a bound."""
    for verdict in history.disputes():
        rules = history.eras.rules_of(verdict)
        lowers = {r["validator"]: span(rules, r).lower for r in verdict["reports"]}
        for validator in lowers.keys() & verdict["slashed"]:
            side = "low" if lowers[validator] < median(lowers.values()) else "high"
            yield (formats.place(verdict), validator), rules[f"{side}_penalty_percent"]


def _left_of(first: int, steps: list[tuple[int, int, int]]) -> Fraction:
    """Each step has its log time, the percentage that it takes, and the amount that it adds."""
    left = Fraction(first)
    for _, percent, amount in sorted(steps, key=lambda step: step[0]):
        left = max(Fraction(0), left * Fraction(100 - percent, 100) + amount)
    return left


def _is_what_is_left(stake: int, left: Fraction, percents: list[int | None]) -> bool:
    """Each slash may round by one. `None` is a slash whose reports the record lacks."""
    rounding = len(percents)
    return stake <= left + rounding and (None in percents or stake >= left - rounding)
