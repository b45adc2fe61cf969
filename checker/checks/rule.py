"""The verdict rule, R1 to R5 of docs/protocol.md, and the promises that rest on it."""

from collections import Counter
from dataclasses import dataclass
from fractions import Fraction
from math import inf

from checker import formats
from checker.checks.findings import Findings
from checker.checks.history import History
from checker.formats import Json

ALARMS_KEPT = 256


@dataclass(frozen=True)
class Span:
    lower: int
    upper: float
    """A whole number, or infinite."""


def span(rules: Json, report: Json) -> Span:
    if report["finding"] in formats.OBJECTIONS:
        return Span(rules["check_limit_us"], inf)
    estimate = max(report["estimate_us"], rules["floor_us"])
    return Span(estimate, estimate if report["finding"] == "valid" else inf)


def is_objection(rules: Json, report: Json, protocol: int) -> bool:
    if protocol >= 2 and report["role"] == "checker" and report["finding"] == "unfinished":
        return bool(report["estimate_us"] >= rules["overrun_us"])
    return report["finding"] in formats.OBJECTIONS


class Tally:
    """R2 and R3, on each validator's first report. There must be a quorum of them."""

    def __init__(self, rules: Json, reports: list[Json]) -> None:
        q, factor = formats.quorum(rules), Fraction(formats.factor_thousandths(rules), 1000)
        spans = {report["validator"]: span(rules, report) for report in reports}
        low = sorted((s.lower for s in spans.values()), reverse=True)[q - 1]
        self.ceiling = sorted(s.upper for s in spans.values())[q - 1] * factor
        self.sides = {
            validator: "too-low" if s.upper * factor < low else "too-high"
            for validator, s in sorted(spans.items())
            if s.upper * factor < low or s.lower > self.ceiling
        }


def first_reports(reports: list[Json]) -> list[Json]:
    return list({report["validator"]: report for report in reversed(reports)}.values())


def judge(rules: Json, reports: list[Json], protocol: int) -> Json:
    reports = first_reports(reports)
    if len(reports) < formats.quorum(rules):
        return {"decision": "reject", "slashed": [], "alarm": "no-quorum"}
    tally = Tally(rules, reports)
    slashed = list(tally.sides)
    backers_stand = not any(r["role"] == "backer" and r["validator"] in slashed for r in reports)
    if protocol == 1:
        approved = tally.ceiling < rules["check_limit_us"]
    else:
        objectors = {r["validator"] for r in reports if is_objection(rules, r, protocol)}
        quick = sum(span(rules, report).upper <= rules["overrun_us"] for report in reports)
        approved = objectors <= tally.sides.keys() and 2 * quick > rules["validators"]
    if backers_stand and approved:
        return {"decision": "accept", "slashed": slashed, "alarm": None}
    return {"decision": "reject", "slashed": slashed, "alarm": None if slashed else "inconclusive"}


def check(history: History, findings: Findings) -> None:
    for block, verdict in history.verdicts.items():
        served = {key: verdict[key] for key in ("decision", "slashed", "alarm")}
        if verdict["disputed"]:
            expected = judge(
                history.eras.rules_of(verdict), verdict["reports"], formats.protocol(verdict)
            )
            if formats.is_orphan(verdict):
                served["decision"] = "accept"  # By its dispute.
            findings.expect("rule", served == expected, f"{block} has {served}, not {expected}")
            _check_slashes(history, verdict, findings)
        else:
            alarm = "unchecked" if verdict.get("reason") == "unchecked" else None
            blank = verdict["alarm"] == alarm and not (verdict["slashed"] or verdict["reports"])
            findings.expect("rule", blank, f"{block} is undisputed but has {served} or reports")
        _check_sides(history, verdict, findings)
        _check_reason(history, verdict, findings)
    _check_versions(history, findings)
    _check_statements(history, findings)
    _check_alarm_lists(history, findings)
    _check_acceptance(history, findings)
    _check_counted_once(history, findings)


def _check_reason(history: History, verdict: Json, findings: Findings) -> None:
    if verdict.get("reason") is None:
        return
    if verdict["decision"] == "accept":
        fitting = []
    elif not verdict["disputed"]:
        fitting = ["refused", "unavailable", "unchecked"]
    else:
        lacks_quorum = len(verdict["reports"]) < history.eras.quorum_of(verdict)
        fitting = ["disputed"] + ["unavailable"] * lacks_quorum
    flaw = f"{formats.place(verdict)} gives the reason {verdict['reason']}, not one of {fitting}"
    findings.expect("reason", verdict["reason"] in fitting, flaw)


def _check_sides(history: History, verdict: Json, findings: Findings) -> None:
    if formats.protocol(verdict) == 1:
        return
    reports = first_reports(verdict["reports"])
    rules = history.eras.rules_of(verdict)
    sides = Tally(rules, reports).sides if len(reports) >= formats.quorum(rules) else {}
    stated = [(penalty["validator"], penalty["side"]) for penalty in verdict["penalties"]]
    flaw = f"{formats.place(verdict)} has the penalties {stated}, not {sides}"
    findings.expect("rule", stated == list(sides.items()), flaw)


