"""Offers a real network twice its capacity: python -m lab.overload LATTICE [SCENARIO].

It passes if the network delivers nine-tenths of its capacity meanwhile, and is back to its usual
waits within 15 s of the backlog's end. Whatever is scarce sets that capacity: the scenario's lanes
or lines, or --cores. The scenario's own traffic must be under half of it.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

from lab.phases import lines, quantile

CALM_S = 12
SURGE_S = 20
# Verdicts lag their blocks, so the start of a surge shows no rate.
RAMP_S = 4
STEP = 1.4
KEEPS_UP = 0.95
LEAST_SHARE = 0.9
RECOVERY_S = 15
# Of the usual p99, which rests on a few hundred blocks.
USUAL_WITHIN = 1.5


@dataclass
class Run:
    """When each block was submitted, and when it had its verdict."""

    blocks: list[tuple[float, float]]
    broken: list[str]

    def offered(self, from_s: float, until_s: float) -> float:
        return sum(from_s <= at < until_s for at, _ in self.blocks) / (until_s - from_s)

    def delivered(self, from_s: float, until_s: float) -> float:
        """From one height's verdicts to another's, since a slow height brings many at once."""
        times = sorted(at for _, at in self.blocks if at < float("inf"))
        ends = [next((at for at in times if at >= it), it) for it in (from_s, until_s)]
        return sum(ends[0] <= at < ends[1] for at in times) / max(ends[1] - ends[0], 1)

    def longest_stall_s(self, from_s: float, until_s: float) -> float:
        """The longest time without any verdict."""
        times = sorted(at for _, at in self.blocks if from_s < at < until_s)
        return max(later - earlier for earlier, later in pairwise([from_s, *times, until_s]))

    def p99(self, from_s: float, until_s: float) -> float:
        return quantile((end - at for at, end in self.blocks if from_s <= at < until_s), 0.99)


def confine(folder: Path, cores: set[int]) -> None:
    """Only the validators. The client stands for many machines."""
    for node in json.loads((folder / "cluster.json").read_text())["nodes"]:
        for thread in Path(f"/proc/{node['pid']}/task").iterdir():
            try:
                os.sched_setaffinity(int(thread.name), cores)
            except ProcessLookupError:
                continue


def run(options: argparse.Namespace, factor: float, calm_s: int, rest_s: float) -> Run:
    surge = f"at = '{calm_s}s'\nuntil = '{calm_s + SURGE_S}s'\nfactor = {factor}"
    with tempfile.TemporaryDirectory(prefix="overload-") as scratch:
        scenario, folder = Path(scratch, "scenario.toml"), options.out or Path(scratch, "run")
        scenario.write_text(f"{options.scenario.read_text()}\n[[event]]\nkind = 'surge'\n{surge}")
        command = [options.lattice, "run", scenario, "--out", folder, "--json"]
        command += ["--duration", f"{calm_s + SURGE_S + rest_s:.0f}s"]
        command += ["--cpu-share", options.cpu_share]
        command += ["--seed", options.seed] if options.seed else []
        log = Path(scratch, "log")
        with log.open("w") as told, subprocess.Popen(command, stdout=told, stderr=told) as network:
            try:
                (folder / "start.json").unlink(missing_ok=True)
                while not (folder / "start.json").exists() and network.poll() is None:
                    time.sleep(0.05)
                if options.cores and network.poll() is None:
                    confine(folder, set(sorted(os.sched_getaffinity(0))[-options.cores :]))
                if network.wait() > 1:
                    sys.exit(log.read_text())
            finally:
                network.terminate()
        promises = json.loads((folder / "summary.json").read_text())["promises"]
        records = lines(folder / "blocks.jsonl")
        blocks = [(it["submitted_s"], it["final_s"] or float("inf")) for it in records]
        return Run(blocks, [it["promise"] for it in promises if not it["held"]])


def find_capacity(options: argparse.Namespace, usual: float) -> float:
    """The most that it delivers, as the load rises until it falls behind twice in a row.

    Once may be chance, and too low a capacity would make the overload easy.
    """
    best, factor, was_behind = 0.0, 2.0, False
    while True:
        delivered = run(options, factor, 0, 0).delivered(RAMP_S, SURGE_S)
        print(f"offered={usual * factor:.0f} delivered={delivered:.0f}", flush=True)
        best, is_behind = max(best, delivered), delivered < KEEPS_UP * usual * factor
        if was_behind and is_behind:
            return best
        factor, was_behind = factor * STEP, is_behind


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m lab.overload", description=__doc__)
    parser.add_argument("lattice")
    parser.add_argument(
        "scenario", nargs="?", type=Path, default=Path(__file__).with_name("cpu.toml")
    )
    parser.add_argument("--cores", type=int, help="for all validators together")
    parser.add_argument("--capacity", type=float, help="blocks a second, if that is known")
    parser.add_argument("--cpu-share", default="0.001", help="as for `lattice run`")
    parser.add_argument("--seed", help="in place of the scenario's")
    parser.add_argument("--out", type=Path, help="keeps the last run's records here")
    options = parser.parse_args()

    calm = run(options, 1, 0, 0)
    usual, usual_p99 = calm.offered(0, SURGE_S), calm.p99(RAMP_S, SURGE_S)
    capacity = options.capacity or find_capacity(options, usual)
    if capacity < 2 * usual:
        parser.error(f"its traffic of {usual:.0f} a second is over half of {capacity:.0f}")
    drain_s = SURGE_S * (2 - LEAST_SHARE) * capacity / (LEAST_SHARE * capacity - usual)
    result = run(options, 2 * capacity / usual, CALM_S, drain_s + RECOVERY_S + CALM_S)

    end_s = CALM_S + SURGE_S
    cleared_s = max(final_s for at_s, final_s in result.blocks if at_s < end_s)
    share = result.delivered(CALM_S + RAMP_S, end_s) / capacity
    later_p99 = result.p99(cleared_s + RECOVERY_S, float("inf"))
    print(
        f"capacity={capacity:.0f} offered={result.offered(CALM_S, end_s):.0f} share={share:.2f}",
        f"longest_stall_s={result.longest_stall_s(CALM_S, end_s):.1f}",
        f"backlog_s={cleared_s - end_s:.1f} usual_p99_s={usual_p99:.2f}",
        f"later_p99_s={later_p99:.2f} broken={','.join(result.broken) or 'none'}",
    )
    is_back = later_p99 <= USUAL_WITHIN * usual_p99
    return 0 if share >= LEAST_SHARE and is_back and not result.broken else 1


if __name__ == "__main__":
    sys.exit(main())
