"""What a run's scenario.json says about its faults and lies."""

from collections import defaultdict
from dataclasses import dataclass
from math import inf

from checker.formats import Json
from checker.record import Setup

LIES = ("false-timeouts", "false-invalid", "cover-up", "misreport", "co-scale", "equivocate")
BAD_BLOCKS = ("slow-blocks", "invalid-blocks")
DISHONEST = (
    *LIES,
    *BAD_BLOCKS,
    "rubber-stamp",
    "withhold",
    "false-no-data",
    "double-sign",
    "censor",
)
BROKEN_SHARE = 0.5
Seatings = list[tuple[float, frozenset[int]]]
"""Each era's seats, with the moment at which it was first seen to have begun."""


def seconds(duration: Json) -> float:
    return float(duration["secs"] + duration["nanos"] / 1e9)


@dataclass(frozen=True)
class Fault:
    kind: str
    start: float
    end: float
    members: frozenset[int]
    one_way: bool = False
    factor: float = 1.0
    opposite: frozenset[int] | None = None
    """The other side of a partition, if that is not everyone else."""
    loss: float = 0.0
    share: float = 0.0
    """Of executions in which a bit flips."""
    holders: frozenset[int] | None = None
    """Who can get the data of its bad blocks, if not everyone can."""
    unstaked: bool = False
    """Its lies are told in readings, so it makes no report a lie."""

    def sides(self, validator: int) -> tuple[bool, bool]:
        """Whether it is in a partition's group, and whether it is on the other side."""
        inside = validator in self.members
        return inside, not inside if self.opposite is None else validator in self.opposite

    def separates(self, one: int, other: int) -> bool:
        first, second = self.sides(one), self.sides(other)
        return (first[0] and second[1]) or (first[1] and second[0])

    def disables(self) -> bool:
        """Whether members count as faulty, since their machines give wrong results."""
        return self.kind == "wrong-executor" or self.share >= BROKEN_SHARE

    def is_dishonest(self) -> bool:
        scales = self.kind in ("misreport", "co-scale")
        return self.factor != 1 if scales else self.kind in DISHONEST

    def covers(self, moment: float) -> bool:
        return self.start <= moment < self.end


def faults(setup: Setup) -> list[Fault]:
    found = []
    for event in setup.scenario["events"]:
        kind = event["kind"]
        tagged: Json = {kind: {}} if isinstance(kind, str) else kind
        [(name, options)] = tagged.items()
        end = seconds(event["until"]) if event["until"] else inf
        members = frozenset(setup.groups[event["group"]] if event["group"] else ())
        fed = frozenset(setup.groups[event["data_for"]]) if event.get("data_for") else None
        found.append(
            Fault(
                name,
                seconds(event["at"]),
                end,
                members,
                one_way=options.get("one_way", False),
                factor=options.get("factor", 1.0),
                opposite=frozenset(setup.groups[event["from"]]) if event.get("from") else None,
                holders=None if fed is None else fed | members,
                unstaked=event.get("unstaked", False),
                loss=options.get("loss", 0.0),
                share=options.get("share", 0.0),
            )
        )
    return found


def members(all_faults: list[Fault], kinds: tuple[str, ...]) -> set[int]:
    return {member for fault in all_faults if fault.kind in kinds for member in fault.members}


def seated_at(seatings: Seatings, moment: float) -> frozenset[int]:
    return next(seats for start, seats in reversed(seatings) if start <= moment)


def is_quorum(some: set[int], seats: frozenset[int]) -> bool:
    return 3 * len(some & seats) >= 2 * len(seats)


def largest_island(seats: frozenset[int], active: list[Fault]) -> set[int]:
    """The most validators that are up and reach each other, directly or through others."""
    down = members(active, ("crash", "pause")) | members(
        [f for f in active if f.loss >= 1], ("lag",)
    )
    cuts = [fault for fault in active if fault.kind == "partition"]
    sites: defaultdict[object, list[int]] = defaultdict(list)
    for validator in seats - down:
        sites[tuple(cut.sides(validator) for cut in cuts)].append(validator)
    islands: list[list[list[int]]] = []
    for site in sites.values():
        joined, apart = [site], []
        for island in islands:
            if any(not any(cut.separates(site[0], s[0]) for cut in cuts) for s in island):
                joined += island
            else:
                apart.append(island)
        islands = [*apart, joined]
    return max(({v for site in island for v in site} for island in islands), key=len, default=set())
