"""Verdicts come within 60 s while a quorum is up, and never without one."""

from collections.abc import Iterator
from dataclasses import replace
from itertools import pairwise
from math import inf
from urllib.parse import urlsplit

from checker import formats, scenario
from checker.checks.findings import Findings
from checker.checks.history import History
from checker.checks.receipts import is_in, receipt
from checker.formats import Place
from checker.scenario import Fault

Period = tuple[float, float]

DEADLINE_S = 60.0
# A backlog may take this many times its outage to drain. Lanes with a tenth to spare need that.
DRAIN_FACTOR = 10
# Killing hundreds of processes is not instant.
FAULT_ONSET_S = 1.0


def outages(validators: int, q: int, faults: list[Fault]) -> list[Period]:
    edges = sorted({edge for fault in faults for edge in (fault.start, fault.end)})
    periods: list[Period] = []
    for start, end in pairwise(edges):
        if len(scenario.largest_island(validators, [f for f in faults if f.covers(start)])) < q:
            joins = periods and periods[-1][1] == start
            periods.append((periods.pop()[0] if joins else start, end))
    return periods


def time_with_quorum(excused: list[Period], start: float, end: float) -> float:
    return end - start - sum(max(0, min(end, b) - max(start, a)) for a, b in excused)


def draining_backlog(excused: list[Period], lives: dict[Place, Period]) -> Iterator[Place]:
    """The blocks that were submitted in an outage, and final while that backlog kept draining."""
    held_up = [b for b, life in lives.items() if any(a <= life[0] < z for a, z in excused)]
    previous = -inf
    for block in sorted(held_up, key=lambda block: lives[block][1]):
        start, end = lives[block]
        # An earlier outage counts only if its backlog was still there.
        oldest = min((lives[b][0] for b in held_up if lives[b][1] > start), default=start)
        counted = [outage for outage in excused if outage[1] > oldest]
        limit = DEADLINE_S + DRAIN_FACTOR * (end - time_with_quorum(counted, 0, end))
        pause = time_with_quorum(excused, max(start, previous), end)
        if pause <= DEADLINE_S and time_with_quorum(excused, start, end) <= limit:
            yield block
        previous = end


def check(history: History, outside_outages: list[Period], findings: Findings) -> None:
    validators = history.rules["validators"]
    everyone = frozenset(range(validators))
    declared = [Fault("crash", start, end, everyone) for start, end in outside_outages]

    excused = outages(validators, history.quorum, [*history.faults, *declared, *silences(history)])
    submissions = _submissions(history)
    lives = {
        block: (submissions[block], first.source.received)
        for block, first in history.first_seen.items()
        if block in submissions
    }
    delayed = set(draining_backlog(excused, lives))
    for block, start in submissions.items():
        seen = history.first_seen.get(block)
        end = seen.source.received if seen else history.last_answered
        wait = time_with_quorum(excused, start, end)
        if seen or wait > DEADLINE_S:
            state = "was final" if seen else "was still not final"
            in_time = wait <= DEADLINE_S or block in delayed
            findings.expect(
                "deadline", in_time, f"{block} {state} after {wait:.1f} s with a quorum"
            )

    # Across a one-way cut some votes still travel, so it is no proof that a quorum is impossible.
    certain = [replace(f, start=f.start + FAULT_ONSET_S) for f in history.faults if not f.one_way]
    for period in outages(validators, history.quorum, certain + declared):
        _check_standstill(history, period, findings)


def _submissions(history: History) -> dict[Place, float]:
    """When the scenario's blocks were due, and when a node first took one of ours.

    Ours are sent again until they are in the log, so a `pending` starts the clock too.
    """
    times = {formats.place(block): block["submitted_s"] for block in history.record.end.blocks}
    for post in sorted(history.blocks, key=lambda post: post.sent):
        block = formats.place(post.body["message"])
        if post.status in (200, 202):
            times.setdefault(block, post.sent)
    return times


def silences(history: History) -> Iterator[Fault]:
    """On many machines, a node that does not answer is down from its last answer to its next."""
    if len({urlsplit(api).hostname for api in history.record.setup.apis}) == 1:
        return
    last_answer: dict[int, float] = {}
    silent: set[int] = set()
    for exchange in history.exchanges:
        node = exchange.node
        if exchange.path != "/v1/status":
            continue
        if exchange.status is None:
            silent.add(node)
            continue
        if node in silent:
            silent.remove(node)
            yield Fault("crash", last_answer.get(node, 0), exchange.received, frozenset([node]))
        last_answer[node] = exchange.received
    for node in silent:
        yield Fault("crash", last_answer.get(node, 0), inf, frozenset([node]))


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
