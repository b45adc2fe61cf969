"""The record: one JSON object a line, the run's setup first. Times are the scenario's seconds."""

import json
import threading
from dataclasses import dataclass, field
from pathlib import Path
from typing import TextIO

from checker.formats import Json, with_numbers

VERSION = 1


class BadInput(Exception):
    pass


@dataclass
class Setup:
    genesis: Json
    scenario: Json
    groups: dict[str, list[int]]
    apis: list[str]
    version: int = VERSION
    are_followers: bool = False
    """Whether `apis` are followers' URLs. Otherwise they are the validators', in order."""


@dataclass
class Exchange:
    """One request. `status` is None if no answer came, and `answer` is then the cause."""

    node: int
    path: str
    body: Json
    sent: float
    received: float
    status: int | None
    answer: Json
    retry_after: str | None = None

    def __str__(self) -> str:
        verb = "GET" if self.body is None else "POST"
        return f"{verb} {self.path} to node {self.node} at {self.sent:.2f} s"


@dataclass
class Event:
    """One server-sent event. A `stream` goes on across nodes, resuming from its last id."""

    stream: int
    node: int
    received: float
    id: str
    data: Json

    def __str__(self) -> str:
        return f"event {self.id} of stream {self.stream} from node {self.node}"


@dataclass
class End:
    """The run's blocks.jsonl and claims.jsonl. Empty if the recording stopped before the run."""

    at: float
    blocks: list[Json]
    claims: list[Json] = field(default_factory=list)


Line = Setup | Exchange | Event | End
LINES: dict[str, type[Line]] = {kind.__name__: kind for kind in (Setup, Exchange, Event, End)}


@dataclass
class Record:
    setup: Setup
    end: End
    exchanges: list[Exchange] = field(default_factory=list)
    events: list[Event] = field(default_factory=list)


class Writer:
    def __init__(self, file: TextIO) -> None:
        self._file = file
        self._lock = threading.Lock()

    def write(self, line: Line) -> None:
        text = json.dumps({"line": type(line).__name__} | vars(line), separators=(",", ":"))
        with self._lock:
            self._file.write(text + "\n")


def read(path: Path) -> Record:
    lines: list[Line] = []
    with path.open(encoding="utf-8-sig") as file:
        for number, text in enumerate(file, 1):
            try:
                fields = json.loads(text, object_hook=with_numbers)
                if number == 1 and fields["version"] != VERSION:
                    raise BadInput(f"{path} has version {fields['version']}, not {VERSION}")
                lines.append(LINES[fields.pop("line")](**fields))
            except (ValueError, KeyError, TypeError) as error:
                raise BadInput(f"{path}:{number} is not a line of a record: {error!r}") from error
    match lines:
        case [Setup() as setup, *middle, End() as end]:
            exchanges = [line for line in middle if isinstance(line, Exchange)]
            events = [line for line in middle if isinstance(line, Event)]
            return Record(setup, end, exchanges, events)
    raise BadInput(f"{path} is cut short: a record runs from a Setup line to an End line")
