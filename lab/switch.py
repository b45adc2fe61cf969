"""Carries IP packets between the hosts' TUN devices, as badly as it is told to."""

import fcntl
import heapq
import os
import random
import select
import struct
import threading
import time
from collections.abc import Iterable
from dataclasses import dataclass

TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001
MTU = 1500
SUBNET = "10.0.0."
REORDER_HOLD_S = 0.01
MOST_QUEUED = 100_000
IDLE_S = 0.1


def address(host: int) -> str:
    return f"{SUBNET}{host + 1}"


def open_tun(name: str) -> int:
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN_NO_PI))
    return device


@dataclass(frozen=True)
class Links:
    """What happens to each packet, one way. The last three are fractions of packets."""

    delay_s: float = 0
    jitter_s: float = 0
    loss: float = 0
    duplicated: float = 0
    reordered: float = 0

    def delays(self, rng: random.Random) -> list[float]:
        """One for each copy that arrives."""
        if rng.random() < self.loss:
            return []
        delay = self.delay_s + REORDER_HOLD_S * (rng.random() < self.reordered)
        copies = 1 + (rng.random() < self.duplicated)
        return [delay + rng.uniform(0, self.jitter_s) for _ in range(copies)]


class Switch:
    def __init__(self, devices: list[int]) -> None:
        self.links = Links()
        self._devices = devices
        self._cuts: set[tuple[int, int]] = set()
        self._queue: list[tuple[float, int, bytes]] = []
        self._rng = random.Random(0)
        self._is_closed = False
        self._thread = threading.Thread(target=self._run)
        self._thread.start()

    def close(self) -> None:
        self._is_closed = True
        self._thread.join()

    def cut(self, senders: Iterable[int], receivers: Iterable[int]) -> None:
        targets = list(receivers)
        self._cuts |= {(sender, receiver) for sender in senders for receiver in targets}

    def heal(self) -> None:
        self._cuts = set()

    def _run(self) -> None:
        while not self._is_closed:
            wait = self._queue[0][0] - time.monotonic() if self._queue else IDLE_S
            for device in select.select(self._devices, [], [], max(wait, 0))[0]:
                self._route(self._devices.index(device), os.read(device, MTU))
            while self._queue and self._queue[0][0] <= time.monotonic():
                _, receiver, packet = heapq.heappop(self._queue)
                os.write(self._devices[receiver], packet)

    def _route(self, sender: int, packet: bytes) -> None:
        is_ipv4, receiver = packet[0] >> 4 == 4, packet[19] - 1
        is_known = is_ipv4 and 0 <= receiver < len(self._devices)
        if is_known and (sender, receiver) not in self._cuts and len(self._queue) < MOST_QUEUED:
            for delay in self.links.delays(self._rng):
                heapq.heappush(self._queue, (time.monotonic() + delay, receiver, packet))
