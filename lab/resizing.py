"""Grows four real nodes to ten and shrinks them to five, while shards and stakes change.

    python -m lab.resizing LATTICE FOLDER

The Python audit loads them, keeps disputes open across the handovers, and judges its record. Nodes
are killed as each era ends. The audit is not told of that, so it excuses nothing.
"""

import argparse
import json
import re
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

from checker.formats import Json
from checker.recording.load import last_height
from lab.nodes import BrokenError, Nodes, eventually

FOUNDERS = 4
SEATS = 10
DURATION_S = 270
LOAD = (
    f"--duration {DURATION_S} --period 0.5 --work 0.03 --back-every 3 --dispute-handovers"
    f" --added-seats {SEATS - FOUNDERS}"
)
DOWN_S = 2.0


@dataclass
class Step:
    changes: str
    killed: tuple[int, ...]
    added: tuple[int, ...] = ()
    vacated: tuple[int, ...] = ()
    wiped: tuple[int, ...] = ()
    """Of the killed."""


STEPS = [
    Step("--add-shard 3=shard3.pub", added=(4, 5), killed=(1, 4)),
    Step("--stake 1=+500000 --stake 6=-7", added=(6, 7, 8), killed=(2, 5), wiped=(5,)),
    Step("--retire-shard 3 --add-shard 4=shard4.pub", added=(9,), killed=tuple(range(SEATS))),
    Step("--stake 0=-250000", vacated=(2, 3, 4), killed=(3, 6, 7), wiped=(6,)),
    Step("--retire-shard 4", vacated=(1, 8), killed=(8, 9)),
]


class Resizing(Nodes):
    genesis_options = ""

    def __init__(self, lattice: str, folder: Path) -> None:
        super().__init__(lattice, folder, FOUNDERS)
        self.seated = set(range(FOUNDERS))
        self.newcomers = set(range(FOUNDERS, SEATS))
        for seat in self.newcomers:
            self.run(f"keygen v{seat} --address {self.address(seat)}")
        for shard in (3, 4):
            self.run(f"keygen shard{shard}")

    def await_ready(self) -> None:
        self.await_health(self.seated)

    def take(self, step: Step) -> None:
        era, node = self.get(0, "/v1/motions")["era"], f"--node {self.address(0)}"
        changes = [f"--add-seat {seat}=v{seat}.pub" for seat in step.added]
        changes += [f"--vacate-seat {seat}" for seat in step.vacated]
        made = self.run(f"propose --key v0.key {' '.join(changes)} {step.changes} --json {node}")
        motion = re.findall("[0-9a-f]{64}", made)[0]
        for seat in step.added:
            self.start(seat)
        for seat in self.seated - {0}:
            self.run(f"approve {motion} --key v{seat}.key {node}")

        eventually("the era's last heights", lambda: self.is_ending(era) or None)
        for seat in step.killed:
            self.kill(seat)
        for seat in step.wiped:
            self.wipe(seat)
        time.sleep(DOWN_S)
        for seat in step.killed:
            self.start(seat)

        eventually("the handover", lambda: self.get(0, "/v1/motions")["era"] > era or None)
        self.seated = self.seated.union(step.added).difference(step.vacated)
        self.await_ready()

    def is_ending(self, era: int) -> bool:
        """Whether the height that is being voted on is the era's last, or about so."""
        page = self.get(0, "/v1/motions")
        return bool(page["era"] > era or page["height"] + 1 >= last_height(page))

    def await_departure(self, seat: int) -> None:
        def is_safe() -> bool | None:
            departure = self.get(seat, "/v1/status").get("departure")
            return (departure and departure["holders"] >= departure["needed"]) or None

        eventually(f"validator {seat}'s leave to go", is_safe)

    def check_outcome(self) -> None:
        self.await_ready()
        handovers, verdicts = self.get(9, "/v1/handovers")["handovers"], self.history(9)

        def disputes_across(handover: Json) -> int:
            at_us = handover["header"]["time_us"]
            return sum(
                it["disputed"] and it["logged_us"] <= at_us < it["closed_us"] for it in verdicts
            )

        across = [disputes_across(handover) for handover in handovers]
        print(
            f"{len(verdicts)} verdicts; disputed blocks that were open at each handover: {across}"
        )
        if len(across) != len(STEPS) or not (any(across[:3]) and any(across[3:])):
            raise BrokenError("no dispute spanned a growth, or none a vacating")
        (self.folder / "all.json").write_text("\n".join(map(json.dumps, verdicts)))
        self.run("verify all.json")


def play(nodes: Resizing, record: Path) -> None:
    for seat in nodes.seated:
        nodes.start(seat)
    nodes.await_ready()
    with nodes.loaded(record, range(SEATS), LOAD) as load:
        began = time.monotonic()
        nodes.get(0, "/v1/verdicts/0/1")
        for step in STEPS:
            nodes.take(step)
            for seat in step.vacated:
                nodes.await_departure(seat)
                nodes.kill(seat)
                nodes.wipe(seat)
            print(f"{time.monotonic() - began:.0f} s: seats {sorted(nodes.seated)}", flush=True)
        if load.poll() is not None:
            raise BrokenError("the load ended before the last step")
    nodes.check_outcome()


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="python -m lab.resizing",
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("lattice", type=Path, help="the lattice program")
    parser.add_argument("folder", type=Path, help="an empty folder for the logs and the record")
    arguments = parser.parse_args()
    folder = arguments.folder.resolve()
    folder.mkdir(parents=True, exist_ok=True)
    nodes, record = Resizing(str(arguments.lattice.resolve()), folder), folder / "record.jsonl"
    try:
        play(nodes, record)
    except BrokenError as error:
        print(f"BROKEN: {error}")
        return 1
    finally:
        nodes.close()
    check = [sys.executable, "-m", "checker", "check", str(record)]
    return subprocess.run(check, check=False).returncode


if __name__ == "__main__":
    sys.exit(main())
