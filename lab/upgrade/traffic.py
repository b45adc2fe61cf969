"""Good and invalid blocks, and false reports on them, signed with the network's key files."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

from checker import formats
from checker.formats import Json, Place
from lab.nodes import SHARDS, BrokenError, Nodes, eventually

BLOCK_GAP_S = 0.8
UNITS = 100_000_000
"""About a quarter of a second, so that a liar's report comes before its own node's."""


class Traffic:
    def __init__(self, nodes: Nodes, liars: range, rng: random.Random) -> None:
        self.nodes, self.liars, self.rng = nodes, liars, rng
        self.is_good: dict[Place, bool] = {}
        self.lies_about_good = rng.random() < 0.5
        self.logged: set[Place] = set()
        self.is_over = threading.Event()
        self.producer = threading.Thread(target=self.produce)

    def produce(self) -> None:
        with ThreadPoolExecutor(64) as pool:
            while not self.is_over.wait(BLOCK_GAP_S):
                slot, shard = divmod(len(self.is_good), SHARDS)
                self.is_good[shard, slot] = self.rng.random() < 0.7
                pool.submit(self.submit, (shard, slot), self.rng.randrange(self.nodes.count))

    def submit(self, place: Place, via: int) -> None:
        shard, slot = place
        block = f"--key shard{shard}.key --slot {slot} --units {UNITS}"
        result = "" if self.is_good[place] else f"--result {bytes(32).hex()}"
        sending = f"--no-wait --timeout 3s --node {self.nodes.address(via)}"
        try:
            self.nodes.run(f"submit {block} {result} {sending}")
        except BrokenError:
            return
        self.logged.add(place)

    def lie_until_disputed(self, listeners: list[int]) -> Json:
        """Returns the open blocks, as they were served with a dispute among them."""
        return eventually("a dispute", lambda: self.lie_once(self.rng.choice(listeners)))

    def lie_once(self, via: int) -> Json:
        served = self.nodes.ask(via, "/v1/blocks") or {"blocks": []}
        if any(block["phase"] == "disputed" for block in served["blocks"]):
            return served
        for block in served["blocks"]:
            if self.is_good[formats.place(block)] == self.lies_about_good:
                lie = self.lie(self.rng.choice(self.liars), block)
                threading.Thread(target=self.nodes.ask, args=(via, "/v1/reports", lie)).start()
        return None

    def lie(self, liar: int, block: Json) -> Json:
        """Objects to a good block, and vouches for a bad one."""
        finding = "invalid" if self.lies_about_good else "valid"
        reading = {"finding": finding, "time_us": 250_000, "ratio_ppm": 10**6, "probe_ns": 20_000}
        message = {"validator": liar, "block": formats.reference(block), "reading": reading}
        return self.nodes.sign(f"v{liar}", message)
