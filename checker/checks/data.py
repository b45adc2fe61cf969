"""When a block's data could be had, and P5's ban on verdicts for lack of it."""

from itertools import pairwise
from typing import NamedTuple

from checker import scenario
from checker.checks.findings import Findings
from checker.checks.history import History
from checker.formats import Json, Place

# Among many, it takes so many votes to refuse a block.
LEAST_MARGIN = 33


class Supply(NamedTuple):
    """A part of a block's life, in which a quorum was up and connected."""

    start: float
    end: float
    witnesses: int
    """Those who could get its data, and do not lie for it."""
    lacking: int
    is_short: bool
    """Those who could get its data were no quorum."""


def supplies(history: History, block: Json, end: float) -> list[Supply]:
    """From its submission until `end`. Empty if the scenario keeps its data from no one."""
    spoiler = block.get("spoiled_by")
    fed = None if spoiler is None else history.faults[spoiler].holders
    liars = frozenset() if spoiler is None else history.faults[spoiler].members
    faults, start = history.faults + history.declared, block["submitted_s"]
    withholding = next(
        (it for it in history.faults if it.kind == "withhold-data" and it.covers(start)), None
    )
    # Whoever is given its bytes passes them on to all.
    released = withholding.end if withholding and not withholding.members else start
    if fed is None and released == start and all(fault.kind != "no-data" for fault in faults):
        return []
    moments = [edge for fault in faults for edge in (fault.start, fault.end)]
    moments += [moment for moment, _ in history.seatings]
    found = []
    for since, until in pairwise(sorted({start, end, *(m for m in moments if start < m < end)})):
        active = [fault for fault in faults if fault.covers(since)]
        seats = scenario.seated_at(history.seatings, since)
        up = scenario.largest_island(seats, active)
        holders = (up if fed is None else up & fed) - scenario.members(active, ("no-data",))
        if since < released:
            holders = set()
        if scenario.is_quorum(up, seats):
            is_short = not scenario.is_quorum(holders, seats)
            found.append(Supply(since, until, len(holders - liars), len(up - holders), is_short))
    return found


def excused(history: History, place: Place, block: Json, end: float) -> list[tuple[float, float]]:
    """The parts of its wait that its data excuses. An open dispute must end without that too."""
    announced = (
        event.received
        for event in history.record.events
        if event.data
        and event.data["type"] == "dispute"
        and (event.data["shard"], event.data["slot"]) == place
    )
    short = [supply for supply in supplies(history, block, end) if supply.is_short]
    until = min(announced, default=end) if short else end
    return [(supply.start, min(supply.end, until)) for supply in short]


def check(history: History, findings: Findings) -> None:
    blocks = history.known_blocks()
    for place, verdict in history.verdicts.items():
        if place not in blocks:
            continue
        found = supplies(history, blocks[place], history.first_seen[place].source.received)
        lacking = max((supply.lacking for supply in found), default=0)
        witnesses = max((supply.witnesses for supply in found), default=0)
        fewest = min(LEAST_MARGIN, history.eras.rules_of(verdict)["validators"] // 3 + 1)
        reason = verdict.get("reason")
        is_unrun = reason in ("unavailable", "unchecked") or (
            reason == "refused" and witnesses < fewest
        )
        findings.expect(
            "needs-data",
            not (lacking and is_unrun),
            f"{place} was rejected as {reason}, while {lacking} validators lacked its data",
        )
