"""Producers that send good blocks to any nodes, and keep what they are served."""

import itertools
import random
import threading
import time
from collections.abc import Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass

from checker import formats
from checker.formats import Json
from lab.drills.network import demand, verdict_path
from lab.nodes import PATIENCE_S
from lab.staging.network import SHARDS, Network

BLOCK_GAP_S = 0.25
ASKED_EVERY_S = 0.1
MOST_WAITING = 32


@dataclass(frozen=True)
class Served:
    verdict: Json
    sent_s: float
    seen_s: float


def without_proof(verdict: Json) -> Json:
    return {key: value for key, value in verdict.items() if key != "proof"}


class Clients:
    def __init__(self, network: Network, salt: bytes = b"", first: int = 0) -> None:
        self._network, self._salt, self._first = network, salt, first
        self._is_over, self._is_abandoned = threading.Event(), threading.Event()
        self._pool = ThreadPoolExecutor(MOST_WAITING)
        self._room = threading.Semaphore(MOST_WAITING)
        self._blocks: list[Future[Served | None]] = []
        self._producer = threading.Thread(target=self._produce)
        self._producer.start()

    def _produce(self) -> None:
        while not self._is_over.wait(BLOCK_GAP_S):
            if self._room.acquire(blocking=False):
                number = self._first + len(self._blocks)
                self._blocks.append(self._pool.submit(self._decide, number))

    def _decide(self, number: int) -> Served | None:
        """Sends the block again and again, as a producer must while nodes restart."""
        slot, shard = divmod(number, SHARDS)
        salt = formats.sha256(self._salt + number.to_bytes(4))
        result = formats.workload_result(1, salt).hex()
        block = {"shard": shard, "slot": slot, "units": 1, "salt": salt.hex(), "result": result}
        signed, sent_s, is_logged = (
            self._network.sign(f"shard{shard}", block),
            time.monotonic(),
            False,
        )
        while not self._is_abandoned.is_set() and time.monotonic() < sent_s + 2 * PATIENCE_S:
            via = random.choice([*self._network.processes] or [0])
            is_logged = is_logged or bool(self._network.ask(via, "/v1/blocks", signed))
            if is_logged and (verdict := self._network.ask(via, verdict_path(block))):
                self._room.release()
                return Served(verdict, sent_s, time.monotonic())
            time.sleep(ASKED_EVERY_S)
        return None

    def served(self) -> list[Served]:
        outcomes = (block.result() for block in list(self._blocks) if block.done())
        return sorted(filter(None, outcomes), key=lambda it: it.seen_s)

    def await_verdicts(self, count: int = 8) -> None:
        """Of blocks that are sent from now on."""
        began_s = time.monotonic()
        while sum(it.sent_s > began_s for it in self.served()) < count:
            demand(time.monotonic() < began_s + PATIENCE_S, "no verdicts come")
            time.sleep(ASKED_EVERY_S)

    def longest_pause_s(self, since_s: float) -> float:
        seen = [since_s, *(it.seen_s for it in self.served() if it.seen_s > since_s)]
        return round(max(later - earlier for earlier, later in itertools.pairwise(seen)), 2)

    def abandon(self) -> None:
        self._is_abandoned.set()
        self._finish()

    def _finish(self) -> None:
        self._is_over.set()
        self._producer.join()
        self._pool.shutdown()

    def check(self, validators: Iterable[int], beside: Iterable[Json] = ()) -> Json:
        """Every block is accepted, no one is slashed, and these nodes hold what was served.

        `beside` are the verdicts that the story was served, and has judged.
        """
        self._finish()
        served = self.served()
        demand(len(served) == len(self._blocks), "a block has no verdict")
        own = [it.verdict for it in served]
        verdicts = sorted([*own, *beside], key=lambda it: it["sequence"])
        for verdict in own:
            is_right = verdict["decision"] == "accept" and not verdict["slashed"]
            demand(is_right, f"the verdict on a good block is {without_proof(verdict)}")
        for validator in validators:
            self._network.get(validator, verdict_path(verdicts[-1]))
            held = self._network.history(validator)
            is_same = [*map(without_proof, held)] == [*map(without_proof, verdicts)]
            demand(is_same, f"validator {validator} has other verdicts than were served")
        self._network.verify(verdicts)
        longest_wait_s = max(it.seen_s - it.sent_s for it in served)
        return {"verdicts": len(served), "longest_wait_s": round(longest_wait_s, 1)}
