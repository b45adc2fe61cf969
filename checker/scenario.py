"""What a run's scenario.json says about its faults and lies."""

from collections import Counter
from dataclasses import dataclass
from math import inf

from checker.formats import Json
from checker.record import Setup

LIES = ("false-timeouts", "false-invalid", "cover-up", "misreport", "co-scale", "equivocate")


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
        one_way, factor = options.get("one_way", False), options.get("factor", 1.0)
        found.append(Fault(name, seconds(event["at"]), end, members, one_way, factor))
    return found


def members(all_faults: list[Fault], kinds: tuple[str, ...]) -> set[int]:
    return {member for fault in all_faults if fault.kind in kinds for member in fault.members}


def largest_side(validators: int, active: list[Fault]) -> int:
    """How many validators are up and can all reach each other."""
    down = members(active, ("crash", "pause"))
    cuts = [fault.members for fault in active if fault.kind == "partition"]
    sides = Counter(tuple(v in cut for cut in cuts) for v in range(validators) if v not in down)
    return max(sides.values(), default=0)
