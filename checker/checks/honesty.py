"""Verdicts against the scenario's truth: who may be slashed, and which answer is right."""

from collections import defaultdict
from collections.abc import Iterator
from fractions import Fraction
from math import prod
from statistics import median

from checker import formats
from checker.checks.findings import Findings
from checker.checks.history import History
from checker.checks.lies import Lies
from checker.checks.rule import span
from checker.formats import Json, Place

FULL_STAKE = 1_000_000_000


def check(history: History, findings: Findings) -> None:
    lies = Lies(history)
    planned = {formats.place(block): block for block in history.record.end.blocks}
    for post in history.blocks:
        planned[formats.place(post.body["message"])] = {"truth": "good", "submitted_s": post.sent}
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
    for place, verdict in history.verdicts.items():
        if place in planned:
            _check_answer(history, lies, planned[place], verdict, findings)
    _check_stakes(history, findings)


def _check_answer(
    history: History, lies: Lies, block: Json, verdict: Json, findings: Findings
) -> None:
    accepted = verdict["decision"] == "accept"
    if block["truth"] == "good":
        objections = (r for r in verdict["reports"] if r["finding"] != "valid")
        holds = accepted or any(lies.is_lie(verdict, r) for r in objections)
    elif block["truth"] == "invalid" or block["work_ms"] * 1000 > history.rules["check_limit_us"]:
        # Lying checkers can pass a bad block by chance, and on a small network often do.
        holds = not accepted or any(
            fault.kind in ("cover-up", "equivocate") and fault.covers(block["submitted_s"])
            for fault in history.faults
        )
    else:
        return
    findings.expect(
        "right-answer",
        holds,
        f"{formats.place(verdict)} is {block['truth']}, due at {block['submitted_s']:.1f} s: "
        f"{verdict['decision']}, alarm {verdict['alarm']}, {len(verdict['reports'])} reports",
    )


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
        slashers: defaultdict[int, list[Place]] = defaultdict(list)
        for sequence in range(count):
            for validator in by_sequence[sequence]["slashed"]:
                slashers[validator].append(formats.place(by_sequence[sequence]))
        for entry in exchange.answer["validators"]:
            lost = [
                penalties.get((block, entry["validator"])) for block in slashers[entry["validator"]]
            ]
            findings.expect(
                "stakes",
                entry["slashes"] == len(lost) and _is_what_is_left(entry["stake"], lost),
                f"{exchange}: {entry} after verdicts that took {lost} percent",
            )


def _penalties(history: History) -> Iterator[tuple[tuple[Place, int], int]]:
    """The percentage that each slash takes. The median report is never beyond a bound."""
    rules = history.rules
    for verdict in history.disputes():
        lowers = {r["validator"]: span(rules, r).lower for r in verdict["reports"]}
        for validator in lowers.keys() & verdict["slashed"]:
            side = "low" if lowers[validator] < median(lowers.values()) else "high"
            yield (formats.place(verdict), validator), rules[f"{side}_penalty_percent"]


def _is_what_is_left(stake: int, percents: list[int | None]) -> bool:
    """Each slash may round by one. `None` is a slash whose reports the record lacks."""
    left = FULL_STAKE * prod(Fraction(100 - (percent or 0), 100) for percent in percents)
    rounding = len(percents)
    return stake <= left + rounding and (None in percents or stake >= left - rounding)
