"""Blocks and false objections for a network of real nodes, which has no scenario to make them."""

import random
import threading
from collections import Counter
from dataclasses import dataclass

from checker import formats, scenario
from checker.formats import Json
from checker.recording.client import Client
from checker.recording.senders import BLOCKS, REPORTS, Senders, valid_block

INVALID_EVERY = 20
LAST_BLOCK_BEFORE_END_S = 10.0
SETTLED = (200, 409, 422)
# An objection is refused until its seat is drawn, and must then beat the liar's own honest node.
# So its block takes about 0.1 s. `formats.workload_result` needs ten seconds for this result.
LONG_WORK = {
    "units": 40_000_000,
    "salt": "00" * 32,
    "result": "d87cd4481e6e3b053df6ff1a85a9743978f4199c4819257bbb9cacc1dc8b2b48",
}
OBJECTION_PERIOD_S = 0.02
LONGEST_OBJECTION_S = 4.0


@dataclass
class Traffic:
    duration_s: float
    period_s: float
    liars: list[int]

    def scenario(self) -> Json:
        """Each liar has a turn of its own, so that no more than one ever excuses a rejection."""
        turn_s = (self.duration_s - LAST_BLOCK_BEFORE_END_S) / max(len(self.liars), 1)
        events = [
            {
                "kind": "false-timeouts",
                "at": _duration(turn * turn_s),
                "until": _duration((turn + 1) * turn_s),
                "group": str(liar),
            }
            for turn, liar in enumerate(self.liars)
        ]
        return {"seed": 0, "duration": _duration(self.duration_s), "events": events}

    def groups(self) -> dict[str, list[int]]:
        return {str(liar): [liar] for liar in self.liars}


class Load:
    def __init__(self, client: Client, senders: Senders, traffic: Traffic) -> None:
        self._client = client
        self._senders = senders
        self._traffic = traffic
        self._rules = client.setup.genesis["rules"]
        self._slots: Counter[int] = Counter()
        self._lock = threading.Lock()
        self.blocks: list[Json] = []
        """In the form of a run's blocks.jsonl."""

    def produce(self) -> None:
        """A thread for each block, so that an outage does not slow the producers down."""
        threads = []
        for number, _ in enumerate(self._client.every(self._traffic.period_s), 1):
            if self._client.now() > self._traffic.duration_s - LAST_BLOCK_BEFORE_END_S:
                break
            truth = "good" if number % INVALID_EVERY else "invalid"
            threads.append(threading.Thread(target=self._submit, args=[truth, {}]))
            threads[-1].start()
        for thread in threads:
            thread.join()

    def object_falsely(self) -> None:
        """An objection counts only from a checker, so each liar may need several blocks."""
        client = self._client
        for turn in scenario.faults(client.setup):
            [liar] = turn.members
            client.stopping.wait(turn.start - client.now())
            for _ in client.every(0.1):
                if client.now() + 0.1 > turn.end or self._object(
                    liar, self._submit("good", LONG_WORK)
                ):
                    break

    def _submit(self, truth: str, work: Json) -> Json:
        client = self._client
        shard = random.randrange(self._rules["shards"])
        with self._lock:
            self._slots[shard] += 1
            block = valid_block(shard, self._slots[shard]) | work
        if truth == "invalid":
            block["result"] = random.randbytes(32).hex()
        reference = formats.reference(block | {"digest": formats.block_digest(block)})
        self.blocks.append(
            reference | {"truth": truth, "work_ms": 0.0, "submitted_s": client.now()}
        )
        while (
            client.request(client.pick(), BLOCKS, self._senders.sign(block)).status not in SETTLED
        ):
            if client.stopping.wait(0.5):
                break
        return reference

    def _object(self, liar: int, block: Json) -> bool:
        reading = {
            "finding": "timeout",
            "time_us": self._rules["check_limit_us"],
            "ratio_ppm": 1_000_000,
            "probe_ns": 20_000,
        }
        body = self._senders.sign({"validator": liar, "block": block, "reading": reading})
        deadline = self._client.now() + LONGEST_OBJECTION_S
        for _ in self._client.every(OBJECTION_PERIOD_S):
            exchange = self._client.request(self._client.pick(), REPORTS, body)
            if exchange.status == 200:
                return bool(exchange.answer["status"] == "counted")
            if self._client.now() > deadline:
                break
        return False


def _duration(seconds: float) -> Json:
    return {"secs": int(seconds), "nanos": int(seconds % 1 * 1e9)}
