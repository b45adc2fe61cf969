"""Changes and handovers as docs/formats.md lays them out, and the keys and rules of each era."""

import struct
from collections import Counter
from collections.abc import Iterator
from copy import deepcopy
from dataclasses import dataclass
from math import inf

from checker import formats
from checker.formats import Json

ERA_VIEWS = 10_000_000_000
KINDS = {"keys": 0, "address": 1, "seat": 2, "add-seat": 8, "vacate-seat": 9}
NEW_OPERATOR = ("seat", "add-seat")
GROWN = b"grown".hex()
FULL_STAKE = 1_000_000_000
STAKE_CHANGE = struct.Struct(">5sHIq")
Operator = tuple[int, int]
"""A seat, and how many new operators handovers had given it by then."""


def era_of(view: int) -> int:
    return view // ERA_VIEWS


def change_bytes(change: Json) -> bytes:
    [(kind, body)] = change.items()
    if kind == "extension":
        return struct.pack(">BH", 5, 0) + bytes.fromhex(body)
    if kind == "rules":
        return struct.pack(">BH", 4, 0) + formats.rules_bytes(body)
    if kind == "producer":
        return struct.pack(">BH", 3, body["shard"]) + formats.raw(body["key"])
    if kind == "add-shard":
        return struct.pack(">BH", 6, body["shard"]) + formats.raw(body["key"])
    if kind == "retire-shard":
        return struct.pack(">BH", 7, body["shard"])
    parts = [struct.pack(">BH", KINDS[kind], body["validator"])]
    if kind in ("keys", *NEW_OPERATOR):
        identity = body["identity"]
        parts += [formats.public_keys(identity), formats.raw(identity["possession"], 48)]
    if kind in ("address", *NEW_OPERATOR):
        address = body["address"].encode()
        parts += [struct.pack(">I", len(address)), address]
    return b"".join(parts)


def changes_digest(changes: list[Json]) -> bytes:
    digest = bytes(32)
    for change in reversed(changes):
        digest = formats.sha256(b"lattice-change" + change_bytes(change) + digest)
    return digest


def snapshot(height: int, stakes: bytes, changes: bytes, state: str) -> str:
    head = b"lattice-snapshot" + struct.pack(">Q", height)
    return formats.sha256(head + stakes + changes + formats.raw(state)).hex()


def seat_changes(handover: Json) -> list[tuple[str, int, Json]]:
    """Those that end or begin a key's time: each kind, its seat, and the new identity if any."""
    changes = (item for change in handover["changes"] for item in change.items())
    of_keys = ((kind, body) for kind, body in changes if kind in KINDS and kind != "address")
    return [(kind, body["validator"], body.get("identity")) for kind, body in of_keys]


def new_identities(handover: Json) -> list[tuple[str, int, Json]]:
    return [change for change in seat_changes(handover) if change[2]]


def seats_of(committee: Json) -> frozenset[int]:
    return frozenset(seat for seat, member in enumerate(committee["validators"]) if member)


def applied(committee: Json, handover: Json) -> Json:
    """A vacant seat's member is None."""
    after = deepcopy(committee)
    members = after["validators"]
    for _, validator, identity in seat_changes(handover):
        members += [None] * (validator + 1 - len(members))
        members[validator] = identity and {"identity": identity}
    for change in handover["changes"]:
        after["rules"] = change.get("rules", after["rules"])
        if producer := change.get("producer", change.get("add-shard")):
            after["producers"][producer["shard"] : producer["shard"] + 1] = [producer["key"]]
    sizes = {"validators": len(seats_of(after)), "shards": len(after["producers"])}
    after["rules"] = after["rules"] | sizes
    return after


def stake_change(change: Json) -> tuple[int, int] | None:
    """Its seat and its amount."""
    extension = bytes.fromhex(change.get("extension", ""))
    if len(extension) != STAKE_CHANGE.size:
        return None
    tag, seat, _, amount = STAKE_CHANGE.unpack(extension)
    return (seat, amount) if tag == b"stake" else None


@dataclass
class Payment:
    """A change of stake, with the height and the log time of its handover."""

    height: int
    time_us: int
    operator: Operator
    amount: int


def payments(handovers: list[Json]) -> Iterator[Payment]:
    newcomers = Counter[int]()
    for handover in handovers:
        header = handover["header"]
        for change in handover["changes"]:
            if given := change.get("seat", change.get("add-seat")):
                newcomers[given["validator"]] += 1
            elif found := stake_change(change):
                seat, amount = found
                yield Payment(header["height"], header["time_us"], (seat, newcomers[seat]), amount)


@dataclass
class Tenure:
    """One key's time in a seat."""

    era: int
    """Its first."""
    operator: int
    """As in `Operator`."""
    after_us: float
    until_us: float = inf
    votes_from: int = 0
    """The era from which the seat's votes stand. Before protocol 6 they outlasted a new key."""


