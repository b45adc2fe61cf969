"""Validators of two releases, and their clients."""

import json
import os
import random
import signal
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from pathlib import Path

from checker import formats
from checker.formats import Json
from lab.drills.network import verdict_path
from lab.nodes import Nodes, eventually

SHARDS, DISPUTED_SHARDS = 8, 3
MARK_OF_0_5_0 = "protocol-5-messages-4"
DISPUTE_UNITS = 2_000_000_000
"""For all validators together. Among seven, a block takes long enough for a lie to come first."""


def _children_of(pid: int) -> list[int]:
    lists = Path(f"/proc/{pid}/task").glob("*/children")
    return [int(child) for listed in lists for child in listed.read_text().split()]


def good_block(number: int) -> Json:
    slot, shard = divmod(number, SHARDS)
    salt = formats.sha256(number.to_bytes(4))
    result = formats.workload_result(1, salt).hex()
    return {"shard": shard, "slot": slot, "units": 1, "salt": salt.hex(), "result": result}


@dataclass
class Outcome:
    wait_s: float
    verdict: Json
    liar: int | None = None


class Network(Nodes):
    def __init__(self, old: str, new: str, folder: Path, count: int) -> None:
        super().__init__(old, folder, count, SHARDS + DISPUTED_SHARDS)
        self.new = new
        self.upgraded: set[int] = set()
        self.plain: set[int] = set()
        """Those of them that start without `--previous`."""
        self.is_old_a_stand_in = "stand-in" in self.run("--version")
        quorum = formats.quorum({"validators": count})
        self.spare = count - quorum
        self.needed = quorum + self.spare // 2

    def node_command(self, validator: int) -> list[str]:
        old, *arguments = super().node_command(validator)
        flag = [] if validator in self.plain else ["--previous", old]
        return [self.new, *arguments, *flag] if validator in self.upgraded else [old, *arguments]

    def has_taken_files(self, validator: int) -> bool:
        marks = self.folder.glob(f"data{validator}/protocol-*")
        return any(mark.name != MARK_OF_0_5_0 for mark in marks)

    def log(self, validator: int) -> str:
        return (self.folder / f"log{validator}").read_text()

    def reinstall(self, validator: int, is_new: bool = True) -> None:
        if validator in self.processes:
            self.kill(validator)
        if is_new and self.is_old_a_stand_in and "switched to this" not in self.log(validator):
            # A real predecessor would not have left this release's mark. The stand-in puts it back.
            for mark in self.folder.glob(f"data{validator}/protocol-*"):
                mark.rename(mark.with_name(f"hidden-{mark.name}"))
        (self.upgraded.add if is_new else self.upgraded.discard)(validator)
        self.start(validator)

    @contextmanager
    def lane_paused(self, validator: int) -> Iterator[None]:
        """Its worker is the last in the line of its children."""
        worker = self.processes[validator].pid
        while children := _children_of(worker):
            worker = children[0]
        os.kill(worker, signal.SIGSTOP)
        try:
            yield
        finally:
            with suppress(ProcessLookupError):
                os.kill(worker, signal.SIGCONT)

    def switches_within(self, heights: int) -> bool:
        page = self.get(1, "/v1/motions")
        ends = (each["height"] for each in page["motions"] if each["stage"] == "passed")
        return bool(page["era"]) or any(end <= page["height"] + heights for end in ends)

    def ready(self) -> list[int]:
        """Whom the new release's `status` shows as ready."""
        command = [self.new, "status", "--json", "--node", self.address(1)]
        shown = subprocess.run(command, capture_output=True, text=True, check=False).stdout
        return list(json.loads(shown or "{}").get("switch", {}).get("ready", []))

    def ask_any(self, path: str, body: Json = None) -> Json:
        return self.ask(random.randrange(self.count), path, body)

    def _settle(self, block: Json) -> Outcome:
        unsent, began = self.sign(f"shard{block['shard']}", block), time.monotonic()

        def attempt() -> Json:
            nonlocal unsent
            time.sleep(0.3)
            if unsent and self.ask_any("/v1/blocks", unsent):
                unsent = None
            return self.ask_any(verdict_path(block))

        verdict = eventually(f"the verdict on {formats.place(block)}", attempt)
        return Outcome(time.monotonic() - began, verdict)

    def decide(self, number: int) -> Outcome:
        """Sends a good block to any nodes."""
        return self._settle(good_block(number))

    def first_long_block(self) -> tuple[Json, Outcome]:
        """Python would take minutes to work out its result."""
        block = f"--key shard{SHARDS}.key --slot 0 --units {DISPUTE_UNITS // self.count}"
        model = json.loads(self.run(f"submit {block} --no-wait --json --node {self.address(1)}"))
        return model, self._settle(model)

    def dispute(self, number: int, model: Json) -> Outcome:
        """A validator calls a block like `model` invalid. Liars take turns: each is benched."""
        slot, shard = divmod(number, DISPUTED_SHARDS)
        block, liar = model | {"shard": SHARDS + shard, "slot": slot + 1}, number % self.needed
        reference = formats.reference(block | {"digest": formats.block_digest(block)})
        reading = {"finding": "invalid", "time_us": 250_000, "ratio_ppm": 10**6, "probe_ns": 20_000}
        lie = self.sign(f"v{liar}", {"validator": liar, "block": reference, "reading": reading})
        with ThreadPoolExecutor(1) as pool:
            pool.submit(eventually, "a receipt", lambda: self.ask(liar, "/v1/reports", lie))
            return replace(self._settle(block), liar=liar)
