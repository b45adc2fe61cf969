"""A proxy between a follower and one upstream, which can cut the line or lie."""

import json
import random
import threading
import time
from collections import Counter
from contextlib import closing, suppress
from enum import Enum
from http.client import HTTPConnection, HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

# An answer of /v1/history begins with the history's id and a count of hops, which no proof covers.
UNPROVED_BYTES = 33


class Conduct(Enum):
    HONEST = "passes everything on"
    CLOSES = "closes each connection"
    HANGS = "never answers"
    ALTERS = "changes a bit of each part of the history"
    REPLAYS = "repeats an old part of the history"
    SWALLOWS = "calls each submission counted, and drops it"


class Proxy(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self, host: str, upstream: str) -> None:
        super().__init__((host, 0), Exchange)
        self.address, self.upstream = f"{host}:{self.server_port}", upstream
        self.conduct = Conduct.HONEST
        self.deeds: Counter[Conduct] = Counter()
        """How many requests each conduct has changed."""
        self.old_history = b""
        threading.Thread(target=self.serve_forever, daemon=True).start()


class Exchange(BaseHTTPRequestHandler):
    server: Proxy

    def do_GET(self) -> None:
        with suppress(OSError, HTTPException):
            if answer := self._answer():
                self.send_response_only(answer[0])
                self.send_header("Content-Length", str(len(answer[1])))
                self.end_headers()
                self.wfile.write(answer[1])

    def do_POST(self) -> None:
        self.do_GET()

    def _does(self, conduct: Conduct) -> bool:
        is_so = self.server.conduct == conduct
        self.server.deeds[conduct] += is_so
        return is_so

    def _answer(self) -> tuple[int, bytes] | None:
        sent = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if sent and self._does(Conduct.SWALLOWS):
            return 200, json.dumps({"status": "counted"}).encode()
        if self._does(Conduct.HANGS) or self._does(Conduct.CLOSES):
            while self.server.conduct == Conduct.HANGS:
                time.sleep(0.1)
            return None
        with closing(HTTPConnection(self.server.upstream, timeout=10)) as connection:
            connection.request(self.command, self.path, sent or None, dict(self.headers))
            response = connection.getresponse()
            status, body = response.status, response.read()
        is_history = status == 200 and self.path.startswith("/v1/history")
        return status, self._retell(body) if is_history else body

    def _retell(self, history: bytes) -> bytes:
        if self._does(Conduct.REPLAYS):
            return self.server.old_history
        self.server.old_history, altered = history, bytearray(history)
        if self._does(Conduct.ALTERS):
            altered[random.randrange(UNPROVED_BYTES, len(history))] ^= 1 << random.randrange(8)
        return bytes(altered)
