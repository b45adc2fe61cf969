"""Verdicts come within 60 s while a quorum is up, and never without one."""

from dataclasses import replace
from itertools import pairwise
from math import inf

from checker import formats, scenario
from checker.checks import chains, data
from checker.checks.findings import Findings
from checker.checks.history import History
from checker.checks.receipts import is_in, receipt
from checker.formats import Place
from checker.scenario import Fault, Seatings

Period = tuple[float, float]

DEADLINE_S = 60.0
# Killing hundreds of processes is not instant.
FAULT_ONSET_S = 1.0


def outages(seatings: Seatings, faults: list[Fault]) -> list[Period]:
    edges = {edge for fault in faults for edge in (fault.start, fault.end)}
    periods: list[Period] = []
    for start, end in pairwise(sorted(edges | {start for start, _ in seatings})):
        seats, active = scenario.seated_at(seatings, start), [f for f in faults if f.covers(start)]
        if not scenario.is_quorum(scenario.largest_island(seats, active), seats):
            joins = periods and periods[-1][1] == start
            periods.append((periods.pop()[0] if joins else start, end))
    return periods


def time_with_quorum(excused: list[Period], start: float, end: float) -> float:
    return end - start - sum(max(0, min(end, b) - max(start, a)) for a, b in excused)


def _merged(periods: list[Period]) -> list[Period]:
    """The same times, with no moment in two of them."""
    merged: list[Period] = []
    for start, end in sorted(period for period in periods if period[0] < period[1]):
        if merged and start <= merged[-1][1]:
            merged[-1] = merged[-1][0], max(merged[-1][1], end)
        else:
            merged.append((start, end))
    return merged


def check(history: History, findings: Findings) -> None:
    seatings, declared = history.seatings, history.declared
    excused = outages(seatings, history.faults + declared)
    submissions, known = _submissions(history), history.known_blocks()
    unsubmitted: dict[Place, list[Period]] = {}
    """When each, or an open ancestor, was not yet submitted with its data."""
    for block, start in sorted(submissions.items()):
        seen = history.first_seen.get(block)
        end = seen.source.received if seen else history.last_answered
        periods = data.excused(history, block, known[block], end)
        if (parent := chains.parent_place(history, block)) in unsubmitted:
            periods += [(start, submissions[parent]), *unsubmitted[parent]]
        unsubmitted[block] = _merged([period for period in periods if period[1] > start])
        wait = time_with_quorum(_merged(excused + unsubmitted[block]), start, end)
        if seen or wait > DEADLINE_S:
            state = "was final" if seen else "was still not final"
            findings.expect(
                "deadline", wait <= DEADLINE_S, f"{block} {state} after {wait:.1f} s with a quorum"
            )

    # Across a one-way cut some votes still travel, so it is no proof that a quorum is impossible.
    certain = [replace(f, start=f.start + FAULT_ONSET_S) for f in history.faults if not f.one_way]
    for period in outages(seatings, certain + declared):
        _check_standstill(history, period, findings)
    _check_recovery(history, excused, findings)


def _submissions(history: History) -> dict[Place, float]:
    """When the scenario's blocks were due, and when we first sent one of ours.

    Ours are sent again until they are in the log, so a wait at the door counts. None is owed a
    verdict if it was refused, and a handover retired its shard, unless it had waited out its
    minute by then.
    """
    changes = (change for handover in history.eras.handovers for change in handover["changes"])
    shards = {change["retire-shard"]["shard"] for change in changes if "retire-shard" in change}
    posts = [(formats.place(post.body["message"]), post) for post in history.blocks]
    sent = {place: block["submitted_s"] for place, block in history.known_blocks().items()}
    refused = {
        place
        for place, post in posts
        if post.status == 422 and place[0] in shards and post.sent - sent[place] <= DEADLINE_S
    }
    excused = refused - {place for place, post in posts if is_in(post)}
    return {place: start for place, start in sent.items() if place not in excused}


def _seated_throughout(seatings: Seatings, start: float) -> frozenset[int]:
    later = (seats for moment, seats in seatings if moment > start)
    return scenario.seated_at(seatings, start).intersection(*later)


def _check_recovery(history: History, excused: list[Period], findings: Findings) -> None:
    """A quorum's verdicts would hide a node that crashed, hung or never caught up."""
    end = history.last_answered
    start = end - DEADLINE_S
    if start < 0 or time_with_quorum(excused, start, end) < end - start:
        return
    faults = [f for f in history.faults + history.declared if f.end > start and f.start < end]
    up = scenario.largest_island(_seated_throughout(history.seatings, start), faults)
    if history.record.setup.are_followers:
        up = set(range(len(history.record.setup.apis)))
    seen = (seen for seen in history.first_seen.values() if seen.source.received < start)
    owed = max((sighting.verdict["sequence"] + 1 for sighting in seen), default=0)
    asked = {e.node for e in history.exchanges if e.path == "/v1/status" and e.sent >= start}
    whole = {
        status.node
        for status in history.statuses
        if status.sent >= start
        and status.answer["ready"]
        and status.answer["verdict_count"] >= owed
        and not status.answer.get("missing_verdicts")
    }
    for node in sorted(up & asked):
        flaw = f"node {node} was never ready with {owed} verdicts from {start:.0f} s to the end"
        findings.expect("recovered", node in whole, flaw)


def _check_standstill(history: History, period: Period, findings: Findings) -> None:
    start, end = period
    during = f"with no quorum from {start:g} s to {end:g} s"
    first_sent = {formats.place(b): b["submitted_s"] for b in history.record.end.blocks}
    for post in history.blocks:
        block = formats.place(post.body["message"])
        first_sent[block] = min(post.sent, first_sent.get(block, inf))
    for block, sent in first_sent.items():
        if start <= sent < end:
            seen = history.first_seen.get(block)
            early = seen and seen.source.received < end
            findings.expect("needs-quorum", not early, f"{block} was sent and final {during}")
    for post in history.blocks:
        if start <= first_sent[formats.place(post.body["message"])] and post.received < end:
            findings.expect("needs-quorum", not is_in(post), f"{post} was {receipt(post)} {during}")
