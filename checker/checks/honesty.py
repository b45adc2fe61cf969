"""Verdicts against the scenario's truth: who may be slashed, and which answer is right."""

from collections import Counter

from checker import formats, scenario
from checker.checks.findings import Findings
from checker.checks.history import History
from checker.formats import Json

FULL_STAKE = 1_000_000_000
MADE_UP_MARK_US = 777


def check(history: History, findings: Findings) -> None:
    planned = {formats.place(block): block for block in history.record.end.blocks}
    for post in history.blocks:
        planned[formats.place(post.body["message"])] = {"truth": "good", "submitted_s": post.sent}
    for verdict in history.disputes():
        block = planned.get(formats.place(verdict))
        for report in verdict["reports"]:
            if block and not _may_be_a_lie(history, block, report):
                findings.expect(
                    "honest-spared",
                    report["validator"] not in verdict["slashed"],
                    f"validator {report['validator']} is slashed on {formats.place(verdict)}, a "
                    f"{block['truth']} block: {report['finding']}, {report['estimate_us']} us",
                )
    for place, verdict in history.verdicts.items():
        if place in planned:
            _check_answer(history, planned[place], verdict, findings)
    _check_stakes(history, findings)


def _check_answer(history: History, block: Json, verdict: Json, findings: Findings) -> None:
    accepted = verdict["decision"] == "accept"
    if block["truth"] == "good":
        objections = (r for r in verdict["reports"] if r["finding"] != "valid")
        holds = accepted or any(_may_be_a_lie(history, block, r) for r in objections)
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


def _may_be_a_lie(history: History, block: Json, report: Json) -> bool:
    bad = block["truth"] != "good"
    is_made_up_vouch = (
        report["finding"] == "valid"
        and report["estimate_us"] <= history.rules["back_limit_us"]
        and report["time_us"] % 1000 == MADE_UP_MARK_US
    )
    if bad and (report["role"] == "backer" or is_made_up_vouch):
        return True
    fits = {
        "false-timeouts": not bad and report["finding"] == "timeout",
        "false-invalid": not bad and report["finding"] == "invalid",
        "cover-up": bad and report["finding"] == "valid",
    }
    return any(
        fault.kind in scenario.LIES
        and fits.get(fault.kind, True)
        and report["validator"] in fault.members
        and fault.covers(block["submitted_s"])
        for fault in history.faults
    )


def _check_stakes(history: History, findings: Findings) -> None:
    counts = {
        status.answer["height"]: status.answer["verdict_count"]
        for status in history.statuses
        if status.answer["ready"]
    }
    by_sequence = {seen.verdict["sequence"]: seen.verdict for seen in history.first_seen.values()}
    for exchange in history.answered("/v1/validators"):
        count = counts.get(exchange.answer["height"])
        if count is None or not all(sequence in by_sequence for sequence in range(count)):
            continue
        slashes = Counter(v for sequence in range(count) for v in by_sequence[sequence]["slashed"])
        for entry in exchange.answer["validators"]:
            expected = slashes[entry["validator"]]
            findings.expect(
                "stakes",
                entry["slashes"] == expected and (expected or entry["stake"] == FULL_STAKE),
                f"{exchange}: {entry} after {expected} slashes in verdicts",
            )
