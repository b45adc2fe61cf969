"""Posts blocks and reports: rival versions, repeats and forgeries.

Every signed statement is true, so the run's own audit has nothing to object to. Blocks are valid,
and reports copy an honest validator's finding, in the name of one that would report anyway.
The copy of a guarded report is guarded too, so it cannot be slashed.
"""

import random
import threading
from collections import Counter
from collections.abc import Callable
from copy import deepcopy
from queue import Empty

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from checker import formats, scenario
from checker.formats import Json
from checker.recording.client import Client
from checker.recording.readers import Readers, verdict_path

BLOCKS, REPORTS = "/v1/blocks", "/v1/reports"
FORGED_SLOT = 2_000_000
UNITS = 1000
Keys = Callable[[Json, int], Ed25519PrivateKey]
"""The key for a message, given how often its seat's key has changed."""


class Senders:
    def __init__(self, client: Client, readers: Readers, keys: Keys) -> None:
        self._keys = keys
        self._client = client
        self._readers = readers
        self._rules = client.setup.genesis["rules"]
        machines = client.setup.groups.get("all") or client.setup.apis
        self._stranger = max(len(machines), self._rules["validators"])
        """The first number that no seat ever has."""
        self._seed = client.setup.scenario["seed"]
        self._network = formats.network_id(client.setup.genesis)
        faults = scenario.faults(client.setup)
        self._liars = scenario.members(faults, (*scenario.LIES, "withhold", "false-no-data"))
        self._slots: Counter[int] = Counter()
        self._slots_lock = threading.Lock()

    def next_slot(self, shard: int) -> int:
        """In order, as a producer's are: a slot far ahead would make all later ones a backlog."""
        with self._slots_lock:
            self._slots[shard] += 1
            return self._slots[shard]

    def submit(self, shard: int) -> None:
        """Races a block against itself and a rival for its slot, then reports on it too late."""
        client = self._client
        slot = self.next_slot(shard)
        block, rival = self.sign(valid_block(shard, slot)), self.sign(valid_block(shard, slot))
        answers = client.race(BLOCKS, [block, block, rival])
        for _ in client.every(0.5):
            if any(answer.status == 200 for answer in answers):
                break
            answers = client.race(BLOCKS, [block, rival])
        client.race(BLOCKS, [block, rival])
        self._forge(BLOCKS, valid_block(shard, FORGED_SLOT + slot))
        for _ in client.every(1.0):
            if verdict := client.get(client.pick(), verdict_path((shard, slot))):
                validator = random.randrange(self._rules["validators"])
                report = self._report(validator, verdict, {"finding": "valid", "estimate_us": 1000})
                client.race(REPORTS, [self.sign(report)])
                self._use_replaced_keys(verdict, {"finding": "valid", "estimate_us": 1000})
                return

    def join_disputes(self) -> None:
        while not self._client.stopping.is_set():
            try:
                dispute = self._readers.disputes.get(timeout=0.5)
            except Empty:
                continue
            self._join(dispute)

    def _join(self, dispute: Json) -> None:
        deadline = self._client.now() + 5
        for _ in self._client.every(0.05):
            counted = self._readers.reports_on(dispute)
            if model := self._honest_model(counted):
                self._report_twice(dispute, counted, model)
                self._use_replaced_keys(dispute, model)
                return
            if self._client.now() > deadline:
                return

    def _honest_model(self, counted: list[Json]) -> Json:
        """The median report among those that the scenario cannot have made a lie."""
        others = [r for r in counted if r["validator"] not in self._liars]
        # From protocol 5 on the feed says which are guarded, and only those are honest lanes'.
        guarded = [r for r in others if formats.is_guarded(r)]
        others = [r for r in others if "guarded" not in r]
        # Anyone may have made up a vouch, in any role, so one is copied only among witnesses who
        # found nothing else.
        honest = (
            guarded
            or [r for r in others if not self._is_vouch(r)]
            or [r for r in others if r["role"] == "escalation"]
        )
        honest.sort(key=lambda r: (formats.FINDINGS.index(r["finding"]), r["estimate_us"]))
        return honest[len(honest) // 2] if honest else None

    def _is_vouch(self, report: Json) -> bool:
        is_quick = report["estimate_us"] <= self._rules["back_limit_us"]
        return bool(report["finding"] == "valid" and is_quick)

    def _report_twice(self, dispute: Json, counted: list[Json], model: Json) -> None:
        """Two versions for each of the slowest still to report, and one for each seated role."""
        lanes = self._readers.lanes.copy()
        waiting = lanes.keys() - self._liars - {report["validator"] for report in counted}
        slowest = sorted(waiting, key=lambda validator: -lanes[validator]["ratio_ppm"])[:2]
        seated = {r["role"]: r["validator"] for r in counted if r["role"] != "escalation"}
        reports = [self._report(v, dispute, model) for v in [*slowest, *seated.values()]]
        reports += [self._report(v, dispute, model, extra_us=100) for v in slowest]
        bodies = [self.sign(report) for report in reports]
        if not bodies:
            return
        self._client.race(REPORTS, bodies + bodies[:1])
        self._client.race(REPORTS, bodies)
        self._forge(REPORTS, self._report(reports[0]["validator"], dispute, model, extra_us=200))
        self._client.race(REPORTS, bodies)
        self._client.get(self._client.pick(), f"/v1/validators/{reports[0]['validator']}")

    def _report(self, validator: int, block: Json, model: Json, extra_us: int = 10) -> Json:
        lane = self._readers.lanes.get(validator, {})
        ratio = lane.get("ratio_ppm") or 1_000_000
        reading = {
            "finding": model["finding"],
            "time_us": model["estimate_us"] * ratio // 1_000_000 + extra_us,
            "ratio_ppm": ratio,
            "probe_ns": (lane.get("probe_ns") or 20_000)
            | formats.GUARD * formats.is_guarded(model),
        }
        return {"validator": validator, "block": formats.reference(block), "reading": reading}

    def _forge(self, path: str, message: Json) -> None:
        signed = self.sign(message)
        altered = deepcopy(signed)
        if formats.is_report(message):
            altered["message"]["reading"]["time_us"] += 1
            stranger = message | {"validator": self._stranger}
        else:
            altered["message"]["units"] += 1
            stranger = message | {"shard": 1024}  # No motion can add it.
        forgeries = [
            altered,
            self.sign(stranger),
            formats.sign(self._network, self._seed + 1, message),
            formats.sign_with(self._keys(message, 0), bytes(32), message),
            signed | {"signature": "00" * 64},
            signed | {"signature": signed["signature"][:-2]},
            {"message": message},
            "{not json",
        ]
        self._client.race(path, forgeries)

    def sign(self, message: Json) -> Json:
        return self._sign_as(message, self._readers.generations[message.get("validator")])

    def _sign_as(self, message: Json, generation: int) -> Json:
        return formats.sign_with(self._keys(message, generation), self._network, message)

    def _use_replaced_keys(self, block: Json, model: Json) -> None:
        changed = list(self._readers.generations.copy().items())
        bodies = [
            self._sign_as(self._report(seat, block, model, 300), now - 1)
            for seat, now in random.sample(changed, min(len(changed), 2))
        ]
        if bodies:
            self._client.race(REPORTS, bodies)


def valid_block(shard: int, slot: int) -> Json:
    salt = random.randbytes(32)
    result = formats.workload_result(UNITS, salt).hex()
    return {"shard": shard, "slot": slot, "units": UNITS, "salt": salt.hex(), "result": result}
