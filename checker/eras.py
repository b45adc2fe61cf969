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
KINDS = ("keys", "address", "seat")
FULL_STAKE = 1_000_000_000
STAKE_CHANGE = struct.Struct(">5sHIq")
Operator = tuple[int, int]
"""A seat, and how many operators had left it before."""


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
    parts = [struct.pack(">BH", KINDS.index(kind), body["validator"])]
    if kind in ("keys", "seat"):
        identity = body["identity"]
        parts += [formats.public_keys(identity), formats.raw(identity["possession"], 48)]
    if kind in ("address", "seat"):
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


def new_identities(handover: Json) -> list[tuple[str, int, Json]]:
    """Each with its kind of change, and its seat."""
    changes = (item for change in handover["changes"] for item in change.items())
    rekeyings = ((kind, body) for kind, body in changes if kind in ("keys", "seat"))
    return [(kind, body["validator"], body["identity"]) for kind, body in rekeyings]


def applied(committee: Json, handover: Json) -> Json:
    after = deepcopy(committee)
    for _, validator, identity in new_identities(handover):
        after["validators"][validator]["identity"] = identity
    for change in handover["changes"]:
        after["rules"] = change.get("rules", after["rules"])
        if producer := change.get("producer", change.get("add-shard")):
            after["producers"][producer["shard"] : producer["shard"] + 1] = [producer["key"]]
    after["rules"] = after["rules"] | {"shards": len(after["producers"])}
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
    leavers = Counter[int]()
    for handover in handovers:
        header = handover["header"]
        for change in handover["changes"]:
            if "seat" in change:
                leavers[change["seat"]["validator"]] += 1
            elif found := stake_change(change):
                seat, amount = found
                yield Payment(header["height"], header["time_us"], (seat, leavers[seat]), amount)


@dataclass
class Tenure:
    """One key's time in a seat."""

    era: int
    """Its first."""
    operator: int
    """How many operators had left the seat before."""
    after_us: float
    until_us: float = inf


class Eras:
    """Takes the handovers as they are. `proofs` checks them."""

    def __init__(self, genesis: Json, handovers: list[Json]) -> None:
        self.handovers = handovers
        self.payments = list(payments(handovers))
        self.committees = [genesis]
        """By era, in the form of a genesis."""
        self.tenures = [[Tenure(0, 0, -inf)] for _ in genesis["validators"]]
        for era, handover in enumerate(handovers, 1):
            self.committees.append(applied(self.committees[-1], handover))
            for kind, validator, _ in new_identities(handover):
                last = self.tenures[validator][-1]
                last.until_us = handover["header"]["time_us"]
                operator = last.operator + (kind == "seat")
                self.tenures[validator].append(Tenure(era, operator, last.until_us))

    def first_stake(self, operator: Operator) -> int:
        seat, leavers = operator
        listed = self.committees[0].get("stakes")
        return int(listed[seat]) if listed and not leavers else FULL_STAKE

    def was_open(self, shard: int, time_us: int) -> bool:
        is_open = shard < len(self.committees[0]["producers"])
        earlier = (h for h in self.handovers if h["header"]["time_us"] < time_us)
        for kind, body in (item for h in earlier for it in h["changes"] for item in it.items()):
            if kind in ("add-shard", "retire-shard") and body["shard"] == shard:
                is_open = kind == "add-shard"
        return is_open

    def rules_of(self, verdict: Json) -> Json:
        era = sum(h["header"]["time_us"] < verdict["logged_us"] for h in self.handovers)
        return self.committees[era]["rules"]

    def tenures_during(self, verdict: Json, validator: int) -> list[Tenure]:
        return [
            tenure
            for tenure in (self.tenures[validator] if validator < len(self.tenures) else [])
            if tenure.after_us < verdict["closed_us"] and tenure.until_us >= verdict["logged_us"]
        ]

    def operator_after(self, height: int, validator: int) -> int:
        era = sum(handover["header"]["height"] <= height for handover in self.handovers)
        return max(tenure.operator for tenure in self.tenures[validator] if tenure.era <= era)
