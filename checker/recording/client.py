"""HTTP to the nodes. Every request and its outcome goes into the record."""

import json
import random
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection, HTTPException
from urllib.parse import quote, urlsplit

from checker.formats import Json, content_of, with_numbers
from checker.record import Event, Exchange, Setup, Writer

READ_TIMEOUT_S = 3.0
# A node holds a POST for up to 5 s.
POST_TIMEOUT_S = 8.0


class Client:
    def __init__(self, setup: Setup, start: float, writer: Writer) -> None:
        self.setup = setup
        self.stopping = threading.Event()
        self._start = start
        self._writer = writer
        self._unready: set[int] = set()

    def now(self) -> float:
        return time.monotonic() - self._start

    def every(self, period_s: float) -> Iterator[None]:
        while not self.stopping.wait(period_s):
            yield

    def pick(self) -> int:
        """A random node, by preference one whose last answer was useful."""
        candidates = random.choices(range(len(self.setup.apis)), k=8)
        return next((node for node in candidates if node not in self._unready), candidates[0])

    def get(self, node: int, path: str) -> Json:
        """The answer if it is a 200, else None."""
        exchange = self.request(node, path)
        return exchange.answer if exchange.status == 200 else None

    def request(self, node: int, path: str, body: Json = None) -> Exchange:
        """POSTs `body` if there is one: a string as it is, anything else as JSON."""
        sent = self.now()
        timeout = READ_TIMEOUT_S if body is None else POST_TIMEOUT_S
        status: int | None
        retry_after = None
        try:
            with self._connect(node, timeout) as connection:
                if body is None:
                    connection.request("GET", path)
                else:
                    text = body if isinstance(body, str) else json.dumps(body)
                    connection.request("POST", path, text, {"Content-Type": "application/json"})
                response = connection.getresponse()
                status = response.status
                is_download = status == 200 and path.endswith(("/data", "/code"))
                answer = (content_of if is_download else _parse)(response.read())
                retry_after = response.getheader("Retry-After")
        except (OSError, HTTPException) as error:
            status, answer = None, repr(error)
        (self._unready.add if status in (None, 503) else self._unready.discard)(node)
        exchange = Exchange(node, path, body, sent, self.now(), status, answer, retry_after)
        self._writer.write(exchange)
        return exchange

    def race(self, path: str, bodies: list[Json]) -> list[Exchange]:
        """Posts all the bodies at once, each to a random node."""
        with ThreadPoolExecutor(len(bodies)) as pool:
            return list(pool.map(lambda body: self.request(self.pick(), path, body), bodies))

    def events(self, stream: int, last_id: str) -> Iterator[Event]:
        """Resumes a stream on a random node, until that falls silent or fails."""
        node, sent = self.pick(), self.now()
        path, headers = random.choice(
            [(f"/v1/events?after={quote(last_id)}", {}), ("/v1/events", {"Last-Event-ID": last_id})]
        )
        try:
            with self._connect(node, READ_TIMEOUT_S) as connection:
                connection.request("GET", path, headers=headers)
                response = connection.getresponse()
                status = response.status
                answer = None if status == 200 else _parse(response.read())
                self._writer.write(Exchange(node, path, None, sent, self.now(), status, answer))
                fields: dict[bytes, bytes] = {}
                for line in response:
                    if line not in (b"\n", b"\r\n"):
                        name, _, value = line.partition(b":")
                        fields[name] = value.strip()
                    elif b"id" in fields or b"data" in fields:
                        data = _parse(fields[b"data"]) if fields.get(b"data") else None
                        last_id = fields.get(b"id", last_id.encode()).decode()
                        event = Event(stream, node, self.now(), last_id, data)
                        self._writer.write(event)
                        yield event
                        fields = {}
        except (OSError, HTTPException) as error:
            self._writer.write(Exchange(node, path, None, sent, self.now(), None, repr(error)))

    def _connect(self, node: int, timeout: float) -> closing[HTTPConnection]:
        return closing(HTTPConnection(urlsplit(self.setup.apis[node]).netloc, timeout=timeout))


def _parse(raw: bytes) -> Json:
    try:
        return json.loads(raw, object_hook=with_numbers)
    except ValueError:
        return raw.decode(errors="replace")
