"""Follows verdicts, events and counted reports, and reads verdicts again on every node."""

import random
import threading
from collections import Counter, deque
from collections.abc import Callable
from contextlib import suppress
from queue import Full, Queue

from checker.eras import Eras
from checker.formats import Json, Place, place
from checker.recording.client import Client

RECENT_REPORTS = 16_384
LONGEST_CONNECTION_S = 5.0


def verdict_path(block: Place) -> str:
    return f"/v1/verdicts/{block[0]}/{block[1]}"


class Readers:
    def __init__(self, client: Client) -> None:
        self._client = client
        self.disputes: Queue[Json] = Queue(maxsize=4)
        self.lanes: dict[int, Json] = {}
        """The lane figures of each node that was ready at its last visit."""
        self.generations: Counter[int] = Counter()
        """How often each seat's key has changed."""
        self.handovers: list[Json] = []
        self._final: list[Place] = []
        self._served: dict[int, Place] = {}
        self._last_dispute_us = -1
        self._reports: deque[Json] = deque(maxlen=RECENT_REPORTS)
        self._reports_lock = threading.Lock()

    def reports_on(self, block: Json) -> list[Json]:
        with self._reports_lock:
            return [report for report in self._reports if place(report) == place(block)]

    def has_read(self, blocks: list[Json]) -> bool:
        """Whether it has the verdict on each."""
        return set(map(place, blocks)) <= set(self._final)

    def follow_verdicts(self) -> None:
        for _ in self._client.every(0.3):
            path = f"/v1/verdicts?from={len(self._final)}&limit=200&proofs=true"
            if page := self._client.get(self._client.pick(), path):
                self._final += map(place, page["verdicts"])

    def follow_handovers(self) -> None:
        for _ in self._client.every(0.5):
            path = f"/v1/handovers?from={len(self.handovers)}"
            if page := self._client.get(self._client.pick(), path):
                self.handovers += page["handovers"]
                if page["handovers"]:
                    tenures = Eras(self._client.setup.genesis, self.handovers).tenures
                    self.generations = +Counter({s: len(held) - 1 for s, held in tenures.items()})

    def follow_reports(self) -> None:
        after = 0
        for _ in self._client.every(0.2):
            if page := self._client.get(self._client.pick(), f"/v1/reports?after={after}"):
                after = max(after, page["next"])
                with self._reports_lock:
                    self._reports += page["reports"]

    def follow_events(self, stream: int) -> None:
        """Hangs up at random, most of all where one block's events belong together."""
        last_id = "0"
        for _ in self._client.every(0.05):
            deadline = self._client.now() + LONGEST_CONNECTION_S
            for event in self._client.events(stream, last_id):
                last_id = event.id
                data = event.data or {}
                if data.get("type") == "dispute":
                    self._announce(data)
                delicate = data.get("type") == "dispute" or data.get("alarm")
                if random.random() < (0.5 if delicate else 0.05) or event.received > deadline:
                    break

    def _announce(self, dispute: Json) -> None:
        if dispute["disputed_us"] > self._last_dispute_us:
            self._last_dispute_us = dispute["disputed_us"]
            with suppress(Full):
                self.disputes.put_nowait(dispute)

    def visit(self, node: int) -> None:
        """Reads a node's status, the last verdict that it served, and one more thing."""
        client = self._client
        status = client.get(node, "/v1/status")
        if status and status["ready"] and not client.setup.are_followers:
            self.lanes[node] = status["lane"]
        else:
            self.lanes.pop(node, None)
        if status is None or not self._final:
            return
        if node in self._served:
            client.get(node, verdict_path(self._served[node]))
        start = random.randrange(len(self._final))
        reads: list[Callable[[], object]] = [
            lambda: self._read(node, self._final[-1]),
            lambda: self._read(node, self._final[start]),
            lambda: client.get(node, f"/v1/verdicts?from={start}&limit=10&reports=false"),
            lambda: self._read_stakes(node),
            lambda: client.get(node, "/v1/stakes"),
            lambda: client.get(node, "/v1/alarms"),
            lambda: client.get(node, "/v1/blocks/{}/{}/data".format(*self._final[start])),
        ]
        unproved = 0 if client.setup.are_followers else 1
        random.choices(reads, weights=[49, 37, 9, unproved, 2, 2 * unproved, 10])[0]()

    def _read_stakes(self, node: int) -> None:
        """With the handovers that they may owe to."""
        if self._client.get(node, "/v1/validators"):
            self._client.get(node, "/v1/handovers?from=0")

    def _read(self, node: int, block: Place) -> None:
        if self._client.get(node, verdict_path(block)):
            self._served[node] = block
