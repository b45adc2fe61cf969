"""The command line: python -m lab.switching OLD NEW FOLDER."""

import argparse
import itertools
import json
import random
import sys
import threading
import time
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from checker.formats import Json
from lab.drills.network import PROMISED_S, demand, verdict_path
from lab.nodes import BrokenError, eventually
from lab.switching.network import DISPUTED_SHARDS, Network, Outcome

BLOCK_GAP_S = 1.0
WAVERING = 0
LAST_HEIGHTS = 6


class Drill:
    def __init__(self, nodes: Network, pause_s: float) -> None:
        self.nodes, self.pause_s = nodes, pause_s
        self.killed, self.down = nodes.needed - 1, nodes.count - 1
        """The last that the switch needs, and the last of those that miss it."""
        self.is_near, self.is_over = threading.Event(), threading.Event()
        self.blocks: list[Future[Outcome]] = []
        self.starts_s: list[float] = []

    def install(self, validators: Sequence[int], is_new: bool = True) -> None:
        at_once = self.nodes.spare // 2
        for first in range(0, len(validators), at_once):
            batch, began = validators[first : first + at_once], time.monotonic()
            for validator in batch:
                self.nodes.reinstall(validator, is_new)
            for validator in batch:
                self.nodes.get(validator, "/health")
            self.starts_s.append(round(time.monotonic() - began, 1))
            time.sleep(self.pause_s)

    def switch(self) -> None:
        nodes, killed = self.nodes, self.killed
        nodes.kill(self.down)
        self.install([WAVERING])
        self.install([WAVERING], is_new=False)
        self.install(range(killed))
        eventually("all but one to be ready", lambda: nodes.ready() == [*range(killed)] or None)
        time.sleep(10)
        page = nodes.get(1, "/v1/motions")
        is_open = page["era"] == 0 and all(each["stage"] == "open" for each in page["motions"])
        demand(is_open, "too few have switched")

        nodes.reinstall(killed)
        nodes.get(killed, "/health")
        self.is_near.set()
        eventually("the last heights", lambda: nodes.switches_within(LAST_HEIGHTS) or None)
        # Among seven, disputes then stay open for its report.
        with nodes.lane_paused(killed):
            eventually("the switch", lambda: nodes.get(killed, "/v1/status")["era"] or None)
        time.sleep(random.uniform(0, 2))
        nodes.kill(killed)
        time.sleep(5)
        self.is_near.clear()
        self.install([killed])
        self.install(range(nodes.needed, nodes.count))
        eventually("the signals to go", lambda: not nodes.get(1, "/v1/motions")["motions"] or None)

    def produce(self, pool: ThreadPoolExecutor) -> None:
        while not self.is_over.wait(BLOCK_GAP_S):
            self.blocks.append(pool.submit(self.nodes.decide, len(self.blocks)))

    def lie(self, shard: int, model: Json) -> list[Outcome]:
        numbers, outcomes = itertools.count(shard, DISPUTED_SHARDS), []
        while not self.is_over.wait(random.uniform(0, 1)):
            if self.is_near.is_set():
                outcomes.append(self.nodes.dispute(next(numbers), model))
        return outcomes

    def run(self) -> list[Outcome]:
        for validator in range(self.nodes.count):
            self.nodes.start(validator)
        for validator in range(self.nodes.count):
            self.nodes.get(validator, "/health")
        model, first = self.nodes.first_long_block()
        with ThreadPoolExecutor(128) as pool:
            producer = pool.submit(self.produce, pool)
            liars = [pool.submit(self.lie, shard, model) for shard in range(DISPUTED_SHARDS)]
            try:
                self.switch()
            finally:
                self.is_over.set()
                producer.result()
        lied_about = (outcome for liar in liars for outcome in liar.result())
        return [first, *(block.result() for block in self.blocks), *lied_about]

    def check_nodes(self, served: list[Json]) -> None:
        expected = sorted((it | {"proof": None} for it in served), key=lambda it: it["sequence"])
        for validator in range(self.nodes.count):
            self.nodes.get(validator, verdict_path(expected[-1]))
            held = [each | {"proof": None} for each in self.nodes.history(validator)]
            demand(held == expected, f"validator {validator} has other verdicts than were served")
            log = self.nodes.log(validator)
            is_spared = validator >= self.killed or "holding finality back" not in log
            demand(is_spared, f"validator {validator} ran through the switch, and yet held")
            demand("has switched to this release" in log, f"validator {validator} has not switched")

    def check(self, outcomes: list[Outcome]) -> None:
        for each in outcomes:
            demand(each.wait_s <= PROMISED_S, f"a block waited for {each.wait_s:.1f} s")
            slashed, is_accepted = each.verdict["slashed"], each.verdict["decision"] == "accept"
            demand(set(slashed) <= {each.liar}, f"honest validators are among {slashed}")
            # With a third away, a liar's report cannot be refuted, and P3 demands the rejection.
            is_forced = each.liar is not None and each.verdict["disputed"] and not slashed
            demand(is_accepted or is_forced, "a good block was rejected")
        demand(any(each.verdict["disputed"] for each in outcomes), "no lie opened a dispute")
        self.check_nodes([each.verdict for each in outcomes])

    def figures(self, outcomes: list[Outcome]) -> Json:
        switch_us = self.nodes.get(1, "/v1/handovers")["handovers"][0]["header"]["time_us"]
        disputes = [each.verdict for each in outcomes if each.verdict["disputed"]]

        def longest_s(is_lied_about: bool) -> float:
            waits = (it.wait_s for it in outcomes if (it.liar is not None) == is_lied_about)
            return round(max(waits, default=0), 1)

        return {
            "blocks": len(outcomes),
            "longest_wait_s": longest_s(is_lied_about=False),
            "disputes": len(disputes),
            "open_at_the_switch": sum(
                it["disputed_us"] <= switch_us < it["closed_us"] for it in disputes
            ),
            "liars_slashed": sum(len(it["slashed"]) for it in disputes),
            "longest_wait_with_a_lie_s": longest_s(is_lied_about=True),
            "starts_s": self.starts_s,
        }


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="python -m lab.switching",
        description="Upgrade nodes in turn, with disputes open and nodes down at the switch.",
    )
    parser.add_argument("old", type=Path, help="the previous release's lattice program")
    parser.add_argument("new", type=Path, help="today's")
    parser.add_argument("folder", type=Path, help="an empty folder")
    parser.add_argument("--validators", type=int, default=7, help="seven or more (7)")
    parser.add_argument("--pause", type=float, default=5, help="seconds between two upgrades (5)")
    arguments = parser.parse_args()
    if arguments.validators < 7:
        parser.error("with under seven validators, two cannot be down at once")
    old, new = str(arguments.old.resolve()), str(arguments.new.resolve())
    nodes = Network(old, new, arguments.folder, arguments.validators)
    try:
        drill = Drill(nodes, arguments.pause)
        outcomes = drill.run()
        print(json.dumps(drill.figures(outcomes)), flush=True)
        drill.check(outcomes)
    except BrokenError as broken:
        print(f"broken: {broken}")
        return 1
    finally:
        for validator in list(nodes.processes):
            nodes.kill(validator)
    return 0


if __name__ == "__main__":
    sys.exit(main())