def _check_versions(history: History, findings: Findings) -> None:
    """An old form is only for the verdicts of an old network, from before its upgrade."""
    protocol = history.genesis["version"]
    for verdict in sorted(history.verdicts.values(), key=lambda verdict: verdict["sequence"]):
        form, newest = formats.protocol(verdict), 2 if verdict["decision"] == "accept" else 3
        flaw = f"{formats.place(verdict)} has the form of protocol {form}, after {protocol} began"
        findings.expect("rule", form >= min(protocol, newest), flaw)
        protocol = max(protocol, form)


def _check_statements(history: History, findings: Findings) -> None:
    is_due = history.genesis["version"] >= 7
    for verdict in sorted(history.verdicts.values(), key=lambda verdict: verdict["sequence"]):
        statement = formats.statement(verdict)
        is_due = is_due or bool(statement)
        is_sound = not is_due or formats.sha256(statement).hex() == verdict["digest"]
        findings.expect("statement", is_sound, f"{formats.place(verdict)} lacks its own")


def _check_alarm_lists(history: History, findings: Findings) -> None:
    """A list has no alarm but its verdict's, and all of those that its node had served by then."""
    for exchange in history.answered("/v1/alarms"):
        alarms = exchange.answer["alarms"]
        listed = {formats.place(a["block"]): a["kind"] for a in alarms if a["block"]}
        blocks = listed.keys() & history.first_seen.keys()
        if len(alarms) < ALARMS_KEPT:
            blocks |= {
                formats.place(seen.verdict)
                for seen in history.sightings
                if seen.verdict["alarm"]
                and seen.source.node == exchange.node
                and seen.source.received < exchange.sent
            }
        wrong = [b for b in blocks if listed.get(b) != history.first_seen[b].verdict["alarm"]]
        findings.expect("rule", not wrong, f"{exchange} has not the verdicts' alarms on {wrong}")


def _check_slashes(history: History, verdict: Json, findings: Findings) -> None:
    """P1 by its own words, with no quantiles."""
    rules = history.eras.rules_of(verdict)
    factor = formats.factor_thousandths(rules)
    spans = {report["validator"]: span(rules, report) for report in verdict["reports"]}
    for validator in verdict["slashed"]:
        own = spans.get(validator)
        if own is None:
            flaw = f"validator {validator} is slashed on {formats.place(verdict)} without a report"
            findings.expect("within-factor", False, flaw)
            continue
        near = sum(
            own.upper * factor >= other.lower * 1000 and other.upper * factor >= own.lower * 1000
            for other in spans.values()
        )
        findings.expect(
            "within-factor",
            near < formats.quorum(rules),
            f"validator {validator} is slashed on {formats.place(verdict)}, though near {near}",
        )


def _check_acceptance(history: History, findings: Findings) -> None:
    """P3 by its own words. The reports behind an undisputed block come from GET /v1/reports."""
    reports = {block: list(verdict["reports"]) for block, verdict in history.verdicts.items()}
    for report in history.counted:
        reports.get(formats.place(report), []).append(report)
    for block, verdict in history.verdicts.items():
        if verdict["decision"] == "accept":
            slashed = set(verdict["slashed"])
            backers = {r["validator"] for r in reports[block] if r["role"] == "backer"}
            objectors = {
                r["validator"]
                for r in reports[block]
                if is_objection(history.eras.rules_of(verdict), r, formats.protocol(verdict))
            }
            findings.expect(
                "acceptance",
                not backers & slashed and objectors <= slashed,
                f"{block} is accepted: backers {backers}, objectors {objectors}, slashed {slashed}",
            )


def _check_counted_once(history: History, findings: Findings) -> None:
    for verdict in history.disputes():
        counts = Counter(report["validator"] for report in verdict["reports"])
        twice = [validator for validator, count in counts.items() if count > 1]
        findings.expect("counted-once", not twice, f"{formats.place(verdict)} counts {twice} twice")
    kept = {
        (formats.place(verdict), report["validator"]): report
        for verdict in history.disputes()
        for report in verdict["reports"]
    }
    votes: dict[object, Json] = {}
    for reading in history.readings:
        first = votes.setdefault((formats.place(reading), history.voter(reading)), reading)
        findings.expect("counted-once", first == reading, f"{reading} is a vote, after {first}")
    disputed = {formats.place(verdict) for verdict in history.disputes()}
    firsts: dict[object, Json] = {}
    for report in history.counted:
        key = formats.place(report), report["validator"]
        same = firsts.setdefault(key, report) == report
        if key[0] in disputed:
            # A role is settled only at the backing, or when the dispute opens.
            fields = ("finding", "estimate_us")
            same = same and key in kept and all(kept[key][f] == report[f] for f in fields)
        findings.expect(
            "counted-once", same, f"{report} was counted, but so was another, or it was dropped"
        )