class Eras:
    """Takes the handovers as they are. `proofs` checks them."""

    def __init__(self, genesis: Json, handovers: list[Json]) -> None:
        self.handovers = handovers
        self.payments = list(payments(handovers))
        self.committees = [genesis]
        """By era, in the form of a genesis."""
        self.tenures = {seat: [Tenure(0, 0, -inf)] for seat in seats_of(genesis)}
        for era, handover in enumerate(handovers, 1):
            self.committees.append(applied(self.committees[-1], handover))
            now_us = handover["header"]["time_us"]
            for kind, validator, identity in seat_changes(handover):
                earlier = self.tenures.setdefault(validator, [])
                for last in earlier[-1:]:
                    last.until_us = min(last.until_us, now_us)
                if identity:
                    operator = (earlier[-1].operator if earlier else 0) + (kind in NEW_OPERATOR)
                    is_kept = kind == "keys" and formats.header_version(handover["header"]) < 6
                    votes_from = earlier[-1].votes_from if is_kept and earlier else era
                    earlier.append(Tenure(era, operator, now_us, votes_from=votes_from))

    def has_changed_keys(self, seat: int) -> bool:
        return self.tenures.get(seat) != [Tenure(0, 0, -inf)]

    def first_stake(self, operator: Operator) -> int:
        seat, newcomers = operator
        listed = self.committees[0].get("stakes")
        return int(listed[seat]) if listed and not newcomers else FULL_STAKE

    def was_open(self, shard: int, time_us: int) -> bool:
        is_open = shard < len(self.committees[0]["producers"])
        earlier = (h for h in self.handovers if h["header"]["time_us"] < time_us)
        for kind, body in (item for h in earlier for it in h["changes"] for item in it.items()):
            if kind in ("add-shard", "retire-shard") and body["shard"] == shard:
                is_open = kind == "add-shard"
        return is_open

    def judges_of(self, verdict: Json) -> frozenset[int]:
        """The seats at its end, and those that were vacated after they had reported."""
        reporters = {report["validator"] for report in verdict.get("reports", [])}
        seats = seats_of(self.committees[self._era_at(verdict["closed_us"])])
        if not self._do_added_seats_judge(verdict):
            seats = frozenset(seat for seat in seats if self._stays(verdict, seat))
        return seats | {seat for seat in reporters if self.tenures_during(verdict, seat)}

    def _do_added_seats_judge(self, verdict: Json) -> bool:
        """They do from protocol 6 on, and a dispute must say so."""
        if verdict.get("disputed"):
            return str(verdict.get("extension", "")).startswith(GROWN)
        last = self.handovers[: self._era_at(verdict["closed_us"])][-1:]
        return any(formats.header_version(handover["header"]) >= 6 for handover in last)

    def rules_of(self, verdict: Json) -> Json:
        rules = self.committees[self._era_at(verdict["logged_us"])]["rules"]
        times_us = (handover["header"]["time_us"] for handover in self.handovers)
        spans_eras = any(verdict["logged_us"] <= us < verdict["closed_us"] for us in times_us)
        return rules | {"validators": len(self.judges_of(verdict))} if spans_eras else rules

    def _era_at(self, time_us: int) -> int:
        return sum(handover["header"]["time_us"] < time_us for handover in self.handovers)

    def quorum_of(self, verdict: Json) -> int:
        return formats.quorum(self.rules_of(verdict))

    def tenures_during(self, verdict: Json, validator: int) -> list[Tenure]:
        """Those with a say in the block."""
        if self._do_added_seats_judge(verdict):
            first_us, last_us = verdict["logged_us"], verdict["closed_us"]
            own = self.tenures.get(validator, [])
            return [each for each in own if each.after_us < last_us and first_us <= each.until_us]
        tenures: list[Tenure] = []
        held_until_us = verdict["logged_us"] - 1
        for tenure in self.tenures.get(validator, []):
            goes_on = tenure.after_us <= held_until_us < tenure.until_us
            if goes_on and not (tenures and tenure.after_us >= verdict["closed_us"]):
                tenures.append(tenure)
                held_until_us = tenure.until_us
        return tenures

    def _stays(self, verdict: Json, validator: int) -> bool:
        """Whether the seat was held for all of the block's life."""
        tenures = self.tenures_during(verdict, validator)
        return any(tenure.until_us >= verdict["closed_us"] for tenure in tenures)

    def operator_after(self, height: int, validator: int) -> int:
        return max((tenure.operator for tenure in self.begun_by(height, validator)), default=0)

    def begun_by(self, height: int, validator: int) -> list[Tenure]:
        era = sum(handover["header"]["height"] <= height for handover in self.handovers)
        return [tenure for tenure in self.tenures.get(validator, []) if tenure.era <= era]
