"""The command line: python -m lab.switching OLD NEW FOLDER."""

import argparse
import json
import random
import subprocess
import sys
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from checker import formats
from checker.formats import Json
from lab.drills.network import PROMISED_S, demand, verdict_path
from lab.nodes import BrokenError, Nodes, eventually

VALIDATORS, SHARDS = 7, 8
DOWN, KILLED, WAVERING = 6, 5, 0
BLOCK_GAP_S = 1.0


class Network(Nodes):
    def __init__(self, old: str, new: str, folder: Path) -> None:
        super().__init__(old, folder, VALIDATORS, SHARDS)
        self.new = new
        self.upgraded: set[int] = set()

    def node_command(self, validator: int) -> list[str]:
        old, *arguments = super().node_command(validator)
        is_new = validator in self.upgraded
        return [self.new, *arguments, "--previous", old] if is_new else [old, *arguments]

    def reinstall(self, validator: int, is_new: bool) -> None:
        if validator in self.processes:
            self.kill(validator)
        (self.upgraded.add if is_new else self.upgraded.discard)(validator)
        self.start(validator)

    def ready(self) -> list[int]:
        """Whom the new release's `status` shows as ready."""
        command = [self.new, "status", "--json", "--node", self.address(1)]
        shown = subprocess.run(command, capture_output=True, text=True, check=False).stdout
        return list(json.loads(shown or "{}").get("switch", {}).get("ready", []))

    def decide(self, number: int) -> tuple[float, Json]:
        """Sends a good block to any nodes, and returns its wait and its verdict."""
        slot, shard = divmod(number, SHARDS)
        salt = formats.sha256(number.to_bytes(4))
        block = {"shard": shard, "slot": slot, "units": 1, "salt": salt.hex()}
        block["result"] = formats.workload_result(1, salt).hex()
        signed, began, is_logged = self.sign(f"shard{shard}", block), time.monotonic(), False

        def attempt() -> Json:
            nonlocal is_logged
            time.sleep(0.3)
            node = random.randrange(VALIDATORS)
            is_logged = is_logged or bool(self.ask(node, "/v1/blocks", signed))
            return self.ask(node, verdict_path(block))

        verdict = eventually(f"the verdict on block {number}", attempt)
        return time.monotonic() - began, verdict


def switch(nodes: Network, pause_s: float) -> None:
    def install(validator: int, is_new: bool = True) -> None:
        nodes.reinstall(validator, is_new)
        nodes.get(validator, "/health")
        time.sleep(pause_s)

    nodes.kill(DOWN)
    install(WAVERING)
    install(WAVERING, is_new=False)
    for validator in range(KILLED):
        install(validator)
    eventually("a bare quorum to be ready", lambda: nodes.ready() == [*range(KILLED)] or None)
    time.sleep(10)
    page = nodes.get(1, "/v1/motions")
    is_open = page["era"] == 0 and all(each["stage"] == "open" for each in page["motions"])
    demand(is_open, "a bare quorum has switched")

    nodes.reinstall(KILLED, is_new=True)
    eventually("the switch", lambda: (nodes.ask(KILLED, "/v1/status") or {}).get("era") or None)
    time.sleep(random.uniform(0, 2))
    nodes.kill(KILLED)
    time.sleep(5)
    install(KILLED)
    install(DOWN)
    eventually("the signals to go", lambda: not nodes.get(1, "/v1/motions")["motions"] or None)


def drill(nodes: Network, pause_s: float) -> Json:
    for validator in range(VALIDATORS):
        nodes.start(validator)
    for validator in range(VALIDATORS):
        nodes.get(validator, "/health")
    is_over = threading.Event()
    blocks: list[Future[tuple[float, Json]]] = []
    with ThreadPoolExecutor(128) as pool:

        def produce() -> None:
            while not is_over.wait(BLOCK_GAP_S):
                blocks.append(pool.submit(nodes.decide, len(blocks)))

        producer = pool.submit(produce)
        try:
            switch(nodes, pause_s)
        finally:
            is_over.set()
            producer.result()
    waits, served = zip(*(block.result() for block in blocks), strict=True)
    demand(max(waits) <= PROMISED_S, f"a block waited for {max(waits):.1f} s")
    demand(all(each["decision"] == "accept" for each in served), "a good block was rejected")
    expected = sorted((each | {"proof": None} for each in served), key=lambda it: it["sequence"])
    for validator in range(VALIDATORS):
        nodes.get(validator, verdict_path(expected[-1]))
        held = [each | {"proof": None} for each in nodes.history(validator)]
        demand(held == expected, f"validator {validator} has other verdicts than were served")
        log = (nodes.folder / f"log{validator}").read_text()
        is_spared = validator in (DOWN, KILLED) or "holding finality back" not in log
        demand(is_spared, f"validator {validator} ran through the switch, and yet held")
        demand("has switched to this release" in log, f"validator {validator} has not switched")
    return {"blocks": len(waits), "longest_wait_s": round(max(waits), 1)}


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="python -m lab.switching",
        description="Upgrade seven nodes in turn, with one down and one killed at the switch.",
    )
    parser.add_argument("old", type=Path, help="the previous release's lattice program")
    parser.add_argument("new", type=Path, help="today's")
    parser.add_argument("folder", type=Path, help="an empty folder")
    parser.add_argument("--pause", type=float, default=5, help="seconds between two upgrades (5)")
    arguments = parser.parse_args()
    nodes = Network(str(arguments.old.resolve()), str(arguments.new.resolve()), arguments.folder)
    try:
        print(json.dumps(drill(nodes, arguments.pause)))
    except BrokenError as broken:
        print(f"broken: {broken}")
        return 1
    finally:
        for validator in list(nodes.processes):
            nodes.kill(validator)
    return 0


if __name__ == "__main__":
    sys.exit(main())
