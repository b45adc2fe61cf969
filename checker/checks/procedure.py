"""How a verdict came about: which reports counted, how many it took, and when it closed."""

import re
from collections import defaultdict
from math import inf

from checker import formats
from checker.checks.answers import Truths
from checker.checks.findings import Findings
from checker.checks.history import History
from checker.checks.rule import first_reports, is_objection
from checker.formats import Json, Place

RATIOS_PPM = range(100_000, 10_000_001)
DUE_AGE_US = 55_000_000
LEAST_DUE_AGE_US = 45_000_000
STEP_MARGIN = 4
"""Two heights in a row may each take so many times the mean. Among eight, none can take more."""
PATIENCE_US = 12_000_000
REJECTING_MARGIN = 33


def check(history: History, findings: Findings) -> None:
    counted, readings = _by_block(history.counted), _by_block(history.readings)
    unread, protocol = _unread_times(history), _latest_protocol(history)
    for block, verdict in history.verdicts.items():
        reports = verdict["reports"] if verdict["disputed"] else counted[block]
        rules = history.eras.rules_of(verdict)
        # A block that was open at an upgrade has reports from before it, and readings from after.
        votes = first_reports(_standing(history, verdict, readings[block]) + reports)
        is_born_in_5 = history.genesis["version"] >= 5
        _check_admission(rules, is_born_in_5, verdict, reports, findings)
        is_read = all(
            verdict["closed_us"] < start or end < verdict["logged_us"] for start, end in unread
        )
        if verdict["disputed"] and verdict.get("reason") == "disputed":
            _check_window(history, verdict, votes, findings)
        elif verdict["disputed"] or verdict["decision"] != "accept" or not is_read:
            continue
        elif is_born_in_5 or readings[block]:
            _check_votes(rules, verdict, votes, findings)
        else:
            _check_sample(rules, protocol, verdict, reports, findings)


def _standing(history: History, verdict: Json, readings: list[Json]) -> list[Json]:
    """Those whose keys still held their seats at the verdict."""

    def holder(seat: int) -> tuple[int, int]:
        tenures = history.eras.tenures_during(verdict, seat)
        return seat, max((tenure.votes_from for tenure in tenures), default=0)

    return [each for each in readings if history.voter(each) == holder(each["validator"])]


def _by_block(answers: list[Json]) -> defaultdict[Place, list[Json]]:
    grouped = defaultdict(list)
    for answer in answers:
        grouped[formats.place(answer)].append(answer)
    return grouped


def _headers(history: History) -> list[Json]:
    proofs = [seen.verdict["proof"] for seen in history.sightings if seen.verdict.get("proof")]
    handovers = [handover["header"] for handover, _ in history.handovers]
    return [proof["finality"]["header"] for proof in proofs] + handovers


def _latest_protocol(history: History, at_us: float = inf) -> int:
    """That can have made the height of this log time. Protocols never go back."""
    versions = [(it["time_us"], formats.header_version(it)) for it in _headers(history)]
    first = int(history.genesis["version"])
    last = max([first, *(version for _, version in versions)])
    return max(first, min([last, *(version for us, version in versions if us >= at_us)]))


