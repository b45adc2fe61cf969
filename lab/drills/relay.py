"""Carries the validators' datagrams, as late as a rule says or not at all."""

import heapq
import random
import select
import socket
import threading
import time
from collections.abc import Callable

IDLE_S = 0.1
BUFFER_BYTES = 4 << 20

Rule = Callable[[int, int, int], float | None]
"""From the sender, the receiver and the size to a delay in seconds, or None for a loss."""


class Relay:
    """Validator `v` listens on `first_port + v`, and is known to its peers by `ports[v]`."""

    def __init__(self, host: str, first_port: int, count: int) -> None:
        self.rule: Rule = lambda *_: 0
        self.duplication = 0.0
        """The share of datagrams that are sent twice."""
        self._host, self._first_port = host, first_port
        self._sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(count)]
        for one in self._sockets:
            one.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BUFFER_BYTES)
            one.bind((host, 0))
        self.ports = [one.getsockname()[1] for one in self._sockets]
        self._queue: list[tuple[float, int, int, bytes]] = []
        self._is_closed = False
        self._thread = threading.Thread(target=self._run, daemon=True)
        self._thread.start()

    def close(self) -> None:
        self._is_closed = True
        self._thread.join()
        for one in self._sockets:
            one.close()

    def _run(self) -> None:
        while not self._is_closed:
            wait = self._queue[0][0] - time.monotonic() if self._queue else IDLE_S
            for ready in select.select(self._sockets, [], [], max(wait, 0))[0]:
                datagram, (_, port) = ready.recvfrom(1 << 16)
                sender, receiver = port - self._first_port, self._sockets.index(ready)
                if not 0 <= sender < len(self._sockets):
                    continue  # A knock from a new port. No rule could tell whose it is.
                for _ in range(2 if random.random() < self.duplication else 1):
                    if (delay := self.rule(sender, receiver, len(datagram))) is not None:
                        due = time.monotonic() + delay
                        heapq.heappush(self._queue, (due, sender, receiver, datagram))
            while self._queue and self._queue[0][0] <= time.monotonic():
                _, sender, receiver, datagram = heapq.heappop(self._queue)
                self._sockets[sender].sendto(datagram, (self._host, self._first_port + receiver))


class ThinLine:
    """A rule that gives one validator a slow line, with a queue of 200 ms."""

    def __init__(self, validator: int, bytes_per_s: float) -> None:
        self.validator, self.bytes_per_s = validator, bytes_per_s
        self.bytes_offered = 0
        self._free_at = 0.0

    def __call__(self, _sender: int, receiver: int, size: int) -> float | None:
        if receiver != self.validator:
            return 0
        now = time.monotonic()
        self.bytes_offered += size
        if self._free_at > now + 0.2:
            return None
        self._free_at = max(self._free_at, now) + size / self.bytes_per_s
        return self._free_at - now + 0.02
