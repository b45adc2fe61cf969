"""How a verdict came about: which reports counted, how many it took, and when it closed."""

import re
from collections import defaultdict
from itertools import pairwise
from math import inf

from checker import formats
from checker.checks.findings import Findings
from checker.checks.history import History
from checker.checks.rule import is_objection
from checker.formats import Json, Place

RATIOS_PPM = range(100_000, 10_000_001)
LONGEST_LIFE_US = 50_000_000
LONGEST_STEP_US = 10_000_000
# On a slow log, D1 keeps this many heights free within the budget.
BUDGET_US, HEIGHTS_KEPT_FREE = 57_000_000, 5


def check(history: History, findings: Findings) -> None:
    counted: defaultdict[Place, list[Json]] = defaultdict(list)
    for report in history.counted:
        counted[formats.place(report)].append(report)
    unread = _unread_times(history)
    for block, verdict in history.verdicts.items():
        reports = verdict["reports"] if verdict["disputed"] else counted[block]
        rules = history.eras.rules_of(verdict)
        _check_admission(rules, verdict, reports, findings)
        if verdict["disputed"]:
            _check_window(history, verdict, findings)
        elif verdict["decision"] == "accept" and all(
            verdict["closed_us"] < start or end < verdict["logged_us"] for start, end in unread
        ):
            _check_sample(rules, verdict, reports, findings)


def _check_admission(rules: Json, verdict: Json, reports: list[Json], findings: Findings) -> None:
    """A3 to A5 of docs/protocol.md. `reports` are in log order."""
    highest_vouch_us = 0
    for report in reports:
        finding, estimate_us = report["finding"], report["estimate_us"]
        if report["role"] == "backer":
            admitted = finding == "valid" and estimate_us <= rules["back_limit_us"]
            highest_vouch_us = max(highest_vouch_us, estimate_us)
        elif not verdict["disputed"]:
            in_time = estimate_us <= rules["overrun_us"] or formats.protocol(verdict) == 1
            admitted = report["role"] == "checker" and finding == "valid" and in_time
        else:
            refutes = estimate_us * 1000 > highest_vouch_us * formats.factor_thousandths(rules)
            objects = is_objection(rules, report, formats.protocol(verdict))
            admitted = finding != "unfinished" or refutes or objects
        findings.expect(
            "admission",
            admitted and report["ratio_ppm"] in RATIOS_PPM,
            f"{formats.place(verdict)} counts {report}",
        )


def _slowest_step_us(history: History, verdict: Json) -> int:
    """Among the heights that the record shows around this block's life."""
    times = {s.answer["height"]: s.answer["time_us"] for s in history.statuses if s.answer["ready"]}
    steps = (
        (end_us - start_us) // (end - start)
        for (start, start_us), (end, end_us) in pairwise(sorted(times.items()))
        if verdict["logged_us"] - LONGEST_STEP_US <= end_us and start_us < verdict["closed_us"]
    )
    return min(max(steps, default=0), LONGEST_STEP_US)


def _check_window(history: History, verdict: Json, findings: Findings) -> None:
    life_us = LONGEST_LIFE_US
    if len(verdict["reports"]) < history.quorum:
        life_us = min(life_us, BUDGET_US - HEIGHTS_KEPT_FREE * _slowest_step_us(history, verdict))
    deadline_us = min(
        verdict["disputed_us"] + history.eras.rules_of(verdict)["window_us"],
        verdict["logged_us"] + life_us,
    )
    count, early_us = len(verdict["reports"]), deadline_us - verdict["closed_us"]
    findings.expect(
        "window",
        count >= history.quorum or early_us <= 0,
        f"{formats.place(verdict)} closed {early_us} us early, with {count} reports",
    )


def _check_sample(rules: Json, verdict: Json, reports: list[Json], findings: Findings) -> None:
    """B3 and S2. Any vouch after the first `backers` can fill a checker's seat."""
    valid = {r["validator"]: r for r in reports if r["finding"] == "valid"}.values()
    vouch_heights = sorted(r["height"] for r in valid if r["role"] == "backer")
    vouches = len(vouch_heights)
    backed_at = max(vouch_heights[: rules["backers"]], default=inf)
    approvals = sum(r["role"] != "backer" and r["height"] > backed_at for r in valid)
    others = approvals + max(vouches - rules["backers"], 0)
    findings.expect(
        "approvals",
        vouches >= rules["backers"] and others >= rules["checkers"],
        f"{formats.place(verdict)} is accepted on {vouches} vouches, and "
        f"{others} reports besides those that back it",
    )


def _unread_times(history: History) -> list[tuple[float, float]]:
    """Spans of log time that hold every height whose counted reports the record may lack."""
    times = {s.answer["height"]: s.answer["time_us"] for s in history.statuses if s.answer["ready"]}
    for seen in history.sightings:
        if "proof" in seen.verdict:
            header = seen.verdict["proof"]["finality"]["header"]
            times[header["height"]] = header["time_us"]
    read = sorted(
        (int(re.findall(r"after=(\d+)", page.path)[0]), page.answer["next"])
        for page in history.answered(r"/v1/reports\?.*")
        if page.answer["complete"]
    )
    spans, reached = [], 0.0
    for after, last in [*read, (inf, inf)]:
        if after > reached:
            start = max((time for height, time in times.items() if height <= reached), default=0)
            end = min((time for height, time in times.items() if height >= after), default=inf)
            spans.append((start, end))
        reached = max(reached, last)
    return spans
