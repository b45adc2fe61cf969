"""Twenty validators with a hot shard, on slow disks, then long delays, then thin lines.

    python -m lab.hardship LATTICE FOLDER

The Python audit loads them for 450 s and judges its record. Their lanes need 20 idle cores.
"""

import argparse
import os
import random
import shutil
import subprocess
import sys
import time
from contextlib import closing
from pathlib import Path

from lab.drills.lines import IPV6_AND_UDP_HEADERS
from lab.drills.network import Network
from lab.drills.relay import Rule

VALIDATORS = 20
NODES_PER_MACHINE = 2
MTU = 1280
LOAD = "--duration 450 --period 1 --work 0.5 --hot-shards 1 --liars 3 5 8 11 --back-every 7"


class HardNetwork(Network):
    shards = 4
    genesis_options = ""


class ThinLines:
    """1 Mbit/s out of each machine, round trips of 500 to 700 ms, 3% loss and 10% reordered."""

    def __init__(self) -> None:
        self._free_at = [0.0] * VALIDATORS

    def __call__(self, sender: int, _receiver: int, size: int) -> float | None:
        now = time.monotonic()
        if random.random() < 0.03 or self._free_at[sender] > now + 5:
            return None
        sent_at = max(self._free_at[sender], now) + (size + IPV6_AND_UDP_HEADERS) / 125_000
        self._free_at[sender] = sent_at
        return sent_at - now + (0 if random.random() < 0.1 else random.uniform(0.25, 0.35))


def between_machines(rule: Rule) -> Rule:
    def between_nodes(sender: int, receiver: int, size: int) -> float | None:
        if size + IPV6_AND_UDP_HEADERS > MTU:
            return None
        source, target = sender // NODES_PER_MACHINE, receiver // NODES_PER_MACHINE
        return 0 if source == target else rule(source, target, size)

    return between_nodes


def play(network: Network, record: Path) -> None:
    # From when: a sync's milliseconds, the lines, and the share of datagrams that come twice.
    schedule: list[tuple[float, int, Rule, float]] = [
        (0, 0, lambda *_: 0, 0),
        (25, 600, lambda *_: 0, 0),
        (145, 0, lambda *_: 0, 0),
        (147, 0, lambda *_: 1.2, 0),
        (270, 0, ThinLines(), 0.05),
        (380, 0, lambda *_: 0, 0),
    ]
    network.bring_up()
    with network.loaded(record, range(VALIDATORS), LOAD) as load:
        while not record.exists() and load.poll() is None:
            time.sleep(0.1)
        start = time.monotonic()
        for at_s, sync_ms, rule, duplication in schedule:
            time.sleep(max(0, start + at_s - time.monotonic()))
            network.set_shim("sync_ms", sync_ms)
            network.relay.rule, network.relay.duplication = between_machines(rule), duplication
            print(f"{at_s} s: height {network.height()}", flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="python -m lab.hardship",
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("lattice", help="the lattice program")
    parser.add_argument("folder", type=Path, help="a new folder for the logs and the record")
    arguments = parser.parse_args()
    if (lattice := shutil.which(arguments.lattice)) is None:
        parser.error(f"{arguments.lattice} is not a program")
    if (folder := arguments.folder.resolve()).exists():
        parser.error(f"{folder} exists")
    folder.mkdir(parents=True)
    record = folder / "record.jsonl"
    with closing(HardNetwork(os.path.abspath(lattice), folder, VALIDATORS)) as network:
        play(network, record)
    check = [sys.executable, "-m", "checker", "check", str(record)]
    return subprocess.run(check, check=False).returncode


if __name__ == "__main__":
    sys.exit(main())