def _near_limit_us(rules: Json) -> int:
    """B1."""
    return int(min(rules["back_limit_us"] * 7 // 5, rules["overrun_us"]))


def _backing_limit_us(rules: Json, verdict: Json, reports: list[Json]) -> int:
    """Before protocol 5, supporters may stand in for vouchers, if they are more than can lie."""
    limit_us: int = rules["back_limit_us"]
    near_us = _near_limit_us(rules)
    valid = (report for report in reports if report["finding"] == "valid")
    supporters = {report["validator"] for report in valid if report["estimate_us"] <= near_us}
    protocol = formats.protocol(verdict)
    may_be_current = protocol == 3 or (protocol == 2 and verdict["decision"] == "accept")
    return near_us if may_be_current and len(supporters) > rules["validators"] // 3 else limit_us


def _check_admission(
    rules: Json, is_born_in_5: bool, verdict: Json, reports: list[Json], findings: Findings
) -> None:
    """E3, E4, B1 and N5 of docs/protocol.md."""
    vouches_us = [report["estimate_us"] for report in reports if report["role"] == "backer"]
    highest_vouch_us = max([*vouches_us, rules["floor_us"]])
    # Supporters stand in only to make up the number.
    is_made_up = len(vouches_us) == rules["backers"] and not is_born_in_5
    limit_us = _backing_limit_us(rules, verdict, reports) if is_made_up else rules["back_limit_us"]
    for report in reports:
        finding, estimate_us = report["finding"], report["estimate_us"]
        is_guarded = formats.is_guarded(report)
        if report["role"] == "backer":
            admitted = finding == "valid" and estimate_us <= limit_us
        elif not verdict["disputed"]:
            in_time = estimate_us <= rules["overrun_us"] or formats.protocol(verdict) == 1
            admitted = report["role"] == "checker" and finding == "valid" and in_time
            admitted = admitted and not is_guarded
        else:
            refutes = estimate_us * 1000 > highest_vouch_us * formats.factor_thousandths(rules)
            objects = is_objection(rules, report, formats.protocol(verdict))
            admitted = finding != "unfinished" or refutes or objects or is_guarded
        findings.expect(
            "admission",
            admitted and (is_guarded or report["ratio_ppm"] in RATIOS_PPM),
            f"{formats.place(verdict)} counts {report}",
        )


def _against(rules: Json, votes: list[Json]) -> int:
    near_us = _near_limit_us(rules)
    return sum(each["finding"] != "valid" or each["estimate_us"] > near_us for each in votes)


def _may_look_bad(rules: Json, reports: list[Json]) -> bool:
    """What D2 of protocol 4 needs at the least to cut a window short, in any order."""
    against = _against(rules, reports)
    sample = min((rules["backers"] + rules["checkers"]) * 17 // 16, rules["validators"])
    return bool(against >= min(REJECTING_MARGIN, rules["validators"] // 3 + 1, sample // 2 + 1))


def _may_be_hopeless(history: History, verdict: Json, votes: list[Json]) -> bool:
    """The same from protocol 5 on: it is bad, or too many abstain or are gone for a quorum."""
    rules, place = history.eras.rules_of(verdict), formats.place(verdict)
    faulty = rules["validators"] - formats.quorum(rules)
    guarded = {each["finding"] for each in verdict["reports"] if formats.is_guarded(each)}
    # However small the sample, a bad class takes the rejecting margin or a third (N2).
    is_opposed = _against(rules, votes) >= min(REJECTING_MARGIN, faulty)
    is_bad = "valid" not in guarded if guarded else is_opposed and _may_look_bad(rules, votes)
    overrun_us = rules["overrun_us"]
    abstaining = sum(
        each["finding"] != "valid" or each["estimate_us"] > overrun_us for each in votes
    )
    truths = Truths(history)
    return (
        is_bad or abstaining > faulty or (place in truths.blocks and truths.is_past_budget(place))
    )


def _may_be_cut(history: History, verdict: Json, votes: list[Json]) -> bool:
    """Before protocol 4 every window ended by the due age. Upgrades mix the rules."""
    first = history.genesis["version"]
    return bool(
        first < 4
        or (first == 4 and _may_look_bad(history.eras.rules_of(verdict), verdict["reports"]))
        or ((first >= 5 or history.readings) and _may_be_hopeless(history, verdict, votes))
    )


def _longest_step_us(history: History, verdict: Json) -> int:
    """The most that the shorter of the last two heights before its close can have taken."""
    closed_us: int = verdict["closed_us"]
    seen = [(status.answer["time_us"], status.answer["height"]) for status in history.statuses]
    times_us = [us for us, _ in seen] + [verdict["disputed_us"]]
    times_us += [it[key] for it in history.verdicts.values() for key in ("logged_us", "closed_us")]
    last_us: int = max((us for us in times_us if us < closed_us), default=closed_us)
    before = max((it for it in seen if it[0] < last_us), default=None)
    after = min((it for it in seen if it[0] >= closed_us), default=None)
    if before is None or after is None or after[1] <= before[1]:
        return closed_us - last_us
    by_mean_us: int = STEP_MARGIN * (after[0] - before[0]) // (after[1] - before[1])
    return min(closed_us - last_us, by_mean_us)


def _due_age_us(history: History, verdict: Json) -> int:
    """Protocol 6 keeps six heights of the minute."""
    if _latest_protocol(history, verdict["closed_us"]) < 6:
        return DUE_AGE_US
    left_us = 60_000_000 - 6 * _longest_step_us(history, verdict)
    return min(DUE_AGE_US, max(LEAST_DUE_AGE_US, left_us))


def _check_window(history: History, verdict: Json, votes: list[Json], findings: Findings) -> None:
    """D2."""
    rules = history.eras.rules_of(verdict)
    deadline_us = verdict["disputed_us"] + rules["window_us"]
    count = len(verdict["reports"])
    may_be_cut = count < formats.quorum(rules) and _may_be_cut(history, verdict, votes)
    if may_be_cut and verdict["disputed_us"] < verdict["logged_us"] + DUE_AGE_US:
        deadline_us = min(deadline_us, verdict["logged_us"] + _due_age_us(history, verdict))
    early_us = deadline_us - verdict["closed_us"]
    findings.expect(
        "window",
        count >= formats.quorum(rules) or early_us <= 0,
        f"{formats.place(verdict)} closed {early_us} us early, with {count} reports",
    )


def _check_votes(rules: Json, verdict: Json, votes: list[Json], findings: Findings) -> None:
    """What a short class needs at the least, by a margin or in a tie, in any order."""

    def within(limit_us: int) -> int:
        return sum(each["finding"] == "valid" and each["estimate_us"] <= limit_us for each in votes)

    validators, faulty = rules["validators"], rules["validators"] - formats.quorum(rules)
    ayes = within(min(2 * rules["back_limit_us"], rules["overrun_us"]))
    vouches = within(rules["back_limit_us"])
    margin = max((rules["backers"] + rules["checkers"]) * 17 // 16, min(faulty + 2, 7))
    margin = min(margin, validators // 2 + 1)
    is_tied = len(votes) == validators or verdict["closed_us"] >= verdict["logged_us"] + PATIENCE_US
    wins_tie = is_tied and ayes > max(faulty, len(votes) - within(rules["overrun_us"]))
    findings.expect(
        "approvals",
        (vouches >= rules["backers"] and ayes >= margin) or wins_tie,
        f"{formats.place(verdict)} is accepted on {ayes} of {len(votes)} votes, {vouches} vouching",
    )


def _check_sample(
    rules: Json, protocol: int, verdict: Json, reports: list[Json], findings: Findings
) -> None:
    """The same for the approving reports of protocols 1 to 4."""
    valid = {r["validator"]: r for r in reports if r["finding"] == "valid"}.values()
    limit_us = _backing_limit_us(rules, verdict, reports)
    vouches = sum(report["estimate_us"] <= limit_us for report in valid)
    needed = min(rules["backers"] + rules["checkers"], rules["validators"] // 2 + 1)
    within = sum(report["estimate_us"] <= rules["back_limit_us"] for report in valid)
    needs_no_margin = (
        protocol >= 4
        and formats.protocol(verdict) > 1
        and within > rules["validators"] // 3
        and verdict["closed_us"] >= verdict["logged_us"] + PATIENCE_US
    )
    findings.expect(
        "approvals",
        vouches >= rules["backers"] and (len(valid) >= needed or needs_no_margin),
        f"{formats.place(verdict)} is accepted on {len(valid)} approvals, with {vouches} vouches",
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
